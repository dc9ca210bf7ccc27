package io.lockstep.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.ScheduledExecutorService;

/** Calls {@code lockstep.verify()} for several views at a time, and prints the progress and the results. */
public final class ViewVerifier {
    /** The server scans each table once for up to this many views, if their requests arrive together. */
    private static final int MAX_CONCURRENT_VIEWS = 32;

    private static final long PROGRESS_INTERVAL_SECONDS = 10;

    private enum Outcome {
        EQUAL,
        DIFFERENT,
        FAILED
    }

    private ViewVerifier() {}

    /** Verifies {@code viewNames}, or all views. Returns 0 if all are equal, 1 if one differs, and otherwise 2. */
    public static int verifyViews(DatabaseUrl url, List<String> viewNames) throws SQLException {
        List<List<String>> batches =
                Lists.partition(viewNames.isEmpty() ? listViews(url) : viewNames, MAX_CONCURRENT_VIEWS);
        List<Outcome> outcomes = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool();
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            for (List<String> batch : batches) {
                Future<?> progress = timer.scheduleWithFixedDelay(
                        () -> printProgress(url, batch), PROGRESS_INTERVAL_SECONDS, PROGRESS_INTERVAL_SECONDS, SECONDS);
                Phaser allConnected = new Phaser(batch.size());
                batch.stream()
                        .map(name -> CompletableFuture.supplyAsync(() -> verifyView(url, name, allConnected), executor))
                        .toList()
                        .forEach(result -> outcomes.add(result.join()));
                progress.cancel(false);
            }
        }
        return outcomes.contains(Outcome.DIFFERENT) ? 1 : outcomes.contains(Outcome.FAILED) ? 2 : 0;
    }

    private static void printProgress(DatabaseUrl url, List<String> viewNames) {
        try (Connection connection = url.connect();
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(
                        "SELECT view_name, quote_ident(view_name), jobs_done, jobs_total, rows_read"
                                + " FROM lockstep.audit_status WHERE running = 'verify' ORDER BY 1")) {
            while (rows.next()) {
                if (viewNames.contains(rows.getString(1)) || viewNames.contains(rows.getString(2))) {
                    System.err.printf(
                            Locale.ROOT,
                            "%s: %,d of %,d jobs done, %,d rows read%n",
                            rows.getString(2),
                            rows.getLong(3),
                            rows.getLong(4),
                            rows.getLong(5));
                }
            }
        } catch (SQLException e) {
            System.err.println("The progress is unknown: " + e.getMessage());
        }
    }

    private static List<String> listViews(DatabaseUrl url) throws SQLException {
        List<String> names = new ArrayList<>();
        try (Connection connection = url.connect();
                Statement statement = connection.createStatement()) {
            // A node that lags or is cut off would omit the newest views.
            statement.execute("SET lockstep.read_consistency = 'latest'; SET lockstep.wait_timeout = '120s'");
            try (ResultSet rows = statement.executeQuery(
                    "SELECT quote_ident(relname) FROM pg_class WHERE relkind = 'm' ORDER BY 1")) {
                while (rows.next()) {
                    names.add(rows.getString(1));
                }
            }
        }
        return names;
    }

    private static Outcome verifyView(DatabaseUrl url, String name, Phaser allConnected) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            JsonNode audit = fetchAudit(url, name, allConnected);
            long mismatchCount = audit.get("mismatch_count").asLong();
            System.out.printf(
                    Locale.ROOT,
                    "%s: %s, %,d rows at cut %d in %s%n%s",
                    name,
                    mismatchCount == 0 ? "equal" : mismatchCount + " differences",
                    audit.get("row_count").asLong(),
                    audit.get("cut").asLong(),
                    stopwatch,
                    audit.get("detail").asText().indent(2));
            return mismatchCount == 0 ? Outcome.EQUAL : Outcome.DIFFERENT;
        } catch (SQLException | IOException e) {
            System.err.println(name + ": not compared: " + e.getMessage());
            return Outcome.FAILED;
        }
    }

    private static Connection connectTogether(DatabaseUrl url, Phaser allConnected) throws SQLException {
        try {
            return url.connect();
        } finally {
            allConnected.arriveAndAwaitAdvance();
        }
    }

    private static JsonNode fetchAudit(DatabaseUrl url, String name, Phaser allConnected)
            throws SQLException, IOException {
        try (Connection connection = connectTogether(url, allConnected);
                PreparedStatement statement = connection.prepareStatement("SELECT lockstep.verify(?::regclass)")) {
            statement.setString(1, name);
            try (ResultSet rows = statement.executeQuery()) {
                checkState(rows.next(), "lockstep.verify(%s) returned no row", name);
                return new ObjectMapper().readTree(rows.getString(1));
            }
        }
    }
}
