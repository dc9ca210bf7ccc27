# Reading projector state ahead

## Problem

An operator read each uncached record from RocksDB on its event loop. With 30 million products and a 5 GB projector, that was 3.5 reads per write, and the rate fell from 28,600 to 8,700 writes/s.

## Design

While a table is not wholly cached, `ReadAheadOperator` collects up to 1,024 input rows, and `StateLoader` reads their missing records, sorted, on up to four other threads. The operator waits meanwhile, so no value can become outdated,
and the loop runs other stages and clients. Aggregates and the lookups of an index do this, which covers Nestmarket. A record that is evicted before its use is simply read again.

Two things were not obvious:

- **Replicas cache different records, but must emit identical frames.** An input emits error rows as a side effect, so reading ahead reordered them. We first meant to read ahead only from inputs that cannot fail,
  but every exchange passes error rows on. They are now delayed with the rows.
- **A task that returns to a busy loop can take a millisecond.** A stage has up to five batches in a row for each cut, so with few misses it could fall behind the cut interval for good. Fewer than 16 keys are still read on the loop.

## Result

Twelve machines of four cores with `--memory 3g`, four partitions, 2 million products, and 30,000 writes/s with uniform keys. By estimate the state was three times the cache, and the files were in the page cache.
A temporary switch alternated every 10 s, four times each. **Both variants were overloaded**, and each inherited the other's backlog.

| | State reads/s | Those off the loop | Cores of the projectors' loops | Refused or timed out, in 28 s | Token read p50 of each turn, ms |
| --- | --- | --- | --- | --- | --- |
| On the loop | 123,000 | 0 | 5.4 | 170,000 | 228, 176, 147, 196, 154 |
| Ahead | 153,000 | 68% | 4.5 | 36,000 | 342, 76, 520, 217 |

So the projectors did a quarter more, with a sixth less of their loops, for one more core in all. Latency did not improve. The stage after the first exchange was the one that lagged, although the busiest loop used only 60% of a core.
We suspect its batches in a row. A disk that really seeks should gain more, and was not measured.

## Multisets, slow disks and preloading

Joins, top-N, ranks, `min`, `max` and `DISTINCT` keep B+trees, whose next key is known only once its parent is loaded. We rejected suspending an operator at each miss: its updates are not restartable, and one task per record would be
many times slower than the page cache. Instead each operator says which paths a row needs, and the batch repeats that for up to five levels. A large fan-out loads 128 leaves at a time. In `ReadAheadTest`, whose state is several times its cache,
85% or more of the misses of each kind of operator are now read off the loop. These are counts from the simulator; we did not time them.

- A split read the store for each new node, which cannot exist. That was the most frequent read left on the loop, and is gone.
- Batches of under 16 keys also leave the loop once recent reads have taken 0.1 ms on average, as on a disk that seeks.
- A restarted or moved replica preloaded 128 records per 16 misses, on its loop. On 24 machines, moved replicas still read 27,000 records per second a minute later, nearly all on the loop, because eight partitions make small batches.
  `StatePreloader` now scans on another thread until the cache is seven eighths full.
- **The first design had a race.** An aggregate copies up to 32 rows from the read-ahead, and applies them while the next batch is loading. If a group was changed, stored and evicted before that load returned, the old value was cached again.
  We found it by reading, not in a run. Loaded values are now dropped if a write-back ended meanwhile.
- A stage that awaited its loader counted as awaiting input, so its wide rows did not make other stages wait. That is fixed, but it cannot have caused the stage that `ManyWideViewsIT` once dropped: that test has three rows, so no load ever started.

## Alternating measurement

One node of four cores with `--memory 3g`, two view partitions, 1.5 million products and uniform keys, on an AMD EPYC with its files in the page cache. Two builds alternated; in one, `StateLoader.isNeeded` always returned false.
Each run saturated the node with writes for 9 s after 14 s of warm-up, and then sent 24,000 reads/s and 6,000 writes/s for 9 s.

| Three runs each | On the loop | Ahead |
| --- | --- | --- |
| Saturated writes/s | 2,607; 5,692; 12,359 | 5,916; 8,432; 19,121 |
| Order history p99, ms | 40; 9.6; 6.7 | 30; 8.6; 5.8 |
| Write p99, ms | 43; 20; 15 | 49; 23; 18 |
| Token read p50 / p99, ms | 23 / 373; 8.4 / 55; 6.1 / 35 | 51 / 330; 7.6 / 44; 5.7 / 76 |
| Counted read-aheads per 100 misses, with the load | 15; 16; 20 | 30; 32; 43 |
| The host delayed the cores by, s | 46; 14; 0.2 | 59; 3.6; 0.2 |

Reading ahead was faster in every pair, but the host also became quieter from run to run. Only the last pair was undisturbed, and there it gave 55% more writes. Below saturation the pages gained a little and the writes' p99 lost 3 to 6 ms.
The first column still counts read-aheads, so the switch did not disable every path. We keep reading ahead.

## What remains

The loop still reads rows over 8 KiB, records that were evicted before their use, lookups beyond 256 KiB of changes in a cut, deferred fan-outs' first leaves, and stored output for a lagging consumer.
A stage could also request the records of all its operators at once. [Sharing state between indexes](shared-state.md) would leave less to read.
