package io.lockstep.bench.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import io.lockstep.bench.data.RowGenerator.TableSource;
import io.lockstep.client.DatabaseUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates and fills the Nestmarket schema on Lockstep or on PostgreSQL. */
public final class Loader {
    /** The part of the rows that one of several processes loads. Process 0 also creates the schema and the views. */
    public record Share(int processIndex, int processCount) {
        public static final Share ALL = new Share(0, 1);

        public Share {
            checkArgument(
                    processIndex >= 0 && processIndex < processCount,
                    "--process-index must be from 0 to below --process-count, but they are %s and %s",
                    processIndex,
                    processCount);
        }
    }

    private final DatabaseUrl url;
    private final int connectionCount;
    private final RowGenerator generator;

    public Loader(DatabaseUrl url, int connectionCount, Scale scale, long bestSellerOrderCount, long seed) {
        checkArgument(connectionCount > 0, "--connections must be positive, not %s", connectionCount);
        checkArgument(bestSellerOrderCount >= 0, "--best-seller-orders must not be negative");
        this.url = url;
        this.connectionCount = connectionCount;
        this.generator = new RowGenerator(scale, bestSellerOrderCount, seed);
    }

    /** Loads {@code share} of the data. Lockstep maintains its views meanwhile, unless {@code buildsViewsLast} is set. */
    public void load(boolean buildsViewsLast, Share share)
            throws IOException, SQLException, InterruptedException, ExecutionException {
        List<String> schema = Splitter.on(';')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(readScript("schema.sql").replaceAll("--.*", ""));
        Map<Boolean, List<String>> isTable =
                schema.stream().collect(Collectors.partitioningBy(sql -> sql.startsWith("CREATE TABLE")));
        List<String> before = requireNonNull(isTable.get(true));
        List<String> after = requireNonNull(isTable.get(false));
        try (Connection connection = url.connect()) {
            if (!Servers.isLockstep(connection)) {
                before = Lists.transform(before, sql -> sql.replaceAll(" REFERENCES \\w+", ""));
                after = translateViewsForPostgres(after);
            } else if (!buildsViewsLast) {
                before = schema;
                after = List.of();
            } else {
                // In one transaction, a view is built with its declared index instead of first with its implicit one.
                after = List.of("BEGIN;" + String.join(";", after) + ";COMMIT");
            }
            executeAll(connection, "schema", share.processIndex() == 0 ? before : List.of());
            LoadBarrier barrier = new LoadBarrier(connection, share);
            barrier.open();
            // A table references the rows of the earlier ones.
            for (Iterator<TableSource> tables = generator.listTables().iterator(); tables.hasNext(); ) {
                loadTable(tables.next(), share);
                barrier.finishStep(!tables.hasNext());
            }
            if (share.processIndex() > 0) {
                return;
            }
            executeAll(connection, "views", after);
            if (Servers.isLockstep(connection)) {
                awaitViews();
            }
        }
    }

    /** A load counts as done when every node's pages show it. */
    private void awaitViews() throws InterruptedException, ExecutionException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try (ExecutorService executor = Executors.newFixedThreadPool(connectionCount)) {
            for (Future<Boolean> read : IntStream.range(0, url.hosts().size())
                    .mapToObj(index -> executor.submit(() -> readLatestPages(index)))
                    .toList()) {
                read.get();
            }
        }
        printDuration("catch-up", stopwatch);
    }

    private boolean readLatestPages(int hostIndex) throws SQLException {
        try (Connection connection = url.connect(hostIndex);
                Statement statement = connection.createStatement()) {
            statement.execute("SET lockstep.read_consistency = 'latest'; SET lockstep.wait_timeout = '30min'");
            statement.execute("SELECT * FROM product_page WHERE product_id = 1");
            statement.execute("SELECT * FROM order_history WHERE customer_id = 1 LIMIT 1");
            return statement.execute("SELECT * FROM seller_dashboard WHERE seller_id = 1 LIMIT 1");
        }
    }

    private static List<String> translateViewsForPostgres(List<String> statements) throws IOException {
        Stream<String> views = statements.stream()
                .filter(sql -> !sql.startsWith("CREATE INDEX"))
                .map(sql -> sql.replace("MATERIALIZED VIEW", sql.contains("GROUP BY") ? "TABLE" : "VIEW"));
        return Stream.concat(
                        views, Stream.of(readScript("postgres-peer.sql"), "VACUUM (FREEZE, ANALYZE)", "CHECKPOINT"))
                .toList();
    }

    private void loadTable(TableSource table, Share share) throws InterruptedException, ExecutionException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        long rowCount = 0;
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<Long> copy : IntStream.range(0, connectionCount)
                    .mapToObj(index -> executor.submit(() -> new CopyStream(
                                    url,
                                    share.processIndex() * connectionCount + index,
                                    table,
                                    1L + share.processIndex() + (long) index * share.processCount(),
                                    (long) connectionCount * share.processCount())
                            .copyRows()))
                    .toList()) {
                rowCount += copy.get();
            }
        }
        double seconds = stopwatch.elapsed().toNanos() / 1e9;
        System.out.printf(
                Locale.ROOT,
                "%-10s %6.1f s %,12d rows %,10.0f rows/s%n",
                table.name(),
                seconds,
                rowCount,
                rowCount / seconds);
    }

    private static void executeAll(Connection connection, String stepName, List<String> statements)
            throws SQLException {
        if (statements.isEmpty()) {
            return;
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
        printDuration(stepName, stopwatch);
    }

    private static void printDuration(String stepName, Stopwatch stopwatch) {
        System.out.printf(
                Locale.ROOT, "%-10s %6.1f s%n", stepName, stopwatch.elapsed().toNanos() / 1e9);
    }

    private static String readScript(String name) throws IOException {
        return Resources.toString(Resources.getResource("nestmarket/" + name), UTF_8);
    }
}
