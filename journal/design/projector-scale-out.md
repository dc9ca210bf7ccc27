# The cost of partitioned projectors

## Problem

32 two-core projector nodes could not follow 150,000 writes/s ([scale-out.md](scale-out.md)). One made 3,300 socket writes/s
at 13 cuts/s, and compaction took much of the remaining CPU.

## Messages

`ProjectorScaleOutTest` simulates 32 projector partitions on 64 nodes, 64 view partitions, an aggregate and a join with
two referenced lookups, with one-way delays of up to 3 ms. It counts every stream message that a node sends, credits and
probes included. The simulation is deterministic, so each figure is one run.

| Messages per node and second (view lag in cuts) | Before | After |
| --- | --- | --- |
| 25 cuts/s | 2,793, or 112 per cut (0) | 1,626, or 65 per cut (0) |
| 200 cuts/s | 18,615 (2) | 2,872 (6) |
| 40 cuts/s, one node's input delayed by 140 ms | 3,760 (5) | 2,468 (2) |

The old probes were one message per stream, and some of them shared a socket write, so the first column overstates socket
writes. Simulated work takes no time, so the test does not show the extra sends of stages that yield.

- **Two exchanges instead of three.** References were partitioned by (key, view partition) for a `DISTINCT`, then by key
  for a join, once per lookup. `LookupDistributor` partitions them by key, and keeps one entry per key for all lookups with
  the same reference columns. That removes 31 messages per cut. It also sends only the last version of a row in a step.
- **Probes share a message and a tick.** Each subscription had its own timer, and those drifted apart during stalls.
  This is most of the remaining 16 messages per cut.
- **A send budget** (`SendPacer`) of about 2,500 messages/s. It gives the second row: when cuts come faster, or a stage
  catches up, one message carries many cuts. A budget of 2,000 added a cut of lag at 40 cuts/s and saved only a tenth.
- **Leaving a slow replica.** A consumer moved only after a stall or 100 cuts. It now moves when the sibling is three cuts
  ahead in two probes, and stays away for 30 to 120 s. That gives the lag of the third row. Our first test of this also
  passed on the old code, because a sudden delay looks like a stall; the delay now grows gradually.

We kept the last exchange even where its rows are already in place. Other views need that message anyway, and views of
equal depth reach a cut together.

## CPU

| Change | Before | After | Method |
| --- | --- | --- | --- |
| `LookupDistributor` | 7.5, 9.3, 5.7 s | 7.0, 6.9, 6.1 s | Projector stacks in 20 s at 4,000 to 4,550 writes/s; 3 projector and 24 view partitions, three nodes on three shared cores, alternating |
| View changes in reusable buffers | 1.53, 1.28, 1.61 s | 1.13, 1.28, 1.21 s | Projector CPU for one fan-out of 6 million changes, one partition, alternating |

**The first row shows no reliable gain**, although we had expected a factor of two. All state fitted in memory, and the
profile is flat: no method has 2%. The second change also lets the last exchange copy changes without decoding them, which
was not measured alone.

On a real two-core node at 34,000 writes/s, the operators took 19% of the CPU and compaction 40%. Nearly all of the latter
was compressing and writing bytes, not merging keys, which points to retained output rather than operator state. Output
segments now go to RocksDB blob files. In the unpartitioned three-node benchmark, projectors take about 4% of the CPU, so
we left their fixed cost per cut alone.

## Several event loops

From six loops on, a node divides its dataflow partitions among workers that share one cache budget. Each worker receives
the shards' entries and writes to sockets by itself, so smaller nodes keep one. Only the simulator has run this; its gain
is not measured.
