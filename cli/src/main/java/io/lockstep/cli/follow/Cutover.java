package io.lockstep.cli.follow;

import com.google.common.base.Stopwatch;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.RetryingConnection;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Sequence;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Ends following: with a cutover, which makes the cluster the only writable copy, or without. Both can be repeated after a failure. */
final class Cutover {
    private static final String DEFINITIONS_QUERY = Sql.loadQuery("definitions.sql");
    private static final String REFUSAL_FUNCTION = "public.lockstep_refuse_write";

    /** One that {@code affectsWrites} would disturb the follower, so it is added only after the last transaction. */
    private record Definition(String sql, boolean affectsWrites) {}

    private final Source source;
    private final Mirror mirror;

    Cutover(Source source, Mirror mirror) {
        this.source = source;
        this.mirror = mirror;
    }

    void cutOver(boolean skipsUnsupported, boolean isDryRun) throws SQLException, InterruptedException {
        Mirror.Progress progress = mirror.requireProgress();
        boolean isFollowing = progress.phase() == Mirror.Phase.FOLLOWING;
        if (progress.phase() != Mirror.Phase.FINISHED) {
            if (isFollowing) {
                awaitFollower(progress);
            }
            Collection<SourceTable> tables = mirror.fetchDefinitions().values();
            List<Definition> definitions = selectSupported(fetchDefinitions(tables), skipsUnsupported);
            if (isDryRun) {
                definitions.forEach(definition -> System.out.println(definition.sql + ";"));
                return;
            }
            addDefinitions(definitions, false);
            if (isFollowing) {
                refuseSourceWrites(tables);
                awaitFollower(progress);
                mirror.setPhase(Mirror.Phase.CUTTING_OVER);
            }
            addDefinitions(definitions, true);
            copySequenceValues();
            mirror.execute("BEGIN; UPDATE %s SET phase = 'FINISHED' WHERE name = 'source'; %s COMMIT"
                    .formatted(Mirror.PROGRESS_TABLE, mirror.formatRelease()));
        }
        if (!isDryRun) {
            source.dropReplication();
        }
        System.out.println("cut over: the cluster accepts writes");
    }

    /** Leaves the complete tables as ordinary ones, and removes everything else that following has created on either side. */
    void cancel() throws SQLException {
        Mirror.Progress progress = mirror.fetchProgress().orElse(null);
        if (progress != null && progress.phase() == Mirror.Phase.FINISHED) {
            throw new CannotFollowException("the cutover has finished; to write to the source again, run DROP FUNCTION "
                    + REFUSAL_FUNCTION + " CASCADE there");
        }
        mirror.execute("BEGIN; " + mirror.formatRelease() + "DROP SCHEMA IF EXISTS lockstep_follow CASCADE; COMMIT");
        mirror.dropStagingTables();
        source.dropReplication();
        Sql.execute(source.connection(), "DROP FUNCTION IF EXISTS " + REFUSAL_FUNCTION + " CASCADE");
        System.out.println("cancelled: the source keeps no log for this cluster");
    }

