# An advisory lock had two holders after a partition

Found by an independent model tester of transactions. After a partition of 42 s, sessions on the returning node were granted locks
that another node's sessions then got too.

## Cause

The controller measured a lock's 30 s from its node's last heartbeat, and the node its 20 s from the grant. A request that overtook
the first heartbeat got a lock that had already expired. A node that paused between a grant and its arrival had the same gap.

## Fix

`SessionResources` keeps a silent node's lock for 30 s from the grant. `AdvisoryLocks` repeats a request whose grant took over 5 s.

## Cost

One more controller command after a slow grant. The expiry still relies on clocks.

## Test

`advisoryLockHasOneHolderAfterALongPartition` and `advisoryLockHasOneHolderIfItsGrantPrecedesALongPause` in
`LockOwnershipSimulationTest`.
