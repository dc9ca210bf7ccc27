package io.lockstep.testing.ddl;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.testing.ddl.DdlHistory.Visibility;
import io.lockstep.testing.ddl.Step.Kind;
import io.lockstep.testing.simulator.CheckCounts;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Sessions that run DDL, refills, writes, reads, feeds and backups on the same tables, and the check of their history. */
public final class DdlWorkload {
    private static final String SELECT_CATALOG = "SELECT definition FROM lockstep.catalog";
    private static final String SELECT_JOURNAL = "SELECT id FROM journal";

    private final CheckCounts checks;
    private final RandomGenerator random;
    private final DdlHistory history;
    private final DdlWriter writer;

    public DdlWorkload(CheckCounts checks, RandomGenerator random) {
        this.checks = checks;
        this.random = random;
        history = new DdlHistory(checks);
        writer = new DdlWriter(history, random);
    }

    public List<String> listSchemaStatements() {
        List<String> statements = new ArrayList<>(List.of(
                "CREATE TABLE journal (k int, id bigint, PRIMARY KEY (k, id))",
                "INSERT INTO journal VALUES (0, 0)",
                "CREATE TABLE items (k int PRIMARY KEY)",
                "INSERT INTO items VALUES (0)",
                "CREATE TABLE amounts (k int, id bigint, amount bigint, PRIMARY KEY (k, id))"));
        history.listSteps(Kind.REFILL).forEach(refill -> statements.addAll(refill.listSchemaStatements()));
        return statements;
    }

    /** Returns one session per client. Each client repeats its session on new connections. */
    public List<Consumer<DdlClient>> listSessions() {
        return List.of(
                writer::runDdlTransaction,
                writer::runDdlTransaction,
                writer::runDdlTransaction,
                writer::runWriteTransaction,
                writer::runWriteTransaction,
                this::readLatest,
                this::readLatest,
                this::readSnapshot,
                this::subscribe);
    }

    /**
     * Checks the history and the final state, once all clients and faults have ended.
     *
     * @param execute repeats a statement under {@code 'latest'} until it succeeds, and returns its rows
     */
    public void checkFinalState(Function<String, List<String>> execute) {
        // These fail while a lock of an ended transaction remains.
        var _ = execute.apply("CREATE TABLE IF NOT EXISTS last_table (k int PRIMARY KEY)");
        for (String table : List.of("journal", "items", "amounts", "parents_0", "parents_1", "prices_0", "prices_1")) {
            var _ = execute.apply("DELETE FROM " + table + " WHERE k = -1");
        }
        Set<Long> ids = parseIds(execute.apply(SELECT_JOURNAL));
        Visibility visibility = Visibility.fromJournal(DdlCheck.SNAPSHOT, ids);
        for (Step creation : recordCatalog(visibility, execute.apply(SELECT_CATALOG))) {
            history.recordTable(visibility, creation, parseIds(execute.apply(formatSelectWriters(creation))));
        }
        for (int table = 0; table < Step.PRICE_TABLE_COUNT; table++) {
            history.recordPrices(visibility, table, execute.apply(formatSelectPrices(table, "")));
            history.recordPrices(visibility, table, execute.apply(formatSelectPrices(table, "_view")));
            checkOrphans(execute.apply(formatSelectOrphans(table)));
        }
        history.checkAll(ids);
    }

    private void readLatest(DdlClient client) {
        if (!trySetLatest(client)) {
            return;
        }
        // Another session's DDL can change the columns of a prepared statement.
        client.allowErrors("0A000");
        for (int i = 0; i < 4 && tryReadLatest(client); i++) {
            client.sleepUpTo(Duration.ofMillis(30));
        }
    }

    private boolean tryReadLatest(DdlClient client) {
        long startTime = history.advanceClock();
        Step creation = writer.drawObject(Kind.CREATE_TABLE);
        int kind = random.nextInt(3);
        if (kind == 0 && creation != null) {
            client.allowErrors("42P01");
            Response response = client.tryExecute(List.of(formatSelectWriters(creation)));
            Visibility visibility = history.getVisibilitySince(DdlCheck.READ, startTime);
            if (response.isSuccess()) {
                history.recordObject(visibility, creation, /* exists= */ true);
                history.recordTable(
                        visibility, creation, parseIds(response.results().getLast()));
            } else if (response.sqlState().equals("42P01")) {
                history.recordObject(visibility, creation, /* exists= */ false);
            }
            // The session ends, because 42P01 is not allowed for other tables.
            return false;
        }
        if (kind == 1) {
            return tryQuery(client, "SELECT * FROM items" + (random.nextBoolean() ? "" : " WHERE k = 0"), rows -> {
                Visibility visibility = history.getVisibilitySince(DdlCheck.READ, startTime);
                Set<Long> ids = parseIds(Splitter.on(',').splitToList(rows.getFirst()));
                history.listSteps(Kind.ADD_COLUMN)
                        .forEach(column -> history.recordObject(visibility, column, ids.contains(column.target())));
            });
        }
        int table = random.nextInt(Step.PRICE_TABLE_COUNT);
        return tryQuery(
                client,
                formatSelectPrices(table, random.nextBoolean() ? "" : "_view"),
                rows -> history.recordPrices(history.getVisibilitySince(DdlCheck.READ, startTime), table, rows));
    }

