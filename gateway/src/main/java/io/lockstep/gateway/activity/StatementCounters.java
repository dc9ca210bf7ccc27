package io.lockstep.gateway.activity;

/** The counters of one statement text and one user on one event loop. */
public final class StatementCounters {
    /** Two clock reads would show in the cost of a page read, so only every so many calls are timed. */
    private static final int SAMPLING_INTERVAL = 61;

    final String userName;
    final String query;
    long callCount;
    long rowCount;
    long totalNanos;
    long maxNanos;
    boolean isEvicted;
    private int untimedCallCount;

    StatementCounters(String userName, String query) {
        this.userName = userName;
        this.query = query;
    }

    /** Returns whether these counters are still those that {@link StatementStatistics} reports for {@code user}. */
    public boolean isCurrentFor(String user) {
        return !isEvicted && userName.equals(user);
    }

    public void addRows(long count) {
        rowCount += count;
    }

    /** Counts a call, and returns for how many calls its time on the loop stands; 0 if it is not to be timed. */
    int countCall() {
        if (++callCount <= SAMPLING_INTERVAL) {
            return 1;
        }
        if (++untimedCallCount < SAMPLING_INTERVAL) {
            return 0;
        }
        untimedCallCount = 0;
        return SAMPLING_INTERVAL;
    }
}
