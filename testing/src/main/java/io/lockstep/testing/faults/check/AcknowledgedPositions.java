package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.Write;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.stream.Collectors;

/** Replays the acknowledgements of a history in the order of time. */
final class AcknowledgedPositions {
    private final Deque<Write> remainingWrites;
    private final RequiredPositions positions;

    AcknowledgedPositions(History history) {
        remainingWrites = history.listOperations(Write.class).stream()
                .sorted(Comparator.comparingLong(write -> write.call().endMicros()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        positions = new RequiredPositions(history);
    }

    /** Returns the positions of the writes acknowledged before {@code timeMicros}, which must not decrease. */
    RequiredPositions advanceTo(long timeMicros) {
        while (!remainingWrites.isEmpty() && remainingWrites.getFirst().call().endMicros() < timeMicros) {
            positions.addOperation(remainingWrites.removeFirst());
        }
        return positions;
    }
}
