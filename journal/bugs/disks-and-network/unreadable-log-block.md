# A read error in the log stops a node

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** With one unreadable block in a log segment, every start fails with "cannot open the write-ahead log".

**Failed attempt.** Replay treated a block that failed twice as corruption, so that the peers would refill the log. An independent model tester
of the operator's tools showed that one start with a temporary error then cut an intact log for good: 61 of 500 acknowledged rows remained
after the forced recovery. That is worse than a node that does not start, so the change was undone.

**Still open.** A start cannot tell a lasting error from a temporary one. It fails and changes nothing; for a lasting error the operator
starts the node with an empty directory. The message now names the segment and that remedy.

Setting the segment aside would keep its bytes, but a forced recovery would then have to merge it with what the peers had refilled. That was not built.

**Test.** `WriteAheadLogTest.temporaryReadErrorLeavesTheLogIntact`. `DegradedNodeSimulationTest.nodeStartsWithAnUnreadableBlockInItsLog` is expected to fail.
