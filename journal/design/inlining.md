# The JVM's default inlining, and what is left in the profile

## Problem

A read of the standard mix should cost 14 us of CPU time, and three nodes were [about 5% slower](three-node-capacity.md) than at d454a023. The profile at b00a97ff is flat.
These are percentages of all samples, from three saturated nodes of one core each, with 20,000 customers, on a busy machine:

| Stage | The standard mix | Stock `pgbench` |
| --- | --- | --- |
| Reading pages | 22 | 16 |
| The rest of the protocol and the gateway | 8 | 8 |
| Socket writes, in the kernel | 8 | 20 |
| Socket reads and polling | 3 | 8 |
| Applying changes to three view replicas | 13 | 8 |
| Projectors | 7 | 4 |
| Shards, Raft and fsyncs | 13 | 12 |
| Checkpoints, output logs, write-behind and checksums | 13 | 2 |
| The audit's check of cached values | Under 1 | 4 |
| Collector and compiler | 4 | 3 |
| Other | 8 | 15 |

No Java method had over 2%. But grouping the samples by the compiled method that they fell in, instead of by the inlined one, showed calls that should not exist: `RowCodec.readLong`, `KeyCodec.writeLong`,
`DataRowBatch.copyPadded`, and four levels of the JDK below each copy from native memory. The cause was ours. Nodes of up to three event loops ran with `InlineSmallCode=500` and `FreqInlineSize=100`,
which [halve the compiler's work](warm-up.md#the-compiler). That entry had measured a cost of 0 to 2%, but before the packed paths replaced objects by many tiny accessors.

## Options

Three clusters ran at the same time on a 32-core virtual AMD EPYC, each with three nodes of 10g pinned to six cores and a client on four others, and the variants rotated over the cores.
The data was 40,000 customers and a best seller of 600,000 orders. Each was saturated for 20 s after 55 s of warm-up, and then sent 225,000 reads/s with their writes for 14 s. The host withheld CPU time in the first round.

| Inlining | Saturated reads/s, thousands | Cores at 225,000 reads/s | History p50 there, ms | History p99 | Start and load, s |
| --- | --- | --- | --- | --- | --- |
| Reduced | 196; 268; 278 | 5.85; 5.65; 5.89 | 35; 2.1; 9.9 | 664; 33; 717 | 58; 43; 40 |
| Reduced, with 14 patterns of accessors forced inline | 205; 278; 267 | 5.87; 5.62; 5.83 | 8.7; 1.9; 5.7 | 268; 56; 293 | 59; 43; 41 |
| **The JVM's default** | 249; 315; 278 | 5.39; 4.87; 5.56 | 1.6; 1.3; 1.8 | 28; 11; 128 | 67; 51; 49 |

The default gains 27%, 18% and 0% at saturation, although its compilers still took 0.25 to 0.38 of the six cores then, against 0.07. At the fixed rate it saves 6 to 14% of the CPU time.

**Wrong guess:** we expected the list of accessors to give most of the gain without the compiler's cost. It gave nothing measurable, so the loss is spread over far more call sites than the profile's top shows.

## Decision

Only a node with one event loop keeps the reduced inlining, because its compiler [still ran after 150 s](packed-paths.md#options-that-gained-nothing). Nodes of two or three loops pay with a slower
first minute: the start and the first load took 8 to 9 s longer. Their time to meet the limits after a restart was not measured again; the earlier entry has 4 to 18 s with the default, against 6 to 8.

At the standard size, [the release](release-comparison.md) then saturated at the rate of d454a023, which has the reduced inlining. This change was not measured by itself at that size.

## Not built

| Change | Why not |
| --- | --- |
| Rarer checkpoints of views | Background threads take 10 to 13% of saturated cores, about half of it for checkpoints. But a restart replays the log since the last one, and already misses its target |
| Fewer system calls for stock clients | Each unpipelined request needs one read and one write, and the write also runs the loopback receiver's TCP code. Only the client can batch them |
