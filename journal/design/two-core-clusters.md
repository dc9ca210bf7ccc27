# Release 0.3.0 on up to 1,000 small machines

These are the last measurements on servers of one or two cores. [Sizing](../../docs/sizing.md) has the current ones, and [scale-out](scale-out.md) the runs that led to these.

![Throughput, latency and CPU of the measured clusters](../../docs/images/scale-out.svg)

## Method

The machines are virtual (AMD EPYC, 4 GiB per core) and differ in speed by up to a factor of two. Their tunnels use their
own CPU, and the median round trip is 2.5 ms. On such a network each [limit](../../docs/performance.md) grows by 8 round trips and 2
cut intervals. Every cluster has 64 shards x 3 replicas and TLS between nodes. A figure is one open-loop step of 30 s, run
once, unless it says otherwise. Load generators ran on further machines:

```sh
lockstep bench run --url URL --route --threads 1 --connections 1 --depth 128 --read-batch-ms 5 \
  --rate RATE --rate-steps 0.5,0.75,1 --process-index I --start-at TIME --output I.json
java bench/PlotScaleOut.java docs/scale-out.csv > docs/images/scale-out.svg
```

`--route` chooses nodes as [the JDBC driver](../../docs/jdbc.md) does. Unlike that driver it pipelines reads, collecting them for 5
ms (20 ms from 235 servers on); latencies include the delay. Whole histories use connections of their own.

The runs used development builds of 0.3.0, which moved leaderships off [slow nodes](../../docs/operations.md#slow-nodes-and-busy-partitions)
more readily than the release does. That probably raised the write latency from 235 servers on; the release has not run at
that size. The journal has [the other runs](scale-out.md) and [that comparison](stragglers.md).

## Throughput and latency (measured)

| Two-core servers | 8 | 64 | 64 | 235 |
| --- | --- | --- | --- | --- |
| Shard, projector, view nodes | 3, 2, 3 | 21, 16, 24 | 21, 16, 24 | 64, 64, 104 |
| Projector and view partitions | 1 | 8 | 8 | 32 |
| Million orders loaded; those of the best seller | 1.15; 0.15 | 9.2; 1.2 | 9.2; 1.2 | 25; 3 |
| Cut interval | 5 ms | 16 ms | 16 ms | 59 ms |
| **Reads/s** | 84,000 | 464,000 | 543,000 | 2,018,000 |
| **Writes/s** | 6,300 | 34,500 | 40,400 | 150,300 |
| Share of linear growth (the goal is 80%, within the limits) | 100% | 69% | 80% | 81% |
| Page p99 (limit), ms | 26 (40) | 37 (62) | 33 (62) | 68 (148) |
| Page p99.9 (limit), ms | 59 (80) | 98 (102) | 85 (102) | 144 (188) |
| Write p99 (limit), ms | 42 (55) | 66 (77) | 65 (77) | **4,850** (163) |
| Token read p99 (limit), ms | 46 (55) | **78** (77) | **156** (77) | **283** (163) |
| Visibility p99 (limit), ms | 48 (130) | 98 (152) | **159** (152) | **287** (238) |
| Errors | 0 | 0 | 0 | 149 timeouts |
| Median CPU seen by the hosts | 77% | 82% | 85% | Not sampled |

The CPU is the median over servers and load generators, and includes the hosts' work for the virtual machines. The
busiest machines were shard nodes, at 100%, in every sample.

**The fewest machines that hold the full load within every limit are not known.** At 235 the bottleneck is the slowest
shard leader: each leads 2,350 writes/s, and one shard of 64 is enough to set the p99. The median write took 35 ms. With 96
shard nodes, release 0.2.0 had a write p99 of 86 to 144 ms. At 1.2 times the full load, pages still had a p99 of 121 ms, but
only 171,000 of 180,000 writes/s succeeded.

## Skew (measured)

Every run includes a seller with 60% of the new orders. A slow machine ran six busy loops.

| 64 servers; p99 in ms | Page | Write | Token read |
| --- | --- | --- | --- |
| 464,000 reads/s | 37 | 66 | 78 |
| A shard, a projector and a view node become slow at once: the first 10 s | 28 | **2,081** | **202** |
| The next 30 s | 32 | 56 | 75 |
| 395,000 reads/s, with 0.2.0 | 25 | 68 | 71 |
| The same, but one product takes a third of all reads | 26 | 54 | 71 |

With the hot product, every view node used between 44% and 61% of its CPU.

## The stock driver's hop (measured with 0.2.0)

A stock driver reaches any node, which forwards seven reads in eight here. 64 servers, unpipelined reads, 10 to 15 s each:

| Client | Reads/s | Page p50 / p99, ms | CPU of view nodes |
| --- | --- | --- | --- |
| Any node | 26,000 | 10 / 78 | 62% |
| Any node | 66,000 | 32 / 135 | 68% |
| Routed | 66,000 | 3 / 14 | 53% |
| Routed | 132,000 | 5 / 34 | 62% |

## Changes under load (measured)

8 servers at 19,000 reads/s and 1,400 writes/s. Both runs ended with all views verified.

| Events | Result |
| --- | --- |
| Every node is restarted with `SIGTERM` within 170 s, one of each role at a time | No error in 3.5 million requests. Page p99 14 ms; write p99 305 ms, and 676 ms in the worst 10 s |
| With 0.2.0: a node joins; a shard and controller node is drained and removed; view replicas, view partitions and projector partitions change; all nodes are killed and restarted in turn | 310 of 10 million requests failed. Page p99 reached 0.8 s while view partitions changed |

## 1,000 machines (measured)

392 one-core view nodes joined the 235 servers, and were `up` after about 50 s. 247 one-core gateways joined later; they
carried almost no traffic. The other 126 machines generated load. The table covers the 76 routed generators, which offered
the full load, with 64 ms between cuts. The faults came 8 s apart, so their effects overlap.

| Seconds | Events | Reads/s | Writes/s | Page p50 / p99, ms | Write p50 / p99, ms | Token read p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 10-20 | | 2,018,000 | 150,200 | 18 / 59 | 45 / 1,044 | 251 |
| 20-25 | A delayed shard leader | 2,019,000 | 150,300 | 18 / 53 | 35 / 2,048 | 236 |
| 25-35 | Loss of a shard leader | 2,016,000 | 139,200 | 19 / 245 | 53 / 4,817 | 3,572 |
| 35-45 | Loss of a projector | 2,015,000 | 140,500 | 19 / 356 | 73 / 9,830 | 1,036 |
| 45-50 | Loss of 25 view nodes | 2,019,000 | 147,800 | 19 / 123 | 264 / 10,224 | 463 |
| 50-60 | Rebuild of `product_ratings` (6 s) | 2,019,000 | 148,800 | 19 / 108 | 165 / 10,093 | 508 |
| 60-65 | Repricing, readable in 110 ms | 2,021,000 | 150,300 | 19 / 54 | 97 / 7,602 | 299 |

No answer was wrong. 231,000 requests were refused or timed out, which is 0.17% of all, or 2.5% of the writes if all were writes.
**`lockstep verify` did not run on this cluster or on the 235 servers.** On the 64 servers it found all views equal, with 17
million orders, in 24 s. It also passed after the same events on 131 processes of the release on one machine, with 64 shard
nodes, 32 partitions, 9,400 reads/s and one failed request.
