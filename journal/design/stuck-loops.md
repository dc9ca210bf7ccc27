# Stuck event loops

## Problem

Independent model testers of SQL and views found three inputs on which a task of an event loop never finished. In each case the node
stayed `up`, and the resend after the failover stopped the next leader too, until an operator restarted the nodes. The inputs are fixed,
but nothing noticed the stuck loop, so the next unmetered call would do the same.

## Fix

`LoopWatchdog` samples each loop's task count and thread CPU time ten times a second. After 30 s within one task, it stores the task's
`TaskOwner` and halts the process. Shard leaders, the controller's leader and projectors name their owner, and refuse a stored one.

| Option not built | Why |
| --- | --- |
| A wall-clock limit | A pause or a busy machine would end healthy nodes |
| Interrupt the task | Java cannot stop a thread, and the loop's state would be half changed |
| Store the dataflow's id | The automatic rebuild has a new id, and evaluates the same row |
| Retry the view with the backoff of [crash-loops.md](../bugs/views/crash-loops.md) | That guard only guesses the cause. Here it is known, and each retry would end two nodes |
| Never resend | Every failover would turn the writes in flight into unknown outcomes |

## Cost and limits

A task costs one more store, and a shard request one small record and a set lookup. Neither was measured.

A task without an owner, such as a gateway's, ends its node and stores nothing. Blocking and compute
threads are not watched.

## The resend blocked the next leader

A failover is much faster than the limit, so one request still ended a majority of its group, each node once. A bound on resends cannot help: with
three replicas it would have to be zero, and the client cannot tell a blocked leader from a dead one. Only the blocked node knows.

So while a task outlasts a check, the watchdog has another loop send its owner to the group's other replicas (`LongTaskExchange`). A leader ignores
that request until the reports have stopped for 1 s, and refuses it for good once one says that the task has used 15 s. The first report leaves after at most
0.2 s, and an election takes at least 0.9 s. All other requests are resent as before.

Running every resent request off the loop was rejected by reasoning: it would hold a compute thread for good, and nothing watches those.

A node with one event loop cannot report, because the loops own the sockets. Feature version 1 has no such message, and reports can be lost. In those cases,
and for a view, whose projector replicas evaluate a row at the same time, several nodes still end once. The expected failures are
`SingleLoopWatchdogTest` and `BlockedLoopSimulationTest.nextLeaderHoldsTheRequestUnderFeatureVersion1`. The view has none: no known row blocks a loop,
and a simulated task takes no time, so a test could only pause both projectors itself.

## Tests

`BlockedLoopSimulationTest`, `LoopWatchdogTest`, `StuckRequestTest`, `StuckCommandTest` and `StuckIndexTest`.

On three real nodes, a build without the fixes for regular expressions and many joins got a stuck keyed read, a stuck `CREATE MATERIALIZED VIEW`,
and a pattern stored in a row that a view evaluates. Each ended two nodes once. After their restart, 24 of 24 writes and another view worked,
and no node exited in the next 45 s. The third view failed with `54000` until it was dropped and created again. These runs were copies of the
original scenarios that also restart the nodes, which a local cluster does not do by itself.

With the reports, an `UPDATE` that called a function patched to loop forever ended one of three real nodes, failed with `54000`, and left its shard writable.
