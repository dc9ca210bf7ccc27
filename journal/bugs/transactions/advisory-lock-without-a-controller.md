# A commit with an advisory lock hung without the controller

**Found by** an independent model tester of locks. It also affects feature version 1.

**Symptom.** After `pg_advisory_xact_lock`, the link from the session's node to the controller's leader was cut. `COMMIT` and `ROLLBACK` got no answer until it
healed, despite `statement_timeout` and the `08006` that the manual promises after 20 s.
A wait for such a lock ignored both timeouts for 15 s.

**Cause.** `AdvisoryLocks.releaseAll` cleared the locks, which disarmed `LockWatchdog`, and then waited for an unlock that is retried forever.
So did `pg_advisory_unlock`, `DISCARD ALL`, the rollback after an error, and the session's next acquisition. No cancellation reached a request for a lock.

**Fix.** Only the statement's wait is bounded. The unlock continues, and the session sends no request for a lock before it is confirmed, so it cannot release
a later acquisition. The wait never fails, because the transaction may have committed. A cancelled request for a lock takes the existing path of an unknown
outcome: it is repeated until the controller has recorded it, and then unlocked. `lock_timeout` cancels a request only 1 s late, because a timeout below one
round trip would otherwise fail on a free lock.

The session's other calls of the controller were read for the same mistake. Each ends after 15 s without it. Only DDL and its rollback outlast a cancellation, since they must learn their outcome.

**Cost.** After an outage of over 5 s, `pg_try_advisory_lock` can briefly find a lock taken whose release has returned.

**Test.** In `ControllerOutageSimulationTest`, `releaseOfAnAdvisoryLockIsAnsweredWithoutTheController` and the five tests after it. All failed before the fix,
except `advisoryLockThatIsGrantedAfterItsTimeoutIsReleased`, which guards the new path.
