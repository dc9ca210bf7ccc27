# View layout

## Problem

A page is the newest 20 orders of a customer or seller, joined to products and ratings at one cut. It must cost a few
microseconds, take about 64 bytes per order, stay exact while one writer applies changes, and work with more data than
memory. The goals were 4.5 us per page, under 1 us per one-row page and 3 us per checkout over all views.

This file records the first layout, which met the memory goal while pages cost about three times theirs and a checkout
about five times. [view-hot-paths.md](view-hot-paths.md) records its successor, which reversed the decision against native
memory, and [view-partitions.md](view-partitions.md) compares replicated with partitioned views.
[The entry on edits in place](view-in-place.md#results) has later figures.

## Evidence before the first line

Throwaway programs stored 10 million orders of 48 bytes and 500,000 products. Each row had four integers to format
and four pre-encoded columns. Times are CPU microseconds on a busy shared machine.

| Layout | Page | Insert |
| --- | --- | --- |
| RocksDB key per order, products by multi-get | 223 | 6.6 |
| RocksDB key per order, products in memory | 45 | 7 |
| RocksDB value per customer, merge operator | 480 | 5.9 |
| RocksDB chunks of 64 rows, rewritten on insert | 11 | 33 |
| LMDB key per order, all in the page cache | 7.4 | 4 |
| Heap chunks, look-ups one by one | 6.9 | 0.4 |
| Heap chunks, look-ups batched | 4.5 | 0.45 |
| Pre-joined page bytes | 0.69 | 2.7 |

Pre-joining was rejected because the most popular product was on three quarters of all first pages. The batched heap
layout won. Its insert was an append in place, with no order, deletion, history, eviction or concurrent reader, and its
encoder knew the schema. The goals inherited that optimism: a real page formats nine or ten integers and a timestamp per row.

## Decisions made by reasoning, not measurement

- **Versions in entries, not chains of blocks.** With block versions, the audit's pin would retain 1.5 KB for each
  changed chunk, soon a second copy of the view. With entry versions a pin retains only changed rows, and they are
  evicted with their block.
- **An allocator over large byte arrays.** With one Java array per block, each checkout would send about 5 KB to the old
  generation. Native memory was avoided so that the row codec can read blocks directly.
- **A frame log between rare checkpoints.** Writing dirty chunks every few seconds is the 33 us row of the table above.

## Measured changes

`ViewStorageBenchmark`, with the variants running at the same time on one machine, at 10,000 to 200,000 customers.
Figures are medians of 15 rounds (3 where marked *), in microseconds. Rounds of one variant differ by 30% or more, so
a difference under 10% means little.

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Addresses for references, integer keys in a register, eight digits per store, numerics without `BigDecimal` (together, separate runs *) | History page, text / binary | 21.6 / 26.4 | 15.4 / 13.0 | yes |
| Encode runs of consecutive fields in one loop * | History page | 15.2 | 13.6 | yes |
| Products and ratings share buckets | History page | 16.3 | 15.2 | yes |
| Skip chunks whose rows are all deleted | Page of a product repriced in every cut | 26.1 | 2.2 | yes |
| Eight size classes per power of two above 4 KiB | Dashboard bytes per order, with free space | 252 | 59 | yes |
| Locate and prefetch 32 changes together; one rewrite per run of changes to a chunk | Checkout / change in a sorted run | 18.0 / 1.34 | 14.4 / 0.73 | yes |
| Format columns into fixed cells, then concatenate * | History page | 16.4 | 17.3 | no |
| Chunks of 1 KiB instead of 2 | History page / checkout | 14.4 / 33 | 15.2 / 35 | no |
| A cache of recently freed regions | Checkout | 17.4 | 18.0 | no |
| Overlap the misses of independent joins | History page, two runs | 15.1, 15.8 | 15.2, 14.2 | no |
| A table of field lengths by tag | History page | 12.4 | 13.0 | no |
| Pre-encoded lookup rows (upper bound: a raw copy in place of encoding) | History / dashboard | 12.4 / 11.2 | 12.1 / 9.3 | no |

Pre-encoding would also enlarge the rows whose cache misses are the largest single cost, and would not help binary
results. It was not built. The region cache is in the history, removed by "Simplify the view allocator".

## Wrong guesses and failures

- The flat profile suggested that the host disables speculative store bypass, hence the fixed cells. A C loop showed no
  such penalty. The cost is spread evenly: about 40% encoding, 40% look-ups and 15% the spine.
- A hot lookup key carries a second of history, so its bucket reaches tens of kilobytes. With one bin per power of two,
  a freed bucket could not serve the next request of the same size, and the arena grew to five times its content.
- Blocks held by a running checkpoint first counted toward eviction. That evicted useful blocks from a view that fitted in
  memory.
- Reads first left a replica that was one second behind. Under overload every replica is, and forwarding only adds work.
  Now a replica must have stalled, or be five seconds behind.
- Views finish a bulk load about a minute after the shards. Checkpoints seemed the cause, but spacing them two minutes
  apart gave 194 s against about 200 s, so that was dropped. Applying changes took 27% of all CPU, on one thread per node.
- A fault test reported a missing block after a sibling copy. RocksDB's per-batch insert hint, enabled for speed, lost keys
  that followed a range deletion in a batch when several threads wrote. The simulator's store could not show it.
