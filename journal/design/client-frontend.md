# Bind, Execute and the wait of a token read

## Problem

Outside the view and the kernel, a page read cost 2.0 us at depth 16 and 5.6 us at depth 1, against floors of 0.4 and 1.0, and
allocated about 600 bytes. A token read waited twice, in queues that were polled every 10 and 2 ms, and reached the second through
a message to its own event loop.

## Method

The same build varied by 20% or more between runs, also on an idle virtual machine, which hid every change below in the process's CPU
time. So each figure is a stage's share of a profile, divided by that of the page scan in the same profile. One node had one core and
5,000 customers, and the builds alternated three times. "Mix" is the page mix at depth 16, and "history" an unpipelined order history.

## CPU

| Change | Stage and load | Before | After |
| --- | --- | --- | --- |
| `send` from the heap array, one read buffer per thread, reusable queue entries, cached names | Protocol, mix | 0.11, 0.12, 0.13 | 0.09, 0.08, 0.07 |
| The same | Protocol, history | 0.37, 0.44, 0.35 | 0.61, 0.26, 0.24 |
| Packed parameters, a reused portal, no transaction for page reads | Gateway, mix | 0.13, 0.14, 0.13 | 0.15, 0.14, 0.15 |
| No stages on completed futures; key prefixes straight from the parameters | Gateway, mix | 0.25, 0.26, 0.28 | 0.16, 0.19, 0.21 |
| The same | Gateway, history | 0.25, 0.28, 0.26 | 0.34, 0.18, 0.18 |

The last two rows are relative to a faster page scan, and their builds also differ in other modules. At the end the gateway took 0.5 to
0.7 us and the protocol 0.3 to 0.4 us at depth 16. An unpipelined history took 18 to 38 us, of which the kernel took over half.

**Removing allocation gained nothing by itself.** The packed encoder first evaluated every key value, limit and bound through general
expressions, and Bind and Sync ran their continuations as stages of a completed future, which is a megamorphic call. Those cost as much as
the objects had. What counts is the number of calls and of distinct objects, because a session is rarely in the CPU cache.

A read still allocates its `ReadRequest` and two keys, about 105 bytes. Waits, continuations, shared results and messages keep the
request, so a reused one could give a wrong page, to save about 1% of a product page's CPU time.

## Sending back to back

Half of a `send` on loopback wakes the client's thread. We held the responses of a slice and sent them together, and switched that every
170 ms within one process. The figures are the loop's CPU time per request in windows of 5 s, against sending after each turn.

| Variant | History | `pgbench` | Reads and writes |
| --- | --- | --- | --- |
| The sends come after the slice | 4 to 14% less | 2 to 8% less | 4 to 9% less |
| The slice's length includes them | 0 to 5% less | 0 to 1% less | 1% less to 2% more |

So the gain came from the longer slices, which [delay writes](overload.md). The commit "Send the responses of a slice back to back" has
the second variant, and the next one removes it.

## Token reads

A token names log positions, whose cut is not known yet. The read therefore queues at its replica for the next cut, the first that could
cover them, and tests the token again when the replica publishes it. That needs no listener for the controller's cuts, unless the
replica is ahead of them. After 100 ms, or once the replica lags by that much, the read takes the general path to the other replicas.

| Three nodes at 45,000 operations/s, ms | Two waits | One wait |
| --- | --- | --- |
| Median of token reads, minus that of writes | 0.90, 0.80, 0.73 | 0.73, 0.48, 0.45 |
| p99 of token reads | 28, 45, 39 | 37, 51, 32 |
| p99 of writes | 27, 38, 35 | 25, 39, 29 |

**We expected a lower p99, and got none.** It follows that of writes, so its cause is before the wait.

Polling had hidden a missing notification. A replica applies a backlog on another thread and published those cuts silently, so at
saturation the first version had a p99 of 106 to 172 ms against 61 and 82. The tables now notify their waiters themselves, and two
runs of a later build had 68 and 131 ms. The message to the read's own loop had also been its only yield while a filter left its pages empty.

## Forwarded and keyed reads

With two thirds of the pages forwarded, a read cost 19 us, in a flat profile: 30% kernel, 23% page scan, and about 5% for the shared results and the
timer of each read, which now use a precomputed hash and one timer per loop. That change was not timed by itself. A table row by key spends 60%
in the kernel and under 10% in the gateway, so it got no packed path.

## Reads of all shards

These are the largest gap to PostgreSQL. About 60% is RocksDB, which seeks in every sorted run on each of 64 shards. Its Bloom
filters now also hold each table's key prefix. The switch alternated every 5 s within one process that had six to eight runs.

| User CPU, ms per query | Without | With |
| --- | --- | --- |
| `max` of the primary key | 7.0, 7.2, 7.1; 5.9, 5.7, 5.1 | 5.6, 4.1, 5.2; 3.8, 4.4, 4.1 |
| Scan of a small table | 3.7, 3.0, 3.4 | 5.1, 2.9, 2.5 |
| Page of a whole table | 3.0, 3.1, 3.4 | 3.4, 3.1, 2.6 |
| 20 rows under one key, with as few as two runs | 0.060, 0.083, 0.065 | 0.074, 0.097, 0.067 |

Only the first row is beyond the noise. Because of the last, ranges under one key do not use the filters. The gap remains about a
hundredfold, since even one run needs 64 seeks.
