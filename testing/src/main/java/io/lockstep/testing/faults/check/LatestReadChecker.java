package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.Read;

/** A read with {@code read_consistency = 'latest'} includes every write acknowledged to anyone before it began. */
final class LatestReadChecker implements Checker {
    @Override
    public void checkHistory(History history, Violations violations) {
        AcknowledgedPositions acknowledged = new AcknowledgedPositions(history);
        for (Read read : history.listOperations(Read.class)) {
            if (read.mode() == Read.Mode.LATEST) {
                acknowledged.advanceTo(read.call().startMicros()).checkRead(read, violations);
            }
        }
    }
}
