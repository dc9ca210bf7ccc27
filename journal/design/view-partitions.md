# Fully replicated against partitioned views

## Problem

With one partition on every node, each read is local, but every node stores all views and applies all writes. Partitions
divide both, and make most reads remote. Both designs exist as settings (`--view-partitions`, `--view-replicas`); which
should be the default?

## Measurement

Three nodes of 3500m shared three cores of a busy machine, with 30,000 customers and 1.95 million orders, and the client
had a fourth. The two clusters alternated three times, each after a restart and 45 s of warm-up. CPU is the total of the
three processes over 7 s. No run had an error or a wrong answer. One replica is the extreme case: it loses its views with its node.

| | 1 partition, 3 replicas | 3 partitions, 1 replica |
| --- | --- | --- |
| View memory, all nodes | 645 MB | 222 MB |
| CPU per read through any node, us (reads only, depth 16) | 10.9; 12.5; 9.4 | 32.3; 35.5; 33.3 |
| The same with `--route` | 11.3; 10.4; 10.0 | 10.5; 14.6; 10.2 |
| View writers' CPU per write, us, at 28,100 reads/s and 2,100 writes/s | 79; 84; void | 32; 36; 38 |
| Order history p99 at that load, ms | 39; 39; void | 89; 2,884; 680 |

Another benchmark started on the same cores during the void run, whose p99 was 4.8 s. At this low write rate cuts are
small, so a write costs a replica about twice what it does in [the storage benchmark](view-hot-paths.md).

At 13 million orders, lookup tables raised one copy from 57 bytes per order and index with one partition to 73 with 128,
which exceeds the goal of 64.

## Decision

One partition stays the default. Three partitions save about 46 us per write, which is 3.5 us per read at 13.3 reads per
write, and forwarding adds about 23 us per read. So with stock drivers they pay only below two reads per write, or when
the views do not fit in memory. With a routing client reads cost the same, and partitions win.

## What failed

The first plan was to derive the cost of a read and of a write from total CPU at three fixed rates. Four times the reads
raised it only from 2.14 to 2.25 cores, because batches grow with the load. Hence the read-only runs and the profile.
