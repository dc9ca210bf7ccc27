# View reads and writes in memory

## Problem

In a cluster profile of [the first layout](view-layout.md), a page cost 12.8 us against a roofline of 2.6, and applying
a write about 20 us on each replica against a goal of 6.

**Result: a read takes 43% less time and a write 33% less. Both still cost twice their goals.**

| 13 million orders, us | First layout, ZGC | The same, G1 with huge pages | This layout, ZGC |
| --- | ---: | ---: | ---: |
| Average read | 9.06 | 7.55 | 5.16 |
| Order history / dashboard / product page | 16.0 / 12.3 / 3.2 | 13.4 / 10.8 / 2.5 | 8.6 / 7.0 / 2.1 |
| Write | 18.7 | 15.0 | 12.5 |

[view-in-place.md](view-in-place.md) records the layout that replaced this one.

## Method

`ViewStorageBenchmark` interleaves the real read and write mix. The machine was shared, and the same code varied by a
factor of 1.8 from minute to minute, so the variants ran as separate processes that took turns on one core, one round
each. Figures are medians of 21 to 36 such rounds, with text results; only figures in one row are comparable. The single
changes used an eighth of the dashboard's orders. "Cached" figures read the same 48 customers, with the variants
alternating 200 times in one JVM, and so measure instructions rather than memory.

A C loop gave the cost of memory, in nanoseconds:

| Random reads | 1 GB, 4 KiB pages | 1 GB, huge pages | 16 MB, huge pages |
| --- | ---: | ---: | ---: |
| One cache line | 569 | 370 | 190 |
| 24 consecutive lines | 794 | 519 | 314 |
| 20 independent runs of 3 lines | 1,427 | 1,057 | 540 |

So the shared L3 cache is of little use, and the number of dependent waits matters most. ZGC's heap is shared memory and
got no huge pages: a node of 8.5 GB had 26 MB of them.

## Measured changes

| Change | Measure | Before | After | Kept |
| --- | --- | ---: | ---: | --- |
| Native blocks, slots and directory; new block formats; joins in stages; sorted merges | Read / write | 9.06 / 17.4 | 5.83 / 11.7 | yes |
| Shorter dependency chains for digits, dates and fractions | Cached page | 9.31 | 8.69 | yes |
| On top of that, one composed method handle per result shape | Cached page | 8.69 | 8.41 | no |
| Those digits, with loops over one column or one lookup stage | Cached page | 9.30 | 7.00 | yes |
| The same | Cached one-row page | 0.95 | 1.05 | |
| A table of field lengths; a repeated join key is hashed once | Cached page, twice | 7.00, 6.87 | 6.66, 6.43 | yes |
| Reuse the digits of a repeated integer | Cached page, twice | 6.66, 6.43 | 6.70, 6.65 | no |
| Separate slabs for directories, buckets and small chunks | Read, twice | 8.13, 8.19 | 7.79, 7.12 | yes |
| The same | Write, twice | 22.9, 22.0 | 21.6, 20.3 | |
| Allocate 32 blocks under one lock | Write | 21.2 | 22.0 | yes |
| Load the lines of new regions before writing them | Write, twice | 19.7, 20.3 | 21.6, 18.6 | no |

The first row could not be built in parts; the middle column of the result shows about what huge pages give alone. Its
parts are these:

- **Handles carry the block's length.** A reader fetches exactly its lines, and freeing touches none.
- **A directory node is one block**, where it was an object with six arrays. A page waits for memory about six times
  instead of fourteen.
- **Readers copy blocks into one array.** Unchecked addresses stay within the allocator, the slots and the directory, and
  rows are parsed with bounds checks, so a damaged chunk or bucket raises an exception.
- **Undo records follow the current rows.** A hot key's history no longer lies between a reader and its row.
- **Dead rows stay until they are a quarter of a chunk**, so an update usually costs one rewrite instead of two.

Batched allocation showed no gain on one thread. It stays because replicas with a backlog allocate from several threads,
which was not measured. The row-at-a-time encoder is in 704b056, and b351624 removes it. The method handles were not
committed.

Chunk sizes were not resolved. Maxima of 1,024, 1,536 and 2,048 bytes gave reads of 7.1, 7.3 and 8.3 us and 1,539, 1,491
and 1,471 MiB, on different cores. The 512 bytes of one-column indexes follow from counting cache lines; the one run with
them was profiled and slower (6.6 against 5.8 us), which is about the profiler's own cost.

## Rejected by arithmetic

- **A cache of encoded pages.** At the target rate a node reads 12,000 dashboards a second while 23,000 orders change them
  with the same skew, so at most a third would hit. Nearly every order history shows a product that changes many times a second.
- **Pre-encoded lookup rows.** Names and numerics are stored as their text already, which leaves three integers of twelve
  columns, at the price of larger buckets and a copy per format.
- **Overlapping the misses of pipelined reads.** It could save about 1 us, but only when several reads arrive together,
  which an open loop within its latency limits seldom causes.

## Wrong guesses and failures

- Compiled encoders should have halved the encoding. The compiler reached its node limit for inlining. The disassembly of
  a bucket search showed the real cost: about 330 instructions, mostly collector barriers, bounds checks and reloads of
  fields. Small loops over local variables remove those.
- Five times larger cuts should have saved much. They gave 10.3 us per write against 11.7 to 13.6.
- Two pools could strand free memory in the one that eviction had thinned. A full arena now shares it.
- A rebuild into 128 partitions on one node ran out of heap. Every table kept the buffers of its largest batch: the idle
  node held 2.0 GB of byte arrays, and 83 MB after the fix.
- Copying and encoding 32 rows at once multiplied very wide values on the heap. A review found two such cases, which
  ee1186b and 7e5a0d8 fix.

## What remains

Before the last encoder, about 38% of a read was waiting for memory: a third each for the directory, the chunks and the
buckets. Java has no prefetch instruction, so these waits cannot overlap with encoding. A hash from the leading key to its
first chunk would remove the directory's share. A write replaces about nine blocks, and no part of that dominates;
reaching 6 us needs appends in place, which readers would have to merge.
