# Atomic commit across shards

## Problem

A checkout with stock, a refund and a repricing each write several shard key values. The default refused them, and `per_key` committed each value
separately: it kept 5,000 changed prices after a `ROLLBACK`, and half a refund after a crash.

Three things constrain the design. A cut must hold a transaction whole or not at all. One dead shard must not stop the views of the others
([admission](admission.md) shows how easily it does). A transaction on one shard must stay one entry.

## Options

Only the last was built. The others were rejected by a model or by argument, as noted.

| Option | Why not |
| --- | --- |
| A cut covers all entries of a transaction or none | Shards order overlapping transactions differently, so they chain. In a model of 64 shards, no cut existed at 20,000 transactions/s. |
| Commit in the controller | Every lock, that of a hot row included, spans a cut. |
| Every shard prepares in parallel, and that is the commit | One round of latency, but the hot row is again locked across a cut, and each dead shard leaves the transaction undecided on all others. |
| A home shard with dependency vectors, and decision streams to the projectors | This was the plan, and a model of its ordering rules passed 200,000 schedules. It fails the dead shard twice, see below. |
| **A home shard, admission instead of vectors, and decisions in the cut** | Chosen. It costs one cut of latency per commit. |

### Why not vectors and decision streams

With vectors, the commit entry does not wait. The home reports the prepares' positions with its own, and the controller raises the cut to them. If the
participant dies after answering, the cut now holds entries that no projector may have received, and every view stops. Holding the home back instead stops every
view too, because its later entries are acknowledged. No ordering avoids both: once the home has unlocked, later transactions depend on the participant's rows.
The only way out is that the participant's position is in a cut first, which is admission.

With decision streams, a reader of shard P decides each open prepare from the home's log. A projector opens a new reader whenever a stage lags or restarts, and
a scan is always a new reader. Neither can learn whether a dead home had committed before the cut's position, so one open prepare would stop them.
Every shard would also stream to every projector partition, which costs even a workload without such transactions.

### What admission simplifies

We first kept admission only for the commit entry. Applying it to the resolve entry too turned out to remove most of the planned protocol. The cut that covers
the commit must name the prepares anyway, so it *is* the message that tells participants to resolve. A home sends nothing to anybody. A reader applies a prepare at exactly one
point, the first cut that lists it, instead of at the resolve entry or the end of a cut, whichever comes first. A reader that starts late fetches just the listed entry.

The objection to decisions in the controller was size. Only prepares between their commit and their resolve are listed, and the chain stores differences: about two bytes for each
prepare. At 75,000 two-shard transactions/s that is 150 kB/s beside today's 27, so the chain's 64 MiB would last 6 minutes instead of 40 (computed, not measured).

### Smaller choices

- **The resolve entry repeats the changes.** A participant logs its rows twice. In exchange the store, the undo images of scans, the row cache and the key filters treat it as any transaction.
- **Several values on one shard stay separate transactions until the commit**, which joins their write sets (`CommitScope`). One transaction with a growing set of keys would have
  needed new rules for locks, savepoints and statements in parts.
- **The home draws the id.** With an id chosen by the gateway, a delayed duplicate of the registration could revive a transaction that a participant had been told was aborted.
- **A read runs before it asks the home.** Asking first and reading afterwards can show a later transaction on another table of the same key without the earlier one.

## The gateway

Once any set of values could commit together, the reasons to commit early were gone, and so were the rules that chose what had to commit first: the tracking of moved data, the parts of
a script, and the replay of the remaining values after DDL. `per_key` remains only for a large statement that is its whole transaction.

- **Large transactions group their values.** One shard transaction for each value costs about 640 bytes on the gateway and a lease on the leader. Beyond 256 values, those of one shard
  and one request share a transaction.
- **A transaction that is sent whole may run twice.** The client has seen nothing, so three or more values are locked concurrently, with a short timeout, and only after a timeout in order.
- **A child finds its uncommitted parent by asking the parent's transaction.** Both commit together, so no cut needs to cover the parent first.
- **A cost:** small `per_key` writes of several values held no lock while they waited, and now can deadlock as in PostgreSQL.

## Measurements

Three nodes on six cores of an otherwise idle 32-core machine.

**Transactions of one value.** The saturated benchmark (10,000 customers, 768 write connections, 25 s of warm-up, 15 s measured), alternating between commit 7ebb22b4 and that commit
with only this work:

| | Reads/s, in the order of the runs | Median |
| --- | --- | --- |
| Before | 328,582; 290,423; 364,110 | 328,582 |
| After | 377,558; 284,730; 341,235 | 341,235 |

No loss shows, but the runs vary by 12%, so they cannot rule out one of 3%.

**Transactions of several values.** One run of `bench/time-transactions.sh`, with 3 s for each cell. Lockstep and an unreplicated PostgreSQL ran at the same time on separate cores but one disk,
and Lockstep was cold in the first rows: its single value took 16 ms there and 4.5 ms later. So only the rows with a hot row, which ran last, are worth comparing.

