# A migration beside a node's stop failed other sessions' writes

An independent model tester of operations stopped a gateway, with `SIGKILL` or `SIGTERM`, and ran two `ALTER TABLE` statements in one script.
It held its table for over 6 s, so writes of other sessions reached the default `wait_timeout` of 5 s and got `55P03`.

## Cause

The first statement waited 3 s for the node to go down. The second waited 3.3 s more, because the node could have renewed its
[lease](../../design/serving-lease.md) until then.

## Fix

- A node that shuts down releases its lease once it has no sessions, or just before its shutdown timeout. It then neither serves nor
  grants, and says so in its status. The leader marks it as stopped, and schema changes wait neither for it nor for its lease.
- While a schema change or its build waits, the leader suspends the lease of each node that has been silent for 0.6 s. A suspended node cannot renew,
  just as one that is down, so the proof holds with the cut of the suspension as m. The two waits now overlap, and end after about 4 s.
  The node's next status lifts the suspension.

Suspending at all times was rejected: each short pause would make two metadata versions, which every node processes.

## Cost

- If the controller loses its majority while a node is suspended, that node refuses statements until the controller returns.
- A shutdown whose last session closes late takes up to 0.3 s longer, within the same timeout.
- After a crash of the controller's leader the election comes first, so the total can still exceed 5 s.

## Test

In `ServingLeaseSimulationTest`, `migrationWaitsOnceForACrashedNode` and `migrationDoesNotWaitForANodeThatHasShutDown` took 6.5 s before the fix.
The first version suspended nothing during a build, so replacing a view beside a paused node still took 6.4 s (`buildWaitsOnceForACrashedNode`).
