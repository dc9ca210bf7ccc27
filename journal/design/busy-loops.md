# A busy event loop keeps its leaderships

## Problem

`KeyedStatementMemoryIT` once lost a leader in CI. Its statements, repeated on three nodes that shared four busy cores, showed which one: the insertion of a million rows
under one shard key value failed with `40001` in two of the first two runs, and then in none of five.

Our first guess was a collector pause, as the nodes have 1g. The longest safepoint in those runs took 133 ms. The second was the balancer, which moves leaders
just after a start, but it had finished seconds before.

A flight recording showed the cause. The statement runs off the loop, but `LeaderLog.propose` encodes and indexes its rows in one task, of about 0.33 s of CPU time
in a process that has not compiled this code yet. The same loop sends the heartbeats of all groups of its lane. When it gets a third of a core, the task outlasts the
election timeout of 0.9 s, all those groups elect other leaders, and the new one does not know the transaction. So this was no fault of the test: on a
noisy machine, the largest transactions could fail on every retry.

| Option | Verdict |
| --- | --- |
| Give the test more cores, or a retry | Hides the fault |
| A longer election timeout | Slows every failover |
| Skip the key filter and the row cache for large entries | Shortens the task, which a slower machine stretches again. Not built |
| Propose in slices | Best for the latency of the lane's other shards, and still worth doing. It helps only this task, and the leader's rows would need a state between two entries |
| **Tell the peers that the loop is computing** | Covers every long task, with the grace that followers already give to a slow transfer |

## Design

The watchdog already samples each loop's task and CPU time every 100 ms. If a task has used CPU time since the last sample, and between 20 ms and 2 s in all, another loop sends
`BusyLoop` to the nodes that share a group with this one. For the next 0.5 s their followers do not count the silence, and their leaders do not count it against the quorum.

A crashed or paused process sends nothing, and a loop that waits for a disk uses no CPU time, so neither delays a failover. A loop that is stuck in a computation delays
it by 2 s of CPU time. A node with one event loop has no other to report it, and can still lose the transaction.

## Result

Three nodes of 1g with eight loops each, all on one core of a busy machine. The versions alternated.

| | Runs with elections during the insertion | Insertions that failed | Duration, s |
| --- | ---: | ---: | --- |
| Before | 4 of 4 | 3 of 4 | 15.5, 13.0, 14.2, 14.3 |
| After | 0 of 4 | 0 of 4 | 14.4, 15.5, 14.0, 16.4 |

`BlockedLoopSimulationTest.transactionOutlastsABlockedLeaderOnlyIfItsLoopIsReportedAsBusy` and `LoopWatchdogTest` test the two halves.

## Deleted rows

A read's budget counted only the rows that it saw. RocksDB now gives up after 512 deleted keys in a row, and deletions in the unwritten changes charge the work meter, so the read moves to another thread. Behind 1.8 million deleted
rows a read took 1 s, while `SELECT 1` on the node's only loop took at most 4 ms.

## Large entries

Proposing 900,000 rows took 180 to 290 ms in one task: 36% to encode them, 32% for the hash index of the unwritten changes, and 30% for the key filter and the row cache. A new leader also indexed all its unwritten changes in one task.

| Option | Verdict |
| --- | --- |
| Invalidate the key filter and the row cache | Saves only 30%, and the filter needs a new scan of the table |
| Build the index off the loop, as a segment of its own | Only the last segment may hold proposals, which a change of leader discards |
| Propose from another thread | The checks of references and of the catalog must hold at the moment of the proposal |
| **Encode the changes off the loop, and index them in slices** | Chosen |

The changes are encoded once their memory is reserved, so the proposal only copies them behind its header. `LeaderRows` then indexes 2,048 of them per task, while the shard's new requests wait in their order.
No answer depends on that wait: a read that arrives by another path first runs the remaining slices, as slowly as before.

One node with one event loop answered `SELECT 1` in a closed loop, while another session inserted 900,000 rows under one shard key value. The variants ran side by side on a 32-core virtual machine, three times with two insertions each.

| | Longest `SELECT 1`, ms | The insertion, s |
| --- | --- | --- |
| Before | 204 to 341 | 2.1 to 2.3 |
| Slices | 77 to 133 | 1.8 to 2.3 |
| **And encoding off the loop** | 12 to 30 | 1.9 to 2.3 |

We did not profile the rest. It includes that copy, and the doubling of the hash index. The gain for a new leader was not measured.
