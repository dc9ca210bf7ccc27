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

## What remains

- Joins, top-N, and the multisets of `min`, `max` and `DISTINCT` still read on the loop. So do lookups beyond 256 KiB of changes in a cut, the preloading after a restart, and stored output for a lagging consumer.
- A stage could request the records of all its operators at once, and those of later cuts while it lags.
- The better cure is less state. Four dataflows compute the ratings, two the sales and two the totals, and two hold every product. An index whose lookup is another maintained view could subscribe to that dataflow's stream
  as an exchange. Its build would then need that stream's content at its start cut, and the audit and repair would need to follow the dependency. None of this is built.
