# Scheduling clients, and refusing the excess

## Problem

A connection ran all its statements as soon as its bytes arrived. Replication and view maintenance share those event
loops, and a write needs about seven of their iterations, so at saturation a write took 50 ms. Under overload nothing
was refused: the excess waited in socket buffers, where the server could not see it.

## Turns

Client input now waits in one queue per loop (`DispatchQueue`). A turn is at most 256 protocol messages, and turns run in
time slices after the loop's other work. We changed the slice every 4 s within one saturated run, and took the median of
three windows for each. The machine was shared, so only the medians of latency stand out of the noise.

| Slice | Reads/s | Page p50, ms | Write p50, ms | Token read p50, ms |
| --- | ---: | ---: | ---: | ---: |
| Unlimited, as before | 97,000 | 5.3 | 47 | 89 |
| 1 ms | 131,000 | 5.0 | 32 | 39 |
| 250 µs | 113,000 | 5.2 | 19 | 21 |
| 100 µs, after up to three rounds of other tasks | 125,000 | 4.2 | 19 | 20 |

A fixed slice of 150 µs was wrong in the other direction: other tasks have slices of a millisecond or more, which would
leave clients a twentieth of a loop during a build. A slice now lasts as long as the work before it, from 150 µs to 1 ms.
That change was not measured by itself.

## What counts as overload

| Signal | Why not |
| --- | --- |
| The age of a statement | One client's own long pipeline or batch makes statements old. Backpressure is the right answer to that |
| The wait for a turn | A pause, or code that is not compiled yet, would fail the statements of a few hundred ordinary clients |
| **The wait for a turn, and the work that caused it** | Chosen: over 50 ms, behind more than 25,000 messages |

Only the third was built. Its first limit, 12,000 messages, refused a closed loop of 10,000 connections; those now fit on a
node with two event loops. The refusal goes to a transaction's first read or write. Refusing `BEGIN` would run the
statements pipelined behind it in autocommit, and refusing `SET lockstep.token` would let the next read be stale.

A client that limits its statements in flight, as a pool does, is never refused; its excess waits in the client. The first
overload test had 768 reads in flight, so it could not have shown a refusal. The result of a test with enough connections is in
[docs/guarantees.md](../../docs/guarantees.md).

## When refusals are the load

With 96,000 reads in flight and no hot key, a 3x step served almost nothing. A turn waits for one rotation of the queue. Once refusing one rotation takes over 50 ms,
every turn is late, and stays so until the clients' backlog has been refused too.

Two changes, which were measured only together: a request is refused at its first Bind, without an exception or a rollback, and overloaded turns get at most a seventh of the
time. The command is in [docs/guarantees.md](../../docs/guarantees.md#measured-recovery); the versions alternated.

| Three runs each | Before | After |
| --- | --- | --- |
| Reads per second on 48 connections | 106,000; 131,000; 150,000 | 133,000; 134,000; 182,000 |
| Reads served per second, from the step to the end of the backlog | 7,000; 8,000; 6,000 | 78,000; 93,000; 104,000 |
| Refusals | 4.3; 4.2; 4.0 million | 2.8; 2.9; 2.6 million |
| Timeouts in the client | None | 391,000; 292; none |
| Seconds from the end of the step to the end of the backlog | 10; 8; 7 | 12; 10; 9 |

The first row shows only the noise, since neither change affects it. **Goodput rose twelvefold, and recovery became 2 s slower.** The nodes refuse only about 170,000 requests per second, so the
rest of the excess still queues in the client. Meeting both targets needs cheaper refusals.

## Writes took the loop

We expected a profile to show costly refusals. It showed that client turns had 22% of the loop, and refusals a seventh of that. Writes arrive as single requests, which have a queue of their own and were never late.
So all of the tripled writes were admitted, and their work in the shards and views left little for reads. A refusal costs under a microsecond.

`OverloadPolicy` now gives refusals up to a quarter of the loop's whole time. While pipelines are refused and get under 55% of the loop, it also lowers a limit on single requests, but never below 2,000 per second and loop, so
that a small application is not refused for another's flood. Giving pipelines longer slices instead would hold the writes back in their clients, where the backlog outlasts the step by more than 5 s.

`testing/measure-overload.sh` ran three nodes on six cores, and the client on ten others. The versions alternated, beside another test on the machine's other half. Rates are in thousands per second.

| | Before | After |
| --- | --- | --- |
| Saturated reads | 268; 283; 348 | 288; 310; 263 |
| Reads served during the step | 145; 123; 153 | 326; **115**; 344 |
| Writes served during the step | 34; 33; 39 | 9; 22; 10 |
| Order history p99 in the step's worst second, s | 8.0; 4.2; 7.0 | 0.55; 2.2; 0.58 |
| Seconds from the step's end until the backlog has ended | 11; 8; over 14 | 1; **7**; 1 |

Reads exceed the saturated rate because writes fall to about half of theirs. The second run had a p99 of 70 to 440 ms at half load before the step, and so did the unrelated cluster beside it, so its
capacity was probably lower than measured. We did not find out why. In the first second of a step the limit is still falling.

## Equal shares of refusals

Writes at 41 to 50% missed the target of 80%, while reads exceeded their saturated rate. So a7232cf4 kept the limit on single requests above the share that the pipelines were served, and the next commit removed that again.
It ran beside b00a97ff on the two halves of a 32-core virtual machine, which changed sides after each run. Goodput counts the requests that were scheduled in the step, as a share of the saturated rate.

| | b00a97ff | Equal shares |
| --- | --- | --- |
| Saturated reads, thousands per second | 239; 328; 360 | 241; 340; 359 |
| Goodput of reads, % | 69; 62; 68 | 52; 67; 55 |
| Goodput of writes, % | 126; 94; 68 | 128; 123; 95 |
| Order history p99 in the worst second, s | 2.3; 1.2; 0.5 | 2.2; 1.8; 0.5 |
| Write p99 in the worst second, s | 3.3; 3.6; 3.1 | 3.8; 4.4; 3.1 |
| Seconds from the step's end until the write p99 is under 50 ms | 4; 5; 4 | 6; 6; 4 |

**The premise no longer held.** The baseline now favours writes, and the change only moved more of the goodput from reads to writes, and slowed the recovery. Two of its reads also failed with `72000`.
We did not find which change since the earlier runs shifted the balance.

Two things stand in the way of 80% for both, by our reading of the policy and of these windows:

- Refusals may take a quarter of a loop. While they do, 75% is the most that reads and writes can have together, so refusals must become cheaper.
- Each of the 3,000 write connections carries one request, so much of the excess waits in the client, for 3 s. The node refuses single requests only while pipelines are late, and works that backlog off after the step.
