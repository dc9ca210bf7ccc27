package io.lockstep.jdbc.balancing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Selects the few replicas of a partition among which one client chooses. See journal/design/replica-choice.md. */
public final class ReplicaCandidates {
    /** Bounds a client's sockets in a large cluster. */
    private static final int MAX_COUNT = 3;

    private ReplicaCandidates() {}

    /**
     * Returns the candidates in order of preference. Consecutive clients prefer consecutive {@code replicas}. If one of
     * those is not available, only its own clients move, and they spread over all the others.
     */
    public static <T> List<T> selectCandidates(List<T> replicas, int clientIndex, Predicate<T> isAvailable) {
        if (replicas.isEmpty()) {
            return List.of();
        }
        List<T> ordered = new ArrayList<>(replicas);
        Collections.rotate(ordered, -clientIndex);
        Collections.rotate(ordered.subList(1, ordered.size()), -(clientIndex / ordered.size()));
        return ordered.stream().filter(isAvailable).distinct().limit(MAX_COUNT).toList();
    }
}
