package io.lockstep.cli.follow;

import com.google.common.base.Stopwatch;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The streamed transactions that the source's queries may not see yet. PostgreSQL streams a transaction once its commit is on disk, but
 * shows it only after its synchronous standbys have answered. Until then, the catalog lacks the DDL of that transaction.
 */
final class StreamedTransactions {
    private static final Duration NOTICE_DELAY = Duration.ofSeconds(2);
    private static final long MAX_POLL_INTERVAL_MILLIS = 100;

    private final Source source;
    private final List<Integer> transactionIds = new ArrayList<>();

    StreamedTransactions(Source source) {
        this.source = source;
    }

    void addTransaction(int transactionId) {
        transactionIds.add(transactionId);
    }

    /** Returns once every later query of the source sees all added transactions. */
    void waitUntilVisible() throws SQLException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        boolean hasPrintedNotice = false;
        while (!transactionIds.isEmpty()) {
            transactionIds.removeIf(source.fetchVisibleTransactions()::contains);
            if (transactionIds.isEmpty()) {
                return;
            }
            if (stopwatch.elapsed().compareTo(NOTICE_DELAY) > 0) {
                source.checkAsynchronous();
                if (!hasPrintedNotice) {
                    System.err.printf(
                            "waiting, because transaction %s is not visible in the source yet; check its synchronous standbys%n",
                            Integer.toUnsignedString(transactionIds.getFirst()));
                    hasPrintedNotice = true;
                }
            }
            Thread.sleep(Math.clamp(stopwatch.elapsed().toMillis() / 10, 1, MAX_POLL_INTERVAL_MILLIS));
        }
    }
}
