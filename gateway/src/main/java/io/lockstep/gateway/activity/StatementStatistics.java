package io.lockstep.gateway.activity;

import io.lockstep.protocol.activity.StatementTotals;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The counters of the statements that the sessions of one event loop run most often. */
public final class StatementStatistics {
    private static final int MAX_STATEMENT_COUNT = 1000;

    private final Map<List<String>, StatementCounters> countersByKey = new LinkedHashMap<>();

    /** Returns the counters of {@code query}, which is the result of {@link QueryText#truncate}. */
    public StatementCounters getCounters(String userName, String query) {
        List<String> key = List.of(userName, query);
        if (countersByKey.size() >= MAX_STATEMENT_COUNT && !countersByKey.containsKey(key)) {
            evict(MAX_STATEMENT_COUNT / 2);
        }
        return countersByKey.computeIfAbsent(key, _ -> new StatementCounters(userName, query));
    }

    public List<StatementTotals> listTotals() {
        return countersByKey.values().stream()
                .filter(counters -> counters.callCount > 0)
                .map(counters -> new StatementTotals(
                        counters.userName,
                        QueryText.hidePassword(counters.query),
                        counters.callCount,
                        counters.rowCount,
                        counters.totalNanos,
                        counters.maxNanos))
                .toList();
    }

    public void reset() {
        evict(countersByKey.size());
    }

    /** Evicts the {@code count} statements that have taken the least time. */
    private void evict(int count) {
        countersByKey.values().stream()
                .sorted(Comparator.comparingLong(counters -> counters.totalNanos))
                .limit(count)
                .forEach(counters -> counters.isEvicted = true);
        countersByKey.values().removeIf(counters -> counters.isEvicted);
    }
}
