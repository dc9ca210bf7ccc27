package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.stream.Collectors;

/** A read with {@code read_consistency = 'latest'} includes every write acknowledged to anyone before it began. */
final class LatestReadChecker implements Checker {
    @Override
    public void checkHistory(History history, Violations violations) {
        Deque<Write> writes = history.listOperations(Write.class).stream()
                .sorted(Comparator.comparingLong(write -> write.call().endMicros()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        RequiredPositions required = new RequiredPositions(history);
        for (Read read : history.listOperations(Read.class)) {
            while (!writes.isEmpty()
                    && writes.getFirst().call().endMicros() < read.call().startMicros()) {
                required.addOperation(writes.removeFirst());
            }
            if (read.mode() == Read.Mode.LATEST) {
                required.checkRead(read, violations);
            }
        }
    }
}
