# Every client interface against PostgreSQL, and the price of admission

[docs/interfaces.md](../../docs/interfaces.md) has the current figures, and [query-pushdown.md](query-pushdown.md) the changes
since this measurement of 0.1.0.

## Method

`bench/time-interfaces.sh`, 10,000 customers from `lockstep bench load`, on an 8-core AMD EPYC virtual machine with the
servers on six cores and the client on two. Lockstep ran as three nodes with G1, all clients on one of them; PostgreSQL 15
ran unreplicated. The table gives the range of three alternating runs of 2 s each, after one warm-up pass for Lockstep.
That is short: its slowest run was usually the first, and its CPU includes the JIT compiler. Reads use 8 connections in a
closed loop, so their rates show latency, not capacity. CPU counts all nodes.

| Interface | Lockstep, 1,000/s | PostgreSQL, 1,000/s | Lockstep, CPU us | PostgreSQL, CPU us |
| --- | --- | --- | --- | --- |
| 20-row page, prepared | 45-55 | 8.9-19 | 37-44 | 235-366 |
| Unnamed statement | 47-50 | 4.7-8.0 | 41-44 | 652-885 |
| Simple protocol with literals | 47-52 | 5.1-7.8 | 38-45 | 612-797 |
| With an extra filter | 12-15 | 15-21 | 141-195 | 227-271 |
| With a computed column | 21-27 | 23-33 | 72-86 | 128-161 |
| In `BEGIN READ ONLY` | 22-24 | 10-13 | 80-85 | 279-396 |
| With `latest` | 4.5-8.1 | 17-23 | 266-400 | 193-257 |
| At offset 2,000 | 4.1-4.6 | 1.4-1.9 | 443-474 | 2,758-3,712 |
| Sum over one key of a view | 7.8-25 | 2.4-2.9 | 82-193 | 1,843-2,163 |
| Table row by key | 5.9-21 | 51-58 | 126-322 | 49-57 |
| 20 table rows by key | 6.4-12 | 40-41 | 210-363 | 83-85 |
| Join under one key | 5.3-10 | 39-43 | 260-457 | 82-88 |
| Three keys with `IN` | 3.7-7.3 | 47-48 | 476-886 | 68-69 |
| `SELECT 1` | 63-97 | 57-63 | 20-25 | 40-41 |
| `set_config` | 51-82 | 56-61 | 23-31 | 43 |
| `SET` with a new literal | 31-69 | 56-60 | 29-46 | 41-46 |
| Connect with SCRAM | 0.15-0.17 | 0.14-0.22 | 2,137-2,900 | 9,333-10,514 |
| Insert, 1 connection | 0.23-0.39 | 1.3-2.1 | 3,681-6,239 | 188-249 |
| The same, always one key | 0.39-0.69 | 1.9-2.1 | 2,464-4,581 | 166-198 |
| Insert, 32 connections | 3.3-5.3 | 18-25 | 326-737 | 132-180 |
| The same, one key each | 6.4-9.7 | 17-23 | 222-445 | 151-189 |
| Interactive transaction, 32 connections | 2.5-5.3 | 11-14 | 482-1,171 | 281-339 |
| Pipelined batch of 100 inserts, 4 connections | 0.54-1.1 | 1.7-2.0 | 2,484-4,406 | 1,319-1,644 |
| Table scan, rows | 1,988-2,430 | 6,692-7,531 | 0.9-1.7 | 0.2-0.3 |
| `COPY` of a view out, rows | 420-479 | 352-441 | 2.3-2.9 | 2.2-2.8 |
| `COPY` of a table out, rows | 819-904 | 863-941 | 1.8-2.3 | 1.0-1.3 |
| `COPY` in, rows | 214-318 | 293-373 | 11-14 | 2.6-3.4 |

## Why some are slower

- **Keyed table reads** go to the leader, which confirms its leadership with a majority because safety may not depend on
  a lease. In a profile, waking event loops and socket calls were over half of the CPU. Read hot pages from views.
- **`IN` lists and `latest`** also ask several shards, or all, and wait for a cut.
- **Writes** are fsynced on two of three replicas and applied on all. With few connections nothing batches, so each also
  pays for its own cut.
- **Scans** copy each row from its shard to the gateway, and aggregate on one event loop.
- **A filter or computed column** leaves the fast path: rows are decoded, evaluated and encoded again.

## Admission

One connection that inserts under random keys commits 226-393 times a second; under one key, which needs no admission,
388-690 times. Within each run, that is 1.0 to 2.1 ms per write.

The pooled application is 32 pgbench connections that each read pages and insert under random keys (three alternating runs
of 3 s). Clearing the session just before each write removes admission alone; clearing it just after also removes the wait
of the next read.

| Reads per write | Variant | 1,000 operations/s | Mean write, ms | Mean read, ms |
| --- | --- | --- | --- | --- |
| 13 | As shipped | 39-42 | 2.3-2.5 | 0.63-0.68 |
| 13 | No admission | 35-46 | 1.6-2.8 | 0.60-0.74 |
| 13 | No token | 47-55 | 2.4-3.1 | 0.41-0.49 |
| 1 | As shipped | 10.7-10.9 | 3.6-3.7 | 2.2 |
| 1 | No admission | 12.6-14.6 | 1.7-2.1 | 2.6-2.9 |
| 1 | No token | 21-24 | 2.5-2.7 | 0.17-0.23 |

At 13 reads per write, admission is within the noise, since the read in between has already waited for the cut. At one
read per write it costs 14 to 25% of the throughput. [admission.md](admission.md) compares it with logged dependencies.

## Changes

| Change | Gain by itself |
| --- | --- |
| Pipelined reads of remote partitions start together, at the cut of the first (`ReadAhead`) | 3 partitions x 1 replica, depth 16, two alternating runs: 6,500-7,100 to 13,500-14,000 reads/s on one connection; 41,000-59,000 to 63,000-81,000 on 16 |
| Remember a statement's last result format, time 1 read in 256 instead of 32, share the token message | Together, 1.5 to 1.05 us per read in `gateway` and `pgwire` without the socket (one profile each, 100,000 reads/s, on a busy machine) |
| A join under one key is one shard request, not a scan at a cut | It cost 1.45 times the CPU of a 20-row table read on a busy machine, and 1.1 to 1.3 times above. It also no longer needs the controller. |
| The executor reads local view pages by a call, not a message | Made after the table above; not measured |

Letting each pipelined read choose its own cut was rejected without building it: partitions are a few cuts apart, so a
later result would often be older than an earlier one and have to be read again.

10,000 idle connections, each with a prepared page read, added 36 MB of heap to a node, and all of them still answered.
