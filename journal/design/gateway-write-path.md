# The gateway's write path

## Problem

A write decoded its parameters into objects, passed through about eight `CompletableFuture` stages, and travelled to its leader as
a tree of records. A transaction's state was five booleans and three nullable fields inside a cycle of session classes. The aim was
5 µs and 700 allocated bytes per write. **Both aims were missed.** Bulk writes gained much, and single writes little.

## Method

Three nodes ran on an eight-core virtual machine whose speed varied by up to a factor of two between runs of one build. "Own" costs are
the samples of the saturated standard mix whose innermost frame, apart from shared utilities, is in sessions, transactions, tokens,
deferred replies or either end of the shard protocol. They exclude the kernel and the peer links. The builds ran in turn, on one core per
node, with 8,000 or 20,000 customers. The percentages of all CPU are steadier than the times.

## Single writes

Each row adds one change to the row above it.

| Change | Own µs per write | Own % of all CPU | Own kB per write |
| --- | --- | --- | --- |
| Before | 29.6; 25.7; 33.2 | 4.8; 4.7; 4.6 | 4.8; 4.8; 4.7 |
| `LoopFuture` instead of `CompletableFuture` | 31.1; 27.2; 25.9 | 4.5; 5.0; 4.9 | 4.4; 4.2; 4.3 |
| Flat batches of requests and responses | 26.4; 32.5; 34.7 | 4.2; 5.0; 5.1 | 5.1; 5.1; 5.3 |
| A coordinator with a reusable round of requests | 31.2; 28.3; 33.3 | 4.8; 5.1; 5.2 | 3.9; 4.0; 3.9 |

Batches moved the encoding of requests into the own costs. The peer links fell from 20.2, 15.6 and 21.7 µs to 13.2, 15.4 and 12.4 µs,
and by 1.1 kB.

Two later changes were measured on a base in which the other stages had become cheaper, and only twice. With parameters that stay packed
and small `RETURNING` results written in place, a write cost 20.8 and 22.5 µs and 2.2 kB. With a transaction that is its own pending
request and needs no hash table, it cost 15.2 and 16.5 µs (4.8 and 4.3% of all CPU, against 5.5 and 5.0%); two later builds measured 19.3 and 23.6 µs and 1.9 kB. Of that, 0.4 kB are the
immutable requests that a leader keeps while it waits for locks.

**The wrong guess** was that atomics, futures and allocation cost the time. The profile has no method above about 1 µs. Its samples are on the
first access to each of several dozen small objects, which suggests cache misses: a session runs again only after thousands of page reads. A reused
object is as cold as a new one, so reuse saved bytes and no time. For that reason the remaining allocations were not pooled.

## Experiments within one process

These switched between two variants at random for each batch of responses, which cancels the machine's noise. Handling a response
took 24 to 53 µs, most of it in `send`.

| Variant | Effect per response | Verdict |
| --- | --- | --- |
| Load the objects of all sessions of a batch before handling the first | 0.5 µs less | Rejected: it needs a method in a dozen classes |
| Send the replies together at the end of the batch | 1.5 µs less | Rejected: the shard client would have to signal the connections |
| Send them at the end of the loop's iteration | No gain, and a mean delay of 1 to 6 ms | Rejected |

That delay showed that every message from an IO handler, Raft's too, waited behind the loop's queued tasks. The loop now flushes
before them. Switched every 370 ms on all nodes, at 70 to 100% of saturation, this lowered the median commit latency at a gateway by 11% and the p99 by 19%.
Those are medians over 21 windows, of which 17 improved; throughput fell by 0.5%. The latency of pages was not separated. Separate builds
could not confirm it through the noise:

| | Thousand reads/s | Median write, ms | p99 write, ms |
| --- | --- | --- | --- |
| Before | 97; 149; 190 | 29.6; 22.3; 18.3 | 102; 60; 52 |
| Flush after IO | 117; 140; 132 | 23.4; 19.6; 21.4 | 104; 61; 58 |

## Bulk writes

A table of four columns without views took random keys under `per_key`, on two cores per node. The figures are thousands of rows per second
in three alternating runs of 5 s, after 5 s of warm-up.

| Statement | Decoded rows | Packed rows |
| --- | --- | --- |
| `COPY`, one connection | 258; 202; 243 | 535; 461; 440 |
| `COPY`, six connections | 255; 260; 302 | 468; 406; 402 |
| Prepared `INSERT` of 200 rows, six connections | 22; 20; 19 | 111; 99; 66 |
| Prepared `INSERT` of 5,000 rows, six connections | 28; 30; 30 | 389; 368; 285 |
| JDBC batches, six connections, after the `COPY` runs | 116; 122; 111 | 112; 107; 85 |
| JDBC batches on an empty cluster | 92; 100; 89 | 105; 95; 84 |

A multi-row `INSERT` used to send all its parameters with each key and batch, although only its source reads them. The plan for the
shards is now renumbered without them. JDBC batches gained nothing from packed rows, because each row is a transaction of its own. They ran
at 60, 85 and 57 before request batches, but changes to the log lie between those builds too.

The keys of a batch were then separate arrays, scattered among those of 63 other shards, and sorting and sending them took a sixth of
all CPU. In one buffer, one connection went from 308, 365 and 409 to 429, 531 and 538; six connections showed no clear gain. Sorting
four bytes of each key as integers first took a key from 157 to 47 ns in a microbenchmark.

Nestmarket's load, with its views and foreign keys, reached 82,000 orders/s on those six cores. This path took 2% of its CPU.

## Following a new leader

A client polled the replicas every 25 ms during an election. A replica now remembers the last 256 clients that asked it, and tells them when it
leads. A test that drops every poll passes only with this.

## Dating a lock wait

A wait was assumed to have begun one poll interval before the leader first reported it. A leader that drains its transactions holds new
requests for up to 500 ms, so two waits got almost equal start times, and the earlier one became the deadlock victim. A wait is now dated from its request.
