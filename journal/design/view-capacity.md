# More memory and less disk for views

## Problem

At 253 million orders, one copy of the views took 153 bytes per order in memory and 190 on disk. A node of 32g cached 8.8 GiB of that, less the metadata of its blocks,
beside a heap of 15 GiB. A view node of 24g had 0.3 GB live in a heap of 8.4 GiB. All copies of everything took 880 bytes of disk per order; the goal is 350.

## Memory

| Option | Verdict |
| --- | --- |
| Let the cache follow the heap's actual use | Not built. ZGC touches its whole heap, and the arena does not return slabs, so both would have to shrink on demand. A slow reaction ends with the kernel killing the node |
| Take the 11% outside all pools | Dropped. That margin also covers socket buffers and the free space between blocks, which grows with the cache |
| Shrink the caches of shards and projectors | Rejected. They miss already at 30 million products |
| **Above 8g, grow the pools that hold no data at a quarter of the rate** | Built. Nodes of up to 8g, on which the limits are tested, are unchanged |

| Cache of blocks in GiB (computed) | 16g | 32g | 64g |
| --- | --- | --- | --- |
| Every role: before; after | 4.2; 5.1 | 8.8; 11.3 | 18.7; 23.5 |
| Only views: before; after | 6.1; 8.4 | 13.1; 19.3 | 27.3; 41.3 |

The metadata of blocks now has heap of its own, 1.1 GiB at 32g with every role, and only what exceeds that is subtracted from the cache. The limit on metadata is unchanged, so that
data which fitted still opens. The gain is modest for nodes with every role, because each reserves a projector's cache whether or not it hosts one.

## Disk

The blocks of `order_history` and `seller_dashboard` after a load of 2.2 million orders, one by one. The times are CPU time per chunk of 1.4 to 1.6 kB, on a heavily loaded machine.

| Codec | Ratio: history; dashboard | Compress, µs | Decompress, µs |
| --- | --- | --- | --- |
| **LZ4, native** | 1.48; 1.55 | 5 | 1.6 |
| LZ4 in Java | 1.48; 1.55 | 13 | 3 to 4 |
| Zstandard -1 | 1.65; 1.74 | 7 to 8 | 3 to 4 |
| Zstandard 1 | 1.65; 1.75 | 19 to 21 | 4 to 6 |
| Zstandard 1, trained dictionary of 16 KiB | 1.75; 1.86 | 8 to 16 | 5 to 8 |

We expected a factor of 2.5. The rows are already packed, and their timestamps and ids are close to random, so no general codec gets there. LZ4 needs no context per thread and falls back to Java where its
library cannot be loaded. We use its decoder that ignores trailing bytes, which is the one in Java, so that tests can plant a fault in place.

A checkpoint under load mostly rewrites the same chunks, about five per transaction over all replicas. Compressing those would cost about 4% of the CPU at the full load, by the times above, so a block is compressed
only when it is first stored or when compaction moves it.

After a load of 2 million orders into three nodes, the views' files took 186 to 205 MiB per node, against 253 to 258 with the previous release. The nodes used 160 s of CPU for the load, against 161. That includes
the other changes of this release. With the compression as the only change of the files, three copies of the views of 5 million orders took 1,779 MiB instead of 2,110, or 16% less. Both are one load each. The effect on reads that miss the cache was not measured.

**This does not reach 350 bytes.** Three copies of the views alone stay above it. A columnar format for cold chunks, without the second copy of the index key and with delta-coded
ids and timestamps, is the next step; the information in a row is about 14 bytes.
