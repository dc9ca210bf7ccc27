package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lockstep.testing.differential.Outcome.Row;
import io.lockstep.testing.differential.RandomTransactions.SchemaHistory;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** One seed: a client, an atomicity and a schema, whose contents are compared after every transaction that could change them. */
final class StatementRun implements AutoCloseable {
    private static final int NODE_COUNT = 3;
    private static final String CATALOG_QUERY = """
            SELECT relname::text, attname::text, format_type(atttypid, atttypmod), attnotnull, atthasdef
            FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
            WHERE starts_with(relname, 'PREFIX') AND relkind = 'r' AND attnum > 0 AND NOT attisdropped;
            SELECT conname::text FROM pg_constraint WHERE starts_with(conname, 'PREFIX') AND contype IN ('c', 'f', 'p');
            SELECT indexname::text FROM pg_indexes WHERE starts_with(tablename, 'PREFIXt')""";

    private final StatementEnvironment environment;
    private final String description;
    private final String prefix;
    private final Atomicity atomicity;
    private final StatementClient lockstep;
    private final ReferenceDatabase postgres;
    private final RandomTransactions transactions;

    /** Reads the tables after each transaction. For some seeds it is a connection to another node, with no token. */
    private final StatementClient tableReader;

    private Contents tableContents = Contents.EMPTY;
    private Contents viewContents = Contents.EMPTY;
    private String transactionScript = "";
    private SchemaHistory verifiedHistory;

    StatementRun(StatementEnvironment environment, long seed) throws SQLException {
        this.environment = environment;
        Choices choices = new Choices(seed);
        StatementClient.Kind kind = selectRoundRobin(StatementClient.Kind.values(), seed);
        atomicity = selectRoundRobin(Atomicity.values(), seed + seed / StatementClient.Kind.values().length);
        prefix = "s" + seed + "_";
        description = "seed %d, %s, %s".formatted(seed, kind, environment.tuning());

        int nodeId = choices.drawInt(0, NODE_COUNT - 1);
        String url = formatUrl(nodeId);
        lockstep = new StatementClient(
                kind == StatementClient.Kind.LOCKSTEP_DRIVER ? url.replace("jdbc:postgresql:", "jdbc:lockstep:") : url,
                kind);
        tableReader = choices.drawBoolean(0.25)
                ? new StatementClient(formatUrl((nodeId + 1) % NODE_COUNT), StatementClient.Kind.PGJDBC)
                : lockstep;
        postgres =
                new ReferenceDatabase(new StatementClient(environment.postgres().getJdbcUrl(), kind));
        transactions = new RandomTransactions(choices, prefix, atomicity, kind != StatementClient.Kind.SIMPLE_PROTOCOL);
        verifiedHistory = transactions.getHistory();
    }

    /** Throws an {@link AssertionError} at the first difference that the manual does not allow. */
    void runTransactions(int transactionCount) throws SQLException {
        for (int index = 0; index <= transactionCount; index++) {
            var comparator = new StatementComparator(lockstep, postgres, atomicity, environment);
            try {
                if (index == 0) {
                    transactions.createSchema(comparator);
                } else {
                    transactions.runTransaction(comparator, tableContents.merge(viewContents));
                }
            } finally {
                transactionScript = comparator.getScript();
            }
            if (comparator.getDifferences().hasSchemaChanges()) {
                compareCatalogs();
            }
            if (comparator.getDifferences().hasSchemaChanges()
                    || comparator.getDifferences().hasWrites()) {
                compareContents(comparator);
            }
        }
    }

    /** Returns a psql script that restores the last state on which the servers agreed, and repeats the next transaction. */
    String formatReplayScript() {
        List<String> setup = new ArrayList<>(verifiedHistory.statements());
        setup.add("SET " + Atomicity.PER_KEY.toSetting());
        setup.addAll(tableContents.formatInserts(verifiedHistory.schema().tables()));
        setup.add("SET " + atomicity.toSetting());
        return "-- " + description + "\n" + String.join(";\n", setup) + ";\n\n" + transactionScript;
    }

    @Override
    public void close() throws SQLException {
        tableReader.close();
        lockstep.close();
        postgres.client().close();
        List<Relation> tables = transactions.getHistory().schema().tables();
        if (tables.isEmpty()) {
            return;
        }
        String drop = "DROP TABLE IF EXISTS " + String.join(", ", Lists.transform(tables, Relation::name)) + " CASCADE";
        environment.cluster().execute(drop);
        try (Connection connection = environment.postgres().connect()) {
            DatabasePair.executeOn(connection, drop);
        }
    }

    private void compareCatalogs() throws SQLException {
        String query = CATALOG_QUERY.replace("PREFIX", prefix);
        assertThat(lockstep.execute(query).requireSuccess().formatLines(false))
                .as("catalog")
                .containsExactlyInAnyOrderElementsOf(
                        postgres.client().execute(query).formatLines(false));
    }

    private void compareContents(StatementComparator comparator) throws SQLException {
        SchemaHistory history = transactions.getHistory();
        Contents tables = Contents.read(tableReader, history.schema().tables());
        Contents views = Contents.read(lockstep, history.schema().views());
        if (comparator.hasPartialCommit()) {
            repeatPartialCommit(comparator.getDifferences(), tables);
        }
        assertSameRows(
                "tables",
                tables,
                Contents.read(postgres.client(), history.schema().tables()));
        assertSameRows(
                "views",
                views,
                Contents.read(postgres.client(), history.schema().views()));
        for (List<Row> rows : tables.rowsByRelation().values()) {
            if (!rows.isEmpty() && rows.getFirst().values().containsKey(Relation.SERIAL_COLUMN)) {
                assertThat(Lists.transform(rows, row -> row.getValue(Relation.SERIAL_COLUMN)))
                        .as("sequence values")
                        .doesNotContainNull()
                        .doesNotHaveDuplicates();
            }
        }
        tableContents = tables;
        viewContents = views;
        verifiedHistory = history;
    }

    /** Makes PostgreSQL follow a transaction of which Lockstep has committed a part, leaving {@code tables}. */
    private void repeatPartialCommit(DocumentedDifferences differences, Contents tables) throws SQLException {
        Set<String> changedKeys = tables.findDifferingShardKeys(tableContents);
        assertThat(changedKeys)
                .as("shard key values that a partial commit changed")
                .allMatch(differences::mayHaveWrittenUnder);
        environment.counts().recordOutcome("partial commit, checked against the constraints");
        postgres.replaceContents(transactions.getHistory().schema().tables(), tables);
    }

    private static void assertSameRows(String subject, Contents actual, Contents expected) {
        assertThat(actual.subtract(expected))
                .as("rows of %s that only one server has", subject)
                .isEqualTo(expected.subtract(actual));
    }

    private static <T> T selectRoundRobin(T[] elements, long seed) {
        return elements[Math.floorMod(seed, elements.length)];
    }

    private String formatUrl(int nodeId) {
        return environment.cluster().getJdbcUrl(nodeId) + "&options=-c%20lockstep.wait_timeout=20s%20-c%20"
                + atomicity.toSetting();
    }
}