| Values, the last one hot | Lockstep: one client, median | 256 clients | PostgreSQL: one client, median | 256 clients |
| --- | --- | --- | --- | --- |
| 1 | 4.5 ms | 7,670/s | 0.8 ms | 310/s |
| 2 | 15.0 ms | 3,389/s | 0.8 ms | 316/s |
| 10 | 8.8 ms | 1,640/s | 1.3 ms | 327/s |

Without a hot row, 1, 2 and 10 values gave 1,309, 798 and 780/s, against PostgreSQL's 5,090, 6,213 and 2,335/s. The target was twice the latency and half the throughput of one value. Two values
miss both in the table. The wait for a cut is the likely cause; a direct acknowledgement of the prepares by the controller would shorten it.

**Latency, measured again** at commit 0b1b4411, with each system alone on six cores and Lockstep warmed up for 30 s. These are one client's medians, as the median of three runs
with `DURATION=1 ACCOUNTS=200000`. PostgreSQL 15 has no replica.

| Values | `read_consistency = 'latest'` | `'session'` | PostgreSQL |
| --- | --- | --- | --- |
| 1 | 1.7 ms | 1.6 ms | 0.4 ms |
| 2 | 3.8 ms | 3.0 ms | 0.4 ms |
| 10 | 7.4 ms | 5.3 ms | 0.7 ms |
| 1, always the same | 1.4 ms | 0.9 ms | 0.4 ms |
| 2, the last one always the same | 3.0 ms | 2.7 ms | 0.4 ms |
| 10, the last one always the same | 7.7 ms | 5.3 ms | 0.7 ms |

Two values take 1.9 to 3 times as long as one, so the target is mostly missed. These runs gave no throughput, probably
because opening 256 connections with passwords used up the second.

**Latency and throughput** of commit 6d2cffe2 under `latest`, alternating with PostgreSQL 15 without a replica, three runs each. `bench/time-transactions.sh` ran with `ACCOUNTS=200000`, 4 s for each cell
(PostgreSQL: 2 s) and 22 s of warm-up. Its three suites ran side by side, each with a server on six cores, and all on one disk. The host was contended, most of all in the first run. Each cell has the runs in their order.

| Transaction | One client, median ms | 256 clients, per second | 256 clients, p99 ms | PostgreSQL: one client | PostgreSQL: 256 clients |
| --- | --- | --- | --- | --- | --- |
| 1 value | 11.0; 3.1; 2.0 | 16,356; 19,747; 21,319 | 37; 23; 21 | 0.7; 0.9; 0.5 | 8,897; 6,385; 12,060 |
| 2 values | 6.1; 7.4; 4.5 | 7,729; 9,697; 11,303 | 59; 47; 47 | 1.2; 0.6; 0.6 | 9,606; 7,953; 9,624 |
| 10 values | 14.7; 9.3; 7.8 | 2,604; 3,793; 4,002 | 555; 233; 198 | 1.0; 0.9; 0.9 | 4,553; 2,854; 3,843 |
| The hot row alone | 10.8; 3.0; 2.0 | 14,194; 18,312; 19,304 | 39; 22; 21 | 0.7; 0.8; 0.5 | 274; 360; 650 |
| 2, the last one hot | 6.2; 7.0; 4.6 | 7,475; 8,897; 11,450 | 59; 43; 39 | 1.1; 0.6; 0.6 | 564; 542; 683 |
| 10, the last one hot | 13.2; 8.8; 7.4 | 2,657; 3,706; 3,916 | 492; 252; 194 | 1.0; 0.9; 0.8 | 592; 528; 700 |
| Insert without a constraint | 5.6; 2.9; 2.0 | 12,970; 18,716; 22,473 | 46; 25; 20 | 0.6; 0.8; 0.5 | 3,931; 7,747; 14,419 |
| Insert that references one of 10,000 parents | 2.9; 3.0; 2.2 | 16,274; 18,898; 23,122 | 29; 23; 20 | 1.1; 0.6; 0.6 | 9,358; 10,237; 11,608 |
| Insert with a global `UNIQUE` | 10.2; 5.8; 4.7 | 4,712; 6,512; 7,247 | 94; 64; 51 | 0.6; 0.6; 0.5 | 12,645; 12,666; 14,099 |

Two values reach 47 to 53% of the throughput of one, and with a hot row 49 to 59%. In the two quieter runs they take 2.2 to 2.4 times as long, so the latency target is missed. Under `latest` one value needs an fsync and a cut, and two need
both twice, after the round trip for the id. So this protocol cannot get below twice. A foreign key has no measurable cost, and a global `UNIQUE` leaves a third of the throughput.

**On an idle host**, at commit 993cb26c, with 64 shards and the same script and accounts. Two clusters, one for each read consistency, ran side by side on six cores each and one disk, with 25 s of warm-up and 3 s for each cell.
They alternated with PostgreSQL, which ran alone with 2 s for each. The host took CPU time away in the first run. Each cell has one client's median in ms, and then thousands of transactions per second from 256 clients.

