# Bulk load, and data larger than memory

All runs had three nodes on three cores of a busy 32-core machine, with G1. The same work varied by about 25% with its load.

## The 55P03 of a cold load

`lockstep bench load --connections 32 --views-last` at the standard size reproduced it: "wait_timeout expired while waiting
for shards ... to confirm the referenced rows". Views were not the cause. Each connection kept 24 batches in flight, many
seconds of work, and the reference checks of a batch wait in the same queues as the other batches.

A bulk write now adds a batch to its window for each reply within 0.4 s, and removes one for each slower reply. The
benchmark's loader has the default timeout again, and no load has failed with 55P03 since. The failing command itself was repeated only
once, and interrupted during the orders. At 40,000 customers, where both versions succeed, the fixed window loaded 134,500
rows/s and the adaptive one 129,300, in one run each.

## Applying a backlog

One thread per node applied all view changes, in slices of 48 KiB, and took a third of a load's CPU.

| Option | Verdict |
| --- | --- |
| Assign replicas to event loops | Not built. It needs an arena per loop, between which memory cannot move, and more messages per cut at all times |
| Hand a replica's tables to a worker thread while it has a backlog | Built. The arena gets a lock, and the steady state is unchanged |

A batch waits for the end of its cut, up to 4 MiB, and is sorted. A replica that has served no read keeps no history within it.

**On three cores this shows no gain.** By itself, one run each at 60,000 customers: 38,500 orders/s before and 33,300 after.
All of that day's changes against 0.1.0, alternating, at 30,000, 15,000 and 15,000 customers:

| | 0.1.0 | Newer build |
| --- | --- | --- |
| Orders/s | 29,000; 34,100; 35,300 | 37,100; 26,000; 33,900 |
| CPU seconds without the JIT compilers | 149; 67; 64 | 133; 82; 64 |

These loads are bound by CPU, of which compilation takes 35 to 45%, so they cannot show parallelism. The change was kept
because it removes the one-thread limit and takes the work off the event loop. It has not been measured on many cores.

Order ids arrive in random order, so nearly every row still rewrites a chunk of the seller index, about 3 µs on each
replica. Parsing ISO timestamps without regular expressions cut COPY decoding from 2.7% of the CPU to 1.0%, in one profile each.

## Data at four times memory

`lockstep bench run --rate 0` with 100,000 customers and 6.5 million orders, on three nodes with one core each of an AMD EPYC
virtual machine. Each size ran twice, for 15 s after a warm-up of 30 s.

| `--node-memory` | Collector | View data / view memory | Reads/s | Writes/s | Load, s |
| --- | --- | --- | --- | --- | --- |
| 7g | ZGC | 0.5 | 92,000; 127,000 | 6,900; 9,500 | 141; 145 |
| 1400m | G1 | 4.8 | 61,000; 51,000 | 4,600; 3,800 | 254; 309 |

No answer was wrong. The small nodes were short of memory for tables, projectors and the collector too, and their files
were in the operating system's page cache.

The median is 34% of the in-memory rate,
and **the aim of half was missed**. Those small nodes were still compiling; one later, longer run reached 38,900 reads/s, or 47%.
At bbc02a84, with a cold page cache, [the median is 44%](../../docs/view-storage.md#data-larger-than-memory), so the aim is still missed. About 7,500 reads a second needed the files, and each that misses the page cache is repeated on a disk thread. We did not profile that run.

| Finding on 900m nodes | Change | Effect, one run each |
| --- | --- | --- |
| An evicted block cost two thread switches, even if the page cache had it | The loop tries `preadv2` with `RWF_NOWAIT` | The calls take 1.5% of the CPU. Not compared by itself |
| Peak memory of 938 MiB, with 128 MB free inside malloc | `-XX:TrimNativeHeapInterval` on small nodes | 838 MiB |
| One projector node spent 212 s in full collections | Input windows scale with the projector's memory | 21 s, and the load went from 14,600 to 18,500 rows/s |

Memory mapping was rejected without building it: a page fault blocks the loop, and mapped pages count as resident.

What remains is not mainly the views. G1 takes 22% of the CPU in a 300 MB heap, and RocksDB reads of tables and projector state 8%.
A load into such nodes writes about 3.8 kB per row over the three nodes, because each random insert stores a whole chunk.

## On 24 cores

The machine was 42% idle during a load. The view writer's loop was the busiest thread, at 80%, and five of its six stack
samples were in the allocator. A batch frees far more regions than the 128 per size that were cached, so most were coalesced and
split again. The cache may now hold an eighth of the allocated memory while much is free.

That loop fell to 54%. The load went from 190,000 to 202,000 orders/s, in one run each on different machines, of which the second
lost 17% of its CPU to the host. The busiest threads are now two projector workers, at 65%. **The aim of 500,000 was missed.**
