# Storing views and projector output by column

This supersedes the compression of [more memory and less disk for views](view-capacity.md).

## Problem

48 machines with 32 GiB of disk each have 820 bytes for each of 2 billion orders, and a rebuild and an audit must fit beside the data. We listed every file of three
nodes during a load of 5.06 million orders. We expected the views to be the largest part. They were third:

| Bytes per order, all copies | Written | At the peak | At the end |
| --- | --- | --- | --- |
| Output that projectors retain, in blob files | 754 | 715 | 692 |
| The views' frame logs | 560 | 236 | 85 |
| The views' blocks, with LZ4 for cold ones | 445 | 240 | 236 |
| Raft logs | 176 | 160 | 156 |
| Tables | 140 | 137 | 105 |

Every stage retains its output, so an order is stored about five times per projector replica. A build retains its whole result until the views have it.

## Options

One codec serves all three, because chunks and frames are both sequences of a key and a row. These are 40,000 chunks of each index, of 1.6 kB on average. The times are CPU time on a
machine whose cores were all busy.

| Codec | Ratio: history; dashboard | Compress, µs | Decompress, µs |
| --- | --- | --- | --- |
| LZ4 | 1.51; 1.44 | 4.3; 4.7 | 2.6; 3.3 |
| Zstandard with a trained dictionary (measured earlier) | 1.75; 1.86 | 8 to 16 | 5 to 8 |
| **By column** | 3.82; 3.18 | 6.2; 8.1 | 3.9; 4.4 |

That is about 13 and 16 bytes per row, where we had estimated the information at 14. The generator flatters the common divisor: its timestamps are whole minutes, which saves 3 bytes per row, and the
order ids of one customer are evenly spaced, which saves up to 3 more in the history. We estimate ratios of 2.6 for real timestamps and ids. Chunks of ten product rows, which are mostly text, shrink by 1.4 instead of LZ4's 1.5.

| Alternative | Why not |
| --- | --- |
| Give the codec the index's layout | Compaction and copies handle blocks without their table, and a stage's output has no layout. Finding the columns from the tags costs about a quarter of the time, and makes the format self-describing |
| Parquet or ORC | Their footers alone exceed a compressed chunk |
| Keep blocks compressed in memory | Edits are in place, and a page read would pay 4 µs. The operating system's cache holds the compressed form instead |
| Leave a rewritten block uncompressed, as before | A load rewrites most chunks of the dashboard, and a load test most heads, so they would stay at full size |

The encoder accepts any bytes and checks that it can reproduce them, because a part of a wide row may look like a chunk.

## Effect

The same load, with the codec and both changes below. Each is one run on a busy machine, so the times say only that nothing changed much.

| Bytes per order, all copies | Written | At the peak | At the end |
| --- | --- | --- | --- |
| Output that projectors retain | 234 | 223 | 221 |
| The views' frame logs | 210 | 86 | 42 |
| The views' blocks | 268 | 108 | 108 |
| **All files: before; after** | 2,111; 1,126 | 1,415; 703 | 1,279; 633 |

The kernel counted 2,628 and 1,796 bytes written per order, which includes the pages that small fsyncs write again. The loads took 96 and 102 s, and both used 60.5 µs of CPU per order without the compiler. The figures at the
end include the last minute of logs and output, which is most of so short a load; [the budget for two billion orders](two-billion-orders.md) has those that last.

Under the benchmark's mix, one profile showed 1.0% of the CPU for compressing blocks, 0.9% for the audit's decompression, 0.8% for the projectors' output, and 1.6% for the frame logs. Those logs are short-lived and small, so they now compress only the cuts
of several frames, as in a load or a build.

In [an alternating comparison](parallel-builds.md#each-change-by-itself) with LZ4 alone, a rebuild wrote 862 to 935 MB instead of 1,643 to 1,741, and took 60 to 72 s of CPU time instead of 45 to 56. So it halves the writes for about an eighth more CPU time.
Under the benchmark's mix on eight machines with 250 million orders, one profile gave compression and decompression 2.5% of the CPU time.

## Two further causes

**RocksDB kept released output.** A blob file goes only when a compaction drops its keys, and compactions follow the size of the table files, in which those keys take almost no space.
The store now compacts once the released bytes exceed four times its table files.

**A checkpoint per 128 MiB of log stores a whole chunk per row** once an index has more chunks than that log has rows, which is from about 60 million rows per partition. The limit on the log
bounds the replay after a crash, so it now applies only after a minute: what was applied within a minute can be replayed in about that time. This follows from the code; our loads were too small to reach the limit.
