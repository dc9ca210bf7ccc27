package io.lockstep.cli.follow;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Prints the time from each commit in the source, by the source's clock, to its commit in the cluster. */
final class LagReport {
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final Histogram lagMicros = new Histogram(3);
    private final Stopwatch sinceReport = Stopwatch.createStarted();
    private int batchCount;

    void recordBatch(List<Instant> sourceCommitTimes) {
        Instant now = Instant.now();
        sourceCommitTimes.forEach(time -> lagMicros.recordValue(Math.max(0, ChronoUnit.MICROS.between(time, now))));
        batchCount += sourceCommitTimes.isEmpty() ? 0 : 1;
    }

    void printIfDue(long appliedLsn) {
        if (sinceReport.elapsed().compareTo(INTERVAL) < 0) {
            return;
        }
        if (batchCount > 0) {
            double seconds = sinceReport.elapsed().toMillis() / 1e3;
            System.out.printf(
                    "applied %s: %.0f transactions/s in %.0f commits/s, lag p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
                    Sql.formatLsn(appliedLsn),
                    (double) lagMicros.getTotalCount() / seconds,
                    batchCount / seconds,
                    (double) lagMicros.getValueAtPercentile(50) / 1e3,
                    (double) lagMicros.getValueAtPercentile(99) / 1e3,
                    (double) lagMicros.getMaxValue() / 1e3);
        }
        lagMicros.reset();
        batchCount = 0;
        sinceReport.reset().start();
    }
}
