# Projector operators over packed rows

## Problem

The two projector replicas cost about 23 us and 12 kB of allocation per write. Operators decoded each row into objects, each
group was several long-lived objects, and a checkpoint encoded and copied its output three times. A loop written by hand for
Nestmarket needed 0.3 us per replica, so we expected packed rows to remove most of both costs.

## Design

- Operators pass a `PackedRow`. A table's rows are read in place. Selecting columns copies nothing, because the compiler
  rewrites the next filter, projection or aggregate to read through the selection (`Fragment`).
- State is records in pages of 64 KiB, behind an open-addressed index. Eviction takes the oldest page and moves its used and
  dirty records forward, which also compacts. Size classes would strand memory whenever the sizes of a stage's values change.
  The pages are on the heap: the collector does not trace them, and the memory plan stays the same.
- Frames and stored records keep the bytes of 0.3.0, so its dataflows continue. For 28 dataflows, the frames of both versions
  have the same hash, which `ProjectorHostTest` pins. Of their 129,566 stored records 18 differed; those that we inspected were
  B+tree nodes, whose ids now start again in an emptied tree.
- Changed groups are a queue in the stage's state, and so spill like it. The rows held within merged cuts wait for a pool.
  Neither limit may change the order of the output, which replicas must share.
- Sums and averages of decimals work on their digits, in linear time.

## The cost of a write

**Allocation fell more than tenfold, but the CPU time on the event loop hardly moved.**

Three one-core nodes ran the saturated standard mix at a tenth of its size, alternating. The figures are the projector's stacks
in a profile. The machine's speed varied by a factor of two, so the ratio to an unchanged stage, the kernel's receive path, is
the steadier figure.

| Per write, both replicas | Before | After |
| --- | --- | --- |
| CPU, us | 43.8, 18.5, 16.9 | 16.9, 22.2, 19.2 |
| Relative to the receive path | 0.87, 0.63, 0.64 | 0.57, 0.68, 0.62 |
| Allocation, bytes | 11,990, 11,730, 12,100 | 2,190, 2,170, 2,170 |

Half of the remaining allocation was the shared cursors below, and lists that were reused for the wrong table.
Without those, one further run gave 16.5 us (0.57) and **866 bytes**, of which 552 are the payloads of the frames.

To compare small steps, one JVM loaded several builds and alternated between them at every cut of Nestmarket's six views.
A replica took 5 to 13 us per write there, depending on the machine's other load.

| Step | Gain over the previous one |
| --- | --- |
| Packed rows, with groups decoded from their stored varints at each access | 3% with ZGC; a **loss** of 20% with the parallel collector |
| Fields located lazily, short copies and comparisons by word, cursors shared by a change's readers | 4 to 8% |
| Fixed-width groups that are updated in place, and no projection before an aggregate | 6% |
| Prefetching both cache lines of a record, a routing table, no key for a replaced lookup row | 7% |
| No shared cursors after all, and values passed by reference | 2 to 7% |
| One capacity check per written integer | None; removed |

We were wrong about where the time went. Short-lived objects are almost free, while every step on bytes (locating a field,
copying it, encoding a key) takes 10 to 15 ns, and a write needs some hundreds of them. The profile is flat. The shared cursors
saved parsing, but they were cold by the time their list was reused. The reduced inlining of small nodes costs this code about 18%.

Not tried: generating one class per stage, and computing an aggregate once for all the dataflows that contain it. Aggregates take
43% of the time, and half of that is repeated.

## Builds and fan-outs

One node with eight cores and 4 million orders, of which 3 million have the same product. The earlier build also lacks other
changes of the same hours, so only the projector's CPU is a fair comparison.

| Seconds | Before | After |
| --- | --- | --- |
| Rebuild of `order_history`: projector CPU | 2.0 to 2.2 | 1.1 to 1.4 |
| Elapsed | 3.0 to 3.3 | 2.5 to 3.1 |
| Build of a flat join, elapsed | 12.2, once | 6.9 to 7.8 |
| The same on a node of 1g, where the state does not fit; its collector's CPU | 11.8; 5.4 | 12.8; 1.3 |
| Bulk load: projector CPU on a large node; on 1g | 16.4; 14.8 | 15.7; 12.8 |
| Fan-out: projector CPU | 2.7 to 3.5 | 1.2 to 1.9 |
| Elapsed | 5.1 to 5.6 | 4.1 to 4.4 |
| Elapsed, with both halves of the update joined in one pass | | 2.6 to 3.1 |

The view's single apply thread now limits a rebuild and a fan-out. With three projector and six view partitions, the fan-out
took 3.0 to 3.3 s even before the last change, and the loop that holds the product was the limit. A target of 0.5 s needs
the matches of one key spread over loops. Reusing the B+tree path made neighbouring insertions 17% cheaper, which a whole build did not show.
