package io.lockstep.protocol.activity;

import java.util.List;
import java.util.Map;

/** The counters of one statement text and one user. */
public record StatementTotals(
        String userName, String query, long callCount, long rowCount, long totalNanos, long maxNanos) {
    /** Adds {@code totals} to the entry of {@code sums} with the same user and text. */
    public static void addAll(Map<List<String>, StatementTotals> sums, List<StatementTotals> totals) {
        totals.forEach(entry -> sums.merge(List.of(entry.userName, entry.query), entry, StatementTotals::add));
    }

    private StatementTotals add(StatementTotals other) {
        return new StatementTotals(
                userName,
                query,
                callCount + other.callCount,
                rowCount + other.rowCount,
                totalNanos + other.totalNanos,
                Math.max(maxNanos, other.maxNanos));
    }
}
