package io.lockstep.client;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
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

/** Calls {@code lockstep.verify()} for several views at a time, and prints the results. */
public final class ViewVerifier {
    private static final int MAX_CONCURRENT_VIEWS = 8;

    private enum Outcome {
        EQUAL,
        DIFFERENT,
        FAILED
    }

    private ViewVerifier() {}

    /** Verifies {@code viewNames}, or all views. Returns 0 if all are equal, 1 if one differs, and otherwise 2. */
    public static int verifyViews(DatabaseUrl url, List<String> viewNames) throws SQLException {
        try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_VIEWS)) {
            List<CompletableFuture<Outcome>> results = (viewNames.isEmpty() ? listViews(url) : viewNames)
                    .stream()
                            .map(name -> CompletableFuture.supplyAsync(() -> verifyView(url, name), executor))
                            .toList();
            List<Outcome> outcomes =
                    results.stream().map(CompletableFuture::join).toList();
            return outcomes.contains(Outcome.DIFFERENT) ? 1 : outcomes.contains(Outcome.FAILED) ? 2 : 0;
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

    private static Outcome verifyView(DatabaseUrl url, String name) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            JsonNode audit = fetchAudit(url, name);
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

    private static JsonNode fetchAudit(DatabaseUrl url, String name) throws SQLException, IOException {
        try (Connection connection = url.connect();
                PreparedStatement statement = connection.prepareStatement("SELECT lockstep.verify(?::regclass)")) {
            statement.setString(1, name);
            try (ResultSet rows = statement.executeQuery()) {
                checkState(rows.next(), "lockstep.verify(%s) returned no row", name);
                return new ObjectMapper().readTree(rows.getString(1));
            }
        }
    }
}
