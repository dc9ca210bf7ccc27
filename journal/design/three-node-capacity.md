# Three nodes: what the new checks cost, and why a rate stops holding

Both questions need a quiet machine, and ours were shared. So the two builds ran **at the same time** on one 32-core machine, each with three nodes pinned to six cores and a client on eight others, and swapped cores between pairs.
The data was 40,000 customers and a best seller of 600,000 orders. Each pair saturated the nodes for 25 s after 35 s of warm-up, with the same client.

## The loss against d454a023 is real

| Build | Saturated reads/s, thousands | d454a023 beside it | Loss | Orders loaded per second, against d454a023 |
| --- | --- | --- | --- | --- |
| With columnar compression and checksums | 261; 257; 199 | 326; 300; 223 | 20%; 14%; 10% | 74%; 68%; 73% |
| 99c7c2e2: frame logs and projector output of ordinary cuts stay plain | 283; 324 | 308; 335 | 8%; 3% | 81%; 85%; 77% |

One profile of each, scaled to equal work in reads, in percent of the old build's CPU time:

| | Compression | Checksums | The audit's check of storage | Stall probe | Total |
| --- | --- | --- | --- | --- | --- |
| First row | 5.2 | 1.7 | 1.1 | 0.5 | 111 |
| Second row | 0.8 | 1.8 | 0.6 | 0.5 | 104 |

Reads, the gateway, shards, Raft and the projectors cost the same as before. The profile explains about half of the first row's loss and all of the second's.

**Leaving the projector output plain was a mistake, and is undone.** It saved 1.5%. But on 24 machines the cuts of a load have one frame each too, so five minutes of retained output took 14 GB on one node and nearly filled its disk.
So today's loss should be 5 to 6%, which we did not measure again. It buys the checksums and [smaller files](columnar-compression.md). The limit of 3% is missed.

## Why a rate that passes for 15 s fails over 80

We sampled every thread's CPU time beside each 2 s window of a 130 s run. There were two causes.

**Compaction, on nodes that are not pinned.** With 13 million orders, at 85% of saturation, RocksDB began to compact after 34 s and took 0.8 to 1.8 of the six cores for 36 s. Pages queued for 10 s, and had not recovered a minute later.
Its niceness is 13, but `cluster start` gives each node a session of its own, and Linux shares a core equally among sessions. So one node's compaction competes equally with another's event loop. `--pin-cpus` avoids that, and so does one node per machine.
That machine also lost 5 to 30% of its time to its host.

**No slack.** Pinned, at 75% of saturation, compaction stayed under 0.1 cores. But the cores were already 87 to 95% busy, because an open loop batches less. Both builds then failed in the same windows, whenever the host took a tenth of the time:
the page p99 rose from 10 ms to between 70 and 864.

| Idle cores of six | 0.7 or more | 0.4 to 0.7 | Under 0.4 |
| --- | --- | --- | --- |
| Page p99 of a window, ms | 8 to 18 | 10 to 64 | 16 to 864 |

**85% of saturation is not reached, and no scheduling can give it**: the limits need about an eighth of the cores idle, which they are at 70 to 75%.

## Not built

| Change | Why not |
| --- | --- |
| Suspend background work and compaction while pages queue | Background work is 5 to 11% of the cores and is only deferred. A rate limit on compaction would help unpinned nodes on one machine, but needs a measure of busy loops that compaction does not lower itself |
| Each aggregate computed once | See [state that several indexes repeat](shared-state.md) |
| A cached template for a pipelined transaction | At most 5% by our estimate. The protocol and the gateway take 12% for reads and writes together |
