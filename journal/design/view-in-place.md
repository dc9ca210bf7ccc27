# Editing view blocks in place, and encoded heads

## Problem

Views took about a quarter of the CPU of the standard mix. With [immutable blocks](view-hot-paths.md), a write copied and replaced about nine
blocks on each replica and allocated 2.6 kB. A page descended a B-tree, parsed a bucket for each row and formatted 240 fields. Prototypes
without deletion, eviction or concurrent readers suggested that both could be 3.5 times cheaper.

**Result: a history page is 2.4 times cheaper and a write 1.8 times. Both miss that goal. Sorted runs became 40% dearer.**
[View storage](../../docs/view-storage.md) has the design, and [Results](#results) the figures.

## Method

The same build varied by a factor of 1.7 within minutes, even on an otherwise idle virtual machine. So the variants of `ViewStorageBenchmark`
ran as separate processes that took turns, one iteration each. Only the figures of one table or row are comparable, and each is from one run.

| 13 million orders, us | History | Dashboard | Product page | Write | Loaded row |
| --- | ---: | ---: | ---: | ---: | ---: |
| Immutable blocks | 10.3 | 8.1 | 2.5 | 14.9 | 2.7 |
| Edits in place, head hints and lookup slots (9dcb461a) | 6.9 | 6.5 | 2.0 | 9.5 | 2.2 |
| Also one edit per update, one loop for all prefetches, and encoded heads without memory for those of histories | 7.0 | 4.6 | 1.6 | 8.1 | 1.9 |
| The same with that memory | 4.0 | 4.4 | 1.5 | 8.0 | 1.7 |

Two runs of the final code against the first row, on two machines, gave 10.3 and 4.3 us, and 10.2 and 4.1 us, for a history; and 14.2 and 7.9 us, and
13.6 and 7.3 us, for a write.

The parts of the second row were not built separately. A later step, which skips the search for the second half of an update and fetches
fewer lines, changed nothing: 6.88 against 6.92 us per write at 20,000 customers.

## Decisions

**A gap in each block, instead of an append area and an undo ring.** Appending rows with a release store needs no lock, but every reader would have
to sort and merge them, and rows out of order and deletions need a second mechanism. A shared undo ring cannot be evicted, and a pin can last
an hour. Here the entries stay sorted at the end of the block, so a new first row moves nothing, and the undo records are evicted with their
block. One editor serves chunks and buckets. The alternatives were not built. The price is that a suspended writer holds a block's
lock, so an event loop gives up after 2,048 attempts and repeats the read on another thread.

**Slots by computed address, instead of slot numbers in the rows.** A stored number costs four bytes per row and join, a probe and a reference count
for each applied row, and ties the stored rows to one table, which rules out lookup tables that indexes share. The key modulo a prime gives
serial ids the same single cache miss. Stored numbers were not built; extracting the keys, which they would save, takes about 7% of the reads' profile.
Random keys such as UUIDs collide, and fall back to the bucket. That case was not timed.

**Readers fill the caches, and the writer only invalidates them.** Then a slot can hold any projection, format and time zone, nothing is stored on disk,
and memory goes only to what is read.

**Encoded heads.** The first plan had none, expecting the packed rows to be encoded in 1 us. A loop over 20 cached history rows showed otherwise:

| Encoder | us, the best of three rounds |
| --- | ---: |
| A column at a time, as before | 1.84 |
| A row at a time, with a switch | 1.69 |
| Straight-line code, as a generated class would have | 1.58 |
| A switch, with tables of four digits and of dates | 1.36 |
| Copying encoded fragments | 0.20 |

By the benchmark's rates, about a third of the history reads find a change, so discarding the head each time would lose much of the gain. A change
before the first row therefore only marks the head, and the reader encodes just the new rows.

**The audit discards the caches, and readers sample them.** At first nothing compared a slot with its block, so a wrong value would have been served until
its key changed, while the audit reported no difference. The writer cannot encode a slot again, because only readers have the programs. So each pass
increments a generation number that every slot must match, and readers repeat one page in 1,021 without cached values. A wrong value that is rarely read
is therefore repaired by the next pass, but possibly not reported.

**Hints that check themselves.** A chunk carries its bounds, so the hash from a key to its chunk needs no deletion, no lock and no checkpoint.

**No sorting.** Changes apply in arrival order, which keeps the undo records in cut order and the queue without objects. A random load became 1.2 to 1.4 times
cheaper, but a sorted run costs 0.29 us per row instead of 0.21, because each chunk is filled and then rewritten by its split.

## Wrong guesses and failures

- Room for undo records in every bucket, and no vacuum for small ones, took 102 bytes per order at 128 partitions. Buckets with wide rows now get
  that room only while they change often, which gives 79.
- Chunks of ten narrow rows shortened the search of an aggregate, but ten million rows under one key then exceeded the limit on metadata.
- The ids of split chunks were reused during a pass off the event loop, while the batch still held them. `ConcurrentReadTest` failed about one run in six
  under Maven, and never in a loop in a warm JVM.
- A lookup without key columns, from a cross join, took its key from an earlier probe. The model test had one fixed layout; `RandomLayoutTest` draws them.
- Retries against a locked block counted as work, and so ended pages early.
- Masked AVX-512 stores in short copies seemed to stall the following loads. With `-XX:UseAVX=2` a write took 6.99 us against 7.16, and a page 4.83 against 4.37.
- The reduced inlining of small nodes costs these paths 12%: 4.88 us per page and 8.11 per write in that same run.

Of ten mutations of the checks in the lock and cache protocols, the tests caught nine, including the three that need a race within a
few instructions. The tenth concerns a head that is removed while a reader leaves it.

## Results

The means of 15 iterations of one run of [`ViewStorageBenchmark`](../../docs/view-storage.md#measurements) at commit 69ba27ce with text results, on an AMD EPYC virtual machine, in microseconds.

| Operation | With 6 GiB, of which the caches take 0.8 | With 2 GiB, too little to encode the heads of histories | Bytes allocated |
| --- | --- | --- | --- |
| Order history, 20 rows of 12 columns | 4.3 | 7.4 | Under 1 |
| Seller dashboard, 20 rows of 14 columns | 4.7 | 4.6 | Under 1 |
| Product page, 1 row | 1.5 | 1.7 | Under 1 |
| One row of a scan of the order history | 0.31 | 0.30 | Under 1 |
| Applying one write to all views | 7.9 | 8.3 | 51 |
| Loading one order into one index, in random order and with its lookups | 1.5 | 1.5 | |
| Inserting or deleting one row of a sorted run | 0.30; 0.27 | 0.28; 0.27 | 16; 1 |

Memory after `lockstep bench load` on one node, from `lockstep_view_memory_used_bytes`. It covers all six views with their
lookup tables, directories and head hints, and is divided by 6.5 million orders and two indexes.

| View partitions | Bytes per order and index |
| --- | --- |
| 1 | 63 |
| 128 | 79 |

Index keys are stored twice, so each further byte of an order id adds two. Block metadata on the heap adds one to three. A
load or rebuild needs more for a while, and that memory stays reserved for later growth: about 60% more after this load.

## What remains

A C loop on the same machine waited 214 ns for one random cache line, 563 ns for 40 consecutive ones and 854 ns for 40 scattered ones. Java has no prefetch
instruction, so no computation overlaps those waits. They take about 40% of a read and 30% of a write.

Of the rest of a read, encoding new rows takes 17% of the whole, and assembling the messages 14%. Of a write, splits take 14%. The remainder is flat, in small loops
that copy native memory to the heap and parse it with bounds checks. Parsing in native memory would remove the copies, but also the guarantee that a damaged block
only raises an exception.
