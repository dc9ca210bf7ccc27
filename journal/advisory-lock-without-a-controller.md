# A commit with an advisory lock hangs without the controller

**Found by** an independent model tester of locks. It is open, and also affects feature version 1.

**Symptom.** After `pg_advisory_xact_lock`, the link from the session's node to the controller's leader was cut. `COMMIT` and `ROLLBACK` got no answer until it
healed, despite `statement_timeout` and the `08006` that the manual promises after 20 s.

**Cause, from reading.** `AdvisoryLocks.releaseAll` clears the locks, which disarms `LockWatchdog`, and then waits for the unlock without a timeout.

**Not tried.** Bounding that wait. The unlock would continue in the background, still ordered before the session's next request for a lock.

**Test.** `ControllerOutageSimulationTest.commitWithAnAdvisoryLockIsAnsweredWithoutTheController` is expected to fail.