    /** Waits until the cluster has all transactions and tables of the source. */
    private void awaitFollower(Mirror.Progress progress) throws SQLException, InterruptedException {
        if (!source.fetchSlot().map(Source.Slot::isActive).orElse(false)) {
            System.err.println("waiting for lockstep follow, which is not connected to the source");
        }
        mirror.awaitLsn(source.writeMarker());
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            MapDifference<Long, SourceTable> difference =
                    Maps.difference(source.fetchSchema(progress.excludedNames()).tables(), mirror.fetchDefinitions());
            if (difference.areEqual()) {
                return;
            }
            for (SourceTable table : difference.entriesOnlyOnLeft().values()) {
                if (table.problem() != null || stopwatch.elapsed().compareTo(Database.WAIT_TIMEOUT) > 0) {
                    throw new CannotFollowException("table " + table.formatName()
                            + " is not followed; let lockstep follow copy it, or start that with --exclude-table");
                }
            }
            if (stopwatch.elapsed().compareTo(Database.WAIT_TIMEOUT) > 0) {
                throw new CannotFollowException(
                        "the cluster lacks a schema change of the source; is lockstep follow running?");
            }
            Thread.sleep(100);
        }
    }

    private List<Definition> fetchDefinitions(Collection<SourceTable> tables) throws SQLException {
        List<Definition> definitions = new ArrayList<>(Sql.query(
                source.connection(),
                row -> new Definition(Migrations.formatSchemaCreation(row.getString(1)), false),
                """
                SELECT DISTINCT nspname FROM pg_namespace n JOIN pg_class c ON c.relnamespace = n.oid
                WHERE relkind IN ('S', 'v', 'm') AND nspname !~ '^pg_' AND nspname NOT IN ('public', 'information_schema')"""));
        definitions.addAll(Sql.query(
                source.connection(),
                row -> new Definition(row.getString(1), row.getBoolean(2)),
                DEFINITIONS_QUERY,
                (Object) tables.stream().mapToLong(SourceTable::oid).toArray()));
        return definitions;
    }

    /** Tries the definitions in a block, which applies none before its commit. Omits those that exist already. */
    private List<Definition> selectSupported(List<Definition> definitions, boolean skipsUnsupported)
            throws SQLException {
        List<Definition> supported = new ArrayList<>();
        List<String> refusals = new ArrayList<>();
        mirror.execute("BEGIN");
        for (Definition definition : definitions) {
            mirror.execute("SAVEPOINT definition");
            try {
                mirror.execute(definition.sql);
                supported.add(definition);
            } catch (SQLException e) {
                if (RetryingConnection.isTransient(e)) {
                    throw e;
                }
                mirror.execute("ROLLBACK TO definition");
                if (!isDuplicate(definition, e)) {
                    refusals.add(definition.sql + ";\n  " + e.getMessage());
                }
            }
            mirror.execute("RELEASE definition");
        }
        mirror.execute("ROLLBACK");
        if (!refusals.isEmpty() && !skipsUnsupported) {
            throw new CannotFollowException(
                    "the cluster refuses these definitions; pass --skip-unsupported to cut over without them:\n"
                            + String.join("\n", refusals));
        }
        refusals.forEach(refusal -> System.err.println("skipping " + refusal));
        return supported;
    }

    private static boolean isDuplicate(Definition definition, SQLException error) {
        return SqlState.DUPLICATE_TABLE.equals(error.getSQLState())
                || SqlState.DUPLICATE_OBJECT.equals(error.getSQLState())
                || (SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.equals(error.getSQLState())
                        && definition.sql.contains(" AS IDENTITY ("));
    }

    private void addDefinitions(List<Definition> definitions, boolean affectsWrites) throws SQLException {
        for (Definition definition : definitions) {
            if (definition.affectsWrites == affectsWrites) {
                try {
                    mirror.execute(definition.sql);
                } catch (SQLException e) {
                    throw new SQLException(definition.sql + " failed: " + e.getMessage(), e.getSQLState(), e);
                }
            }
        }
    }

    /** Each trigger waits for the open writes of its table. It takes one table at a time, so it cannot deadlock with them. */
    private void refuseSourceWrites(Collection<SourceTable> tables) throws SQLException {
        Sql.execute(source.connection(), """
                CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  RAISE read_only_sql_transaction USING MESSAGE = 'table ' || TG_TABLE_NAME || ' has moved to Lockstep';
                END $$""".formatted(REFUSAL_FUNCTION));
        List<String> names = new ArrayList<>();
        for (SourceTable table : tables) {
            names.add(table.formatName());
            table.partitions().forEach(partition -> names.add(partition.name()));
        }
        for (String name : names) {
            Sql.execute(source.connection(), """
                    CREATE OR REPLACE TRIGGER lockstep_refuse_write BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s EXECUTE FUNCTION %2$s();
                    ALTER TABLE %1$s ENABLE ALWAYS TRIGGER lockstep_refuse_write""".formatted(name, REFUSAL_FUNCTION));
        }
        System.out.println(
                "the source refuses writes from now on; if this command fails, repeat it, or run lockstep follow cancel");
    }

    private void copySequenceValues() throws SQLException {
        Catalog catalog = mirror.fetchCatalog();
        Namespace namespace = new Namespace(catalog, List.of());
        for (Sequence sequence : catalog.sequences()) {
            String name = namespace.formatQualifiedName(sequence.name());
            if (!Sql.queryTexts(source.connection(), "SELECT 1 FROM pg_sequence WHERE seqrelid = to_regclass(?)", name)
                    .isEmpty()) {
                Object[] arguments = Sql.query(
                                source.connection(),
                                row -> new Object[] {name, row.getLong(1), row.getBoolean(2)},
                                "SELECT last_value, is_called FROM " + name)
                        .getFirst();
                Sql.execute(mirror.connection(), "SELECT setval(?::regclass, ?, ?)", arguments);
            }
        }
    }
}
