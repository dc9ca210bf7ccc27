package io.lockstep.cli.follow;

import com.google.common.base.Stopwatch;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.RetryingConnection;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A connection to the cluster, with the follower's state in the schema {@code lockstep_follow}. */
final class Mirror implements AutoCloseable {
    static final String PROGRESS_TABLE = "lockstep_follow.progress";
    static final String DEFINITIONS_TABLE = "lockstep_follow.source_tables";

    /** Violates NOT NULL, and so aborts its transaction, if another command has changed the position or the phase. */
    static final String ADVANCE_STATEMENT = """
            UPDATE lockstep_follow.progress
            SET applied_lsn = CASE WHEN applied_lsn = ? AND phase = ? THEN ?::text END, phase = 'FOLLOWING',
              source_commit_time = coalesce(?::text::timestamptz, source_commit_time)
            WHERE name = 'source'""";

    private static final int VALIDATION_TIMEOUT_SECONDS = 10;

    enum Phase {
        COPYING,
        FOLLOWING,
        CUTTING_OVER,
        FINISHED
    }

    /** The followed tables have exactly the transactions that commit before {@code appliedLsn}. */
    record Progress(Phase phase, long appliedLsn, @Nullable String sourceCommitTime, List<String> excludedNames) {}

    private final DatabaseUrl url;
    private final int hostIndex;
    private Database database;

    Mirror(DatabaseUrl url, int hostIndex) throws SQLException {
        this.url = url;
        this.hostIndex = hostIndex;
        database = openDatabase(url, hostIndex);
    }

    private static Database openDatabase(DatabaseUrl url, int hostIndex) throws SQLException {
        Database opened = Database.connect(url, hostIndex);
        try {
            opened.execute("SET lockstep.follower = on; SET search_path = public; SET statement_timeout = 0");
            return opened;
        } catch (SQLException e) {
            opened.close();
            throw e;
        }
    }

    /** Replaces the connection if its node has failed while it was idle. */
    void reconnectIfLost() throws SQLException {
        if (!connection().isValid(VALIDATION_TIMEOUT_SECONDS)) {
            database.close();
            database = openDatabase(url, hostIndex + 1);
        }
    }

    Connection connection() {
        return database.connection();
    }

    void execute(String sql) throws SQLException {
        database.execute(sql);
    }

    Source connectToSource(DatabaseUrl sourceUrl) throws SQLException {
        return new Source(sourceUrl, database.fetchClusterId());
    }

    Catalog fetchCatalog() throws SQLException {
        return database.fetchCatalog();
    }

    static @Nullable Table findTable(Catalog catalog, SourceTable table) {
        return catalog.findTable(Namespace.toStoredName(table.schema(), table.name()));
    }

    void createState() throws SQLException {
        execute("""
                BEGIN;
                CREATE SCHEMA lockstep_follow;
                CREATE TABLE %1$s (name text PRIMARY KEY, phase text NOT NULL, applied_lsn text NOT NULL,
                  source_commit_time timestamptz, excluded_tables text[] NOT NULL);
                CREATE TABLE %2$s (oid bigint PRIMARY KEY, definition text NOT NULL);
                ALTER TABLE %1$s SET (followed = true);
                ALTER TABLE %2$s SET (followed = true);
                INSERT INTO %1$s VALUES ('source', 'COPYING', '0/0', NULL, '{}');
                COMMIT""".formatted(PROGRESS_TABLE, DEFINITIONS_TABLE));
    }

