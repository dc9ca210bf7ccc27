# The collector, and huge pages

## Problem

[The first comparison](tail-latency.md#the-collector) ran on machines too noisy to decide. Meanwhile profiles showed that
most time goes to cache and TLB misses: a dependent miss took 570 ns with 4 KiB pages and 370 ns with huge pages. ZGC's heap
had no huge pages, because it is a shared memory file and Linux by default gives those none. Its first touches also
faulted under load for minutes.

## Options

`HeapPages` commits the heap at start-up and collapses it into huge pages with `madvise`, on a thread of its own. That
needs no privilege and no system setting. All four options ran in turn, three times, on an otherwise idle 32-core virtual
machine: standard size, six server cores, the same data, 40 s after a restart. Views were still on the heap.

| | Saturated reads/s | Order history p99 at 112,500 reads/s, ms | Write p99, ms |
| --- | --- | --- | --- |
| ZGC, 4 KiB pages | 123,000; 115,000; 164,000 | 15; 20; 14 | 41; 54; 41 |
| **ZGC, huge pages** | 190,000; 158,000; 199,000 | 8.0; 8.6; 15 | 22; 22; 42 |
| G1, huge pages | 175,000; 162,000; 233,000 | 11; 12; 8.2 | 36; 35; 28 |
| Generational Shenandoah, huge pages | 111,000; 131,000; 158,000 | 14; 18; 11 | 35; 45; 25 |

Touching and collapsing the heap gains 21 to 54% by itself. G1 is as fast, but missed the write limit every time.

Once views had left the heap we expected G1 to win with a 5 ms pause goal, a tiny young generation and early promotion.
Its pauses did fall to 3 to 8 ms, but several came every second:

| | Saturated reads/s | Write p99 at 150,000 reads/s, ms |
| --- | --- | --- |
| **ZGC, huge pages** | 230,000; 248,000; 223,000 | 26; 27; 41 |
| G1 with short pauses | 205,000; 131,000; 189,000 | 117; 442; 83 |

## Costs

A node holds its whole heap from the start. On a two-core machine the thread took 30 to 45% of a core for over 20 s, while
the node was catching up. Nodes below 6 GB still use G1.

## The load generator's collector

It used the parallel collector, and paused for 25 to 55 ms every 7 s. An open loop counts that as the server's latency, so
every p99 before the second table above includes it, PostgreSQL's too. `lockstep bench run` now uses ZGC.