| Transaction | `latest` | `session` | PostgreSQL |
| --- | --- | --- | --- |
| 1 value | 2.27; 1.52; 1.42 and 24.4; 34.0; 31.8 | 1.95; 1.34; 1.16 and 33.5; 39.0; 39.0 | 0.47; 0.43; 0.41 and 19.5; 22.1; 24.2 |
| 2 values | 4.44; 3.44; 3.31 and 12.8; 17.1; 16.0 | 3.92; 2.90; 2.83 and 13.8; 18.6; 19.3 | 0.48; 0.45; 0.42 and 16.4; 19.1; 20.3 |
| 10 values | 8.20; 7.20; 7.18 and 6.5; 7.8; 8.2 | 5.74; 4.89; 4.74 and 6.8; 8.3; 8.1 | 0.75; 0.61; 0.52 and 6.1; 7.5; 9.4 |
| The hot row alone | 1.69; 1.40; 1.34 and 22.7; 25.8; 32.9 | 1.17; 0.94; 0.87 and 35.8; 47.4; 38.4 | 0.47; 0.39; 0.32 and 1.3; 1.6; 1.9 |
| 2, the last one hot | 3.94; 3.40; 3.50 and 9.4; 15.9; 16.7 | 3.48; 2.68; 2.68 and 10.9; 18.6; 17.4 | 0.52; 0.37; 0.35 and 1.1; 1.6; 1.9 |
| 10, the last one hot | 7.79; 7.90; 7.46 and 4.1; 7.4; 7.3 | 5.82; 5.71; 5.77 and 4.7; 7.2; 8.1 | 0.76; 0.52; 0.51 and 1.0; 1.7; 1.5 |

Under `latest` two values take 2.0 to 2.3 times as long as one and reach 50 to 53% of its throughput. Under `session` they take 2.0 to 2.4 times as long and reach 41 to 49%. In the two quiet runs of `latest`, two values
exceed twice one value by 0.4 and 0.5 ms. The round trip for the id is the only further step before the acknowledgement, so ids that a home hands out in advance could at best reach twice; we did not build that, since each would need a lease.
Getting below needs a commit entry that does not wait for a cut, which [fails the dead shard](#why-not-vectors-and-decision-streams). For throughput, two values are three log entries and three requests against one of each.

**The timeout of concurrent locking.** The worst gap was the tail of ten values. A transaction took 50 ms under load, so most conflicts exceeded the fixed 20 ms, and ran again one value at a time. The timeout now follows the session's
recent waits for a cut, which include no lock wait (`ConcurrentLockTimeout`). Following the whole commit's duration would let deadlocks raise it. These alternating runs had three nodes and the client on four cores of a busy machine:

| | Before: per second | After | Before: p99 ms | After |
| --- | --- | --- | --- | --- |
| 10 of 200,000 rows, 256 clients, 12 s | 3,574; 3,062; 1,890 | 3,769; 3,145; 3,486 | 205; 262; 764 | 128; 210; 138 |
| 4 of 40 rows, 32 clients, 6 s | 300; 303; 285 | 285; 283; 272 | 416; 485; 407 | 458; 484; 394 |

The second row is the cost: where deadlocks are frequent, each lasts longer, and the throughput falls by 5%.

## The memory of prepared changes

A leader admits a prepare against its own memory, but a node follows the shards of many leaders, and cannot refuse their entries. Making leaders ask their followers would add a message, and a slow follower would fail
commits. Instead a payload counts as the backlog of the state writer, which already slows the log when it is full, and a follower drops it once the store has it. A new leader reads it from the store, on its loop, to resolve it.

A scan copied the listed prepares into its pinned state, and failed with `72000` beyond the budget for those. Above an eighth of that budget it now waits for the resolve entries, and undoes every other entry after the cut. That needs the shard's
leader, so small prepares keep the copy.

## What the checker found

A reference check took a short cut when the parent happened to be on the child's own shard: it read the row without a lock or a request, and so missed a parent that a committed
prepare had inserted. 39 of the first 40 seeds failed. The same path could have accepted a parent that a prepare from before the foreign key deletes.

A rollback to a savepoint travels with its shard transaction's next request. A value that another one's request committed never sent one, so its undone writes committed. The transfers have no
savepoints and missed that; `TransactionWorkload` found it in 3 of 30 seeds.

One of 10,500 fresh seeds halted a node. A leader had appended a prepare entry and was cut off. Its successor committed the entry, and the cut that listed it reached the old leader before the new term did. That leader
read the entry from its applied state, which lacked it. A cut speaks of the committed log, so a leader now acts on it only for entries that it has applied.

On three real processes, 15,350 transfers over three accounts ran while one node was killed. All 622 sums of the table and 622 of a view were zero, and no lock remained.