    /** A read-only transaction must see exactly the transactions of its journal. A backup starts it with the catalog. */
    private void readSnapshot(DdlClient client) {
        boolean isBackup = random.nextBoolean();
        DdlCheck check = isBackup ? DdlCheck.BACKUP : DdlCheck.SNAPSHOT;
        long startTime = history.advanceClock();
        List<String> catalogRows = new ArrayList<>();
        List<String> journalRows = new ArrayList<>();
        if (!client.tryExecute(List.of("BEGIN READ ONLY")).isSuccess()
                || (isBackup && !tryQuery(client, SELECT_CATALOG, catalogRows::addAll))
                || !tryQuery(client, SELECT_JOURNAL, journalRows::addAll)) {
            return;
        }
        Set<Long> ids = parseIds(journalRows);
        history.recordJournal(history.getVisibilitySince(check, startTime), ids);
        Visibility visibility = Visibility.fromJournal(check, ids);
        if (isBackup) {
            recordCatalog(visibility, catalogRows);
        }
        client.sleepUpTo(Duration.ofMillis(100));
        int table = random.nextInt(Step.PRICE_TABLE_COUNT);
        String sql = formatSelectPrices(table, isBackup || random.nextBoolean() ? "" : "_view");
        if (tryQuery(client, sql, rows -> history.recordPrices(visibility, table, rows))) {
            tryQuery(client, formatSelectOrphans(table), this::checkOrphans);
        }
    }

    private void subscribe(DdlClient client) {
        long startTime = history.advanceClock();
        if (!trySetLatest(client)
                || !client.tryExecute(List.of(SELECT_JOURNAL, "SET statement_timeout = " + random.nextInt(100, 2000)))
                        .isSuccess()) {
            return;
        }
        int table = random.nextInt(Step.PRICE_TABLE_COUNT);
        String relation = "prices_" + table + (random.nextBoolean() ? "" : "_view");
        Multiset<String> rows = HashMultiset.create();
        // A refill ends the feed with 55000, and a fault can expire its cut.
        client.allowErrors("57014", "55000", "72000");
        client.copyRows("COPY (SUBSCRIBE " + relation + ") TO STDOUT (FORMAT csv)", line -> {
            List<String> fields = Splitter.on(',').splitToList(line);
            int difference = Integer.parseInt(fields.get(1));
            if (difference == 0) {
                history.recordPrices(history.getVisibilitySince(DdlCheck.FEED, startTime), table, List.copyOf(rows));
            } else {
                String row = fields.get(3) + "," + fields.get(4);
                rows.setCount(row, rows.count(row) + difference);
            }
        });
    }

    /** Returns the creations of the tables that the catalog has. */
    private List<Step> recordCatalog(Visibility visibility, List<String> rows) {
        Catalog catalog = Codec.of(Catalog.class)
                .decode(HexFormat.of().parseHex(rows.getFirst().substring("\\x".length())));
        Set<String> names = new HashSet<>();
        for (Table table : catalog.tables()) {
            names.add(table.name());
            table.getResultColumns().forEach(column -> names.add(column.name()));
            table.checks().forEach(check -> names.add(check.name()));
        }
        for (Kind kind : List.of(Kind.CREATE_TABLE, Kind.ADD_COLUMN, Kind.ADD_CHECK)) {
            history.listSteps(kind)
                    .forEach(step -> history.recordObject(visibility, step, names.contains(step.getName())));
        }
        return history.listSteps(Kind.CREATE_TABLE).stream()
                .filter(step -> names.contains(step.getName()))
                .toList();
    }

    private void checkOrphans(List<String> rows) {
        checks.checkEqual(DdlCheck.CONSTRAINT, "prices without their parent", rows, List.of());
    }

    private static boolean trySetLatest(DdlClient client) {
        return client.tryExecute(List.of("SET lockstep.read_consistency = 'latest'"))
                .isSuccess();
    }

    private static boolean tryQuery(DdlClient client, String sql, Consumer<List<String>> onRows) {
        Response response = client.tryExecute(List.of(sql));
        if (response.isSuccess()) {
            onRows.accept(response.results().getLast());
        }
        return response.isSuccess();
    }

    private static String formatSelectWriters(Step creation) {
        return "SELECT writer FROM " + creation.getName();
    }

    private static String formatSelectPrices(int table, String suffix) {
        return "SELECT id, writer FROM prices_" + table + suffix;
    }

    private static String formatSelectOrphans(int table) {
        return """
                SELECT c.k, c.id, c.writer FROM prices_%d c LEFT JOIN parents_%d p ON p.k = c.k AND p.id = c.parent
                WHERE c.parent IS NOT NULL AND p.id IS NULL""".formatted(table, table);
    }

    private static Set<Long> parseIds(List<String> values) {
        return values.stream().map(Long::valueOf).collect(Collectors.toSet());
    }
}