    Optional<Progress> fetchProgress() throws SQLException {
        try {
            return Sql.query(
                            connection(),
                            row -> new Progress(
                                    Phase.valueOf(row.getString(1)),
                                    Sql.parseLsn(row.getString(2)),
                                    row.getString(3),
                                    List.of((String[]) row.getArray(4).getArray())),
                            "SELECT phase, applied_lsn, source_commit_time::text, excluded_tables FROM "
                                    + PROGRESS_TABLE + " WHERE name = 'source'")
                    .stream()
                    .findFirst();
        } catch (SQLException e) {
            if (SqlState.UNDEFINED_TABLE.equals(e.getSQLState())
                    || SqlState.INVALID_SCHEMA_NAME.equals(e.getSQLState())) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Like {@link #fetchProgress}, for a command that needs a complete copy. */
    Progress requireProgress() throws SQLException {
        return fetchProgress()
                .filter(progress -> progress.phase != Phase.COPYING)
                .orElseThrow(
                        () -> new CannotFollowException("lockstep follow has not copied a database into this cluster"));
    }

    void setExcludedNames(List<String> names) throws SQLException {
        Sql.execute(
                connection(), "UPDATE " + PROGRESS_TABLE + " SET excluded_tables = ? WHERE name = 'source'", (Object)
                        names.toArray(String[]::new));
    }

    void setPhase(Phase phase) throws SQLException {
        Sql.execute(connection(), "UPDATE " + PROGRESS_TABLE + " SET phase = ? WHERE name = 'source'", phase.name());
    }

    /** Returns the followed tables by their OID in the source. */
    Map<Long, SourceTable> fetchDefinitions() throws SQLException {
        Map<Long, SourceTable> tables = new TreeMap<>();
        Sql.queryTexts(connection(), "SELECT definition FROM " + DEFINITIONS_TABLE).stream()
                .map(SourceTable::parseJson)
                .forEach(table -> tables.put(table.oid(), table));
        return tables;
    }

    /** Waits until the cluster has the transactions before {@code lsn}, for as long as the follower makes progress. */
    Progress awaitLsn(long lsn) throws SQLException, InterruptedException {
        Stopwatch sinceProgress = Stopwatch.createStarted();
        Progress progress = requireProgress();
        while (progress.appliedLsn < lsn) {
            if (progress.phase != Phase.FOLLOWING || sinceProgress.elapsed().compareTo(Database.WAIT_TIMEOUT) > 0) {
                throw new CannotFollowException(
                        "the cluster stays at LSN %s and does not reach %s; is lockstep follow running?"
                                .formatted(Sql.formatLsn(progress.appliedLsn), Sql.formatLsn(lsn)));
            }
            Thread.sleep(5);
            long previousLsn = progress.appliedLsn;
            progress = requireProgress();
            if (progress.appliedLsn > previousLsn) {
                sinceProgress.reset().start();
            }
        }
        return progress;
    }

    void dropStagingTables() throws SQLException {
        for (String name : Sql.queryTexts(
                connection(),
                "SELECT format('%I.%I', schemaname, tablename) FROM pg_tables WHERE tablename ~ ?",
                "^" + SourceTable.STAGING_PREFIX + "[0-9]+$")) {
            execute("DROP TABLE " + name);
        }
    }

    /** Tries {@code statements} in a block, which applies no DDL before its commit. */
    boolean acceptsDefinitions(List<String> statements) throws SQLException {
        boolean isAccepted = true;
        try {
            execute("BEGIN; " + String.join(";\n", statements));
        } catch (SQLException e) {
            if (RetryingConnection.isTransient(e)) {
                throw e;
            }
            isAccepted = false;
        }
        execute("ROLLBACK");
        return isAccepted;
    }

    /** Returns the statements that make every followed table writable, and drop the follower's indexes. */
    String formatRelease() throws SQLException {
        Catalog catalog = fetchCatalog();
        Namespace namespace = new Namespace(catalog, List.of());
        return Stream.concat(
                        catalog.indexes().stream()
                                .filter(index -> namespace
                                        .getLocalName(index.name())
                                        .startsWith(SourceTable.LOOKUP_INDEX_PREFIX))
                                .map(index -> "DROP INDEX " + namespace.formatQualifiedName(index.name()) + ";\n"),
                        catalog.tables().stream()
                                .filter(Table::isFollowed)
                                .map(table -> "ALTER TABLE " + namespace.formatQualifiedName(table.name())
                                        + " SET (followed = false);\n"))
                .collect(Collectors.joining());
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }
}
