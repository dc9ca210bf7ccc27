package io.lockstep.cli.follow;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import io.lockstep.client.DatabaseUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A connection to the PostgreSQL server. The publication and the replication slot of a cluster have the same name. */
final class Source implements AutoCloseable {
    private static final int MIN_MAJOR_VERSION = 14;
    private static final Pattern STANDBY_NAME = Pattern.compile("\"((?:[^\"]|\"\")*)\"|[^\\s,()]+");
    private static final String TABLES_QUERY = Sql.loadQuery("tables.sql");
    private static final String PARTITIONS_QUERY = Sql.loadQuery("partitions.sql");
    private static final String NEW_PARTITIONS_QUERY = Sql.loadQuery("new-partitions.sql");
    private static final String ENUMS_QUERY = """
            SELECT nspname, typname, array(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)
            FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE typtype = 'e' ORDER BY t.oid""";

    /** Makes values and definitions print as Lockstep reads them, and a row that a policy would hide an error. */
    private static final String SETTINGS = """
            SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;
            SET standard_conforming_strings = on; SET search_path = ''; SET row_security = off; SET jit = off;
            SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0""";

    record EnumType(String schema, String name, List<String> labels) {}

    /** The tables that are not excluded, by OID, and all enums. */
    record Schema(Map<Long, SourceTable> tables, List<EnumType> enums) {}

    record Slot(long confirmedLsn, boolean isLost, boolean isActive, long retainedBytes) {}

    /** A snapshot, with the low 32 bits of its transaction ids, as the stream has them. */
    record VisibleTransactions(int firstUnfinishedId, Set<Integer> runningIds) {
        boolean contains(int transactionId) {
            // The subtraction orders the ids across their wraparound.
            return transactionId - firstUnfinishedId < 0 && !runningIds.contains(transactionId);
        }
    }

    private final DatabaseUrl url;
    private final String slotName;
    private final Connection connection;

    Source(DatabaseUrl url, long clusterId) throws SQLException {
        this.url = url;
        slotName = "lockstep_%016x".formatted(clusterId);
        connection = openConnection(Map.of());
    }

    Connection connection() {
        return connection;
    }

    String slotName() {
        return slotName;
    }

    Connection openReplicationConnection() throws SQLException {
        return openConnection(
                Map.of("replication", "database", "preferQueryMode", "simple", "assumeMinServerVersion", "10"));
    }

    Connection openConnection(Map<String, String> properties) throws SQLException {
        Connection opened = url.connect(0, Duration.ZERO, properties);
        try (Statement statement = opened.createStatement()) {
            int version = opened.getMetaData().getDatabaseMajorVersion();
            if (version < MIN_MAJOR_VERSION) {
                throw new CannotFollowException(
                        "the source has PostgreSQL " + version + ", but needs " + MIN_MAJOR_VERSION + " or later");
            }
            statement.execute(SETTINGS);
            return opened;
        } catch (SQLException e) {
            opened.close();
            throw e;
        }
    }

    /** A replication stream cannot tell a silent server from an idle one. */
    void checkConnection() throws SQLException {
        Sql.execute(connection, "SELECT");
    }

    void checkWalLevel() throws SQLException {
        String level = Sql.queryTexts(connection, "SHOW wal_level").getFirst();
        if (!level.equals("logical")) {
            throw new CannotFollowException(
                    "the source has wal_level = " + level + "; set it to logical, and restart the server");
        }
    }

    /** A commit that waited for this command would never end, since the command waits until that commit is visible. */
    void checkAsynchronous() throws SQLException {
        List<String> settings = Sql.queryTexts(
                connection,
                "VALUES (current_setting('synchronous_standby_names')), (current_setting('application_name'))");
        String standbyNames = settings.getFirst();
        String applicationName = settings.getLast();
        if (STANDBY_NAME
                .matcher(standbyNames)
                .results()
                .map(match ->
                        match.group(1) == null ? match.group() : match.group(1).replace("\"\"", "\""))
                .anyMatch(name -> name.equals("*") || name.equalsIgnoreCase(applicationName))) {
            throw new CannotFollowException(
                    "the source's synchronous_standby_names = '%s' would make this command (application_name '%s') a synchronous standby; list only the names of the real standbys there"
                            .formatted(standbyNames, applicationName));
        }
    }

    VisibleTransactions fetchVisibleTransactions() throws SQLException {
        return Sql.query(
                        connection,
                        row -> new VisibleTransactions(
                                (int) row.getLong(1),
                                Stream.of((Long[]) row.getArray(2).getArray())
                                        .map(Long::intValue)
                                        .collect(Collectors.toSet())),
                        "SELECT pg_snapshot_xmax(s)::text::bigint, array(SELECT pg_snapshot_xip(s)::text::bigint) FROM pg_current_snapshot() s")
                .getFirst();
    }

    /** Takes the lock that one follower of the cluster holds while it is connected. */
    boolean tryLock() throws SQLException {
        return Sql.query(
                        connection,
                        row -> row.getBoolean(1),
                        "SELECT pg_try_advisory_lock(hashtextextended(?, 0))",
                        slotName)
                .getFirst();
    }

    Schema fetchSchema(Collection<String> excludedNames) throws SQLException {
        Map<Long, SourceTable> tables = new TreeMap<>();
        fetchTables(connection, 0).stream()
                .filter(table -> !table.matchesAny(excludedNames))
                .forEach(table -> tables.put(table.oid(), table));
        return new Schema(tables, fetchEnums());
    }

    List<EnumType> fetchEnums() throws SQLException {
        return Sql.query(
                connection,
                row -> new EnumType(row.getString(1), row.getString(2), List.of((String[])
                        row.getArray(3).getArray())),
                ENUMS_QUERY);
    }

    /** Returns the table {@code oid}, or all tables for 0, as {@code reader} sees them. */
    List<SourceTable> fetchTables(Connection reader, long oid) throws SQLException {
        return addPartitions(
                reader, Sql.query(reader, row -> SourceTable.parseJson(row.getString(1)), TABLES_QUERY, slotName, oid));
    }

    /** Returns the current definitions of those {@code tables} that have been rewritten or truncated. It waits for no lock. */
    List<SourceTable> fetchRewrittenTables(Collection<SourceTable> tables) throws SQLException {
        List<Long> oids = Sql.query(
                connection,
                row -> row.getLong(1),
                "SELECT oid::bigint FROM unnest(?::oid[], ?::oid[]) stored (oid, file_node) JOIN pg_class USING (oid) WHERE relfilenode <> file_node",
                tables.stream().mapToLong(SourceTable::oid).toArray(),
                tables.stream().mapToLong(SourceTable::fileNode).toArray());
        List<SourceTable> rewritten = new ArrayList<>();
        for (long oid : oids) {
            rewritten.addAll(fetchTables(connection, oid));
        }
        return rewritten;
    }

    /** Returns {@code tables} with their partitions as of a position after every transaction that a stream has sent. */
    List<SourceTable> refreshPartitions(List<SourceTable> tables) throws SQLException {
        // The stream can pass a transaction that only changes partitions before it is visible. This waits for its
        // locks.
        Sql.execute(connection, "SELECT count(*) FROM unnest(?::oid[]) roots (oid), pg_partition_tree(oid)", (Object)
                listPartitionedOids(tables));
        return addPartitions(connection, tables);
    }

    private static List<SourceTable> addPartitions(Connection reader, List<SourceTable> tables) throws SQLException {
        long[] oids = listPartitionedOids(tables);
        if (oids.length == 0) {
            return tables;
        }
        ListMultimap<Long, SourceTable.Partition> partitionsByOid = ImmutableListMultimap.copyOf(Sql.query(
                reader,
                row -> Map.entry(
                        row.getLong(1),
                        new SourceTable.Partition(
                                row.getLong(2), row.getString(3), row.getString(4), row.getBoolean(5))),
                PARTITIONS_QUERY,
                (Object) oids));
        return tables.stream()
                .map(table -> table.withPartitions(partitionsByOid.get(table.oid())))
                .toList();
    }

    private static long[] listPartitionedOids(List<SourceTable> tables) {
        return tables.stream()
                .filter(SourceTable::isPartitioned)
                .mapToLong(SourceTable::oid)
                .toArray();
    }

    /** Returns whether the stream has every row that the new partitions {@code oids} of one table have ever had. */
    boolean areFullyReplicated(Collection<Long> oids) throws SQLException {
        return oids.isEmpty()
                || Sql.query(connection, row -> row.getBoolean(1), NEW_PARTITIONS_QUERY, (Object) Longs.toArray(oids))
                        .getFirst();
    }

    /** Returns an LSN that follows every transaction that has committed, and that a stream reaches even if the source is idle. */
    long writeMarker() throws SQLException {
        return Sql.parseLsn(Sql.queryTexts(connection, "SELECT pg_logical_emit_message(true, 'lockstep', '')")
                .getFirst());
    }

    long fetchCurrentLsn() throws SQLException {
        return Sql.parseLsn(
                Sql.queryTexts(connection, "SELECT pg_current_wal_lsn()").getFirst());
    }

    Optional<Slot> fetchSlot() throws SQLException {
        return Sql.query(
                        connection,
                        row -> new Slot(row.getLong(1), row.getBoolean(2), row.getBoolean(3), row.getLong(4)),
                        """
                        SELECT confirmed_flush_lsn - '0/0', wal_status = 'lost', active, pg_current_wal_lsn() - restart_lsn
                        FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()""",
                        slotName)
                .stream()
                .findFirst();
    }

    /** Removes the slot, also while a follower uses it, and the publication. */
    void dropReplication() throws SQLException {
        Sql.execute(
                connection,
                "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots WHERE slot_name = ?",
                slotName);
        Sql.execute(
                connection,
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
                slotName);
        Sql.execute(connection, "DROP PUBLICATION IF EXISTS " + slotName);
    }

    void createPublication() throws SQLException {
        Sql.execute(connection, "CREATE PUBLICATION " + slotName + " WITH (publish_via_partition_root)");
    }

    /** Makes the stream send whole old rows. The source refuses updates of a published table that has neither those nor a key. */
    void setFullIdentity(SourceTable table) throws SQLException {
        // The application's statements queue behind this lock request. After the timeout, the follower tries again.
        Sql.execute(
                connection,
                "BEGIN; SET LOCAL lock_timeout = '200ms'; ALTER TABLE " + table.formatName()
                        + " REPLICA IDENTITY FULL; COMMIT");
    }

    void setPublished(SourceTable table, boolean isPublished) throws SQLException {
        if (table.isPublished() != isPublished) {
            Sql.execute(
                    connection,
                    "ALTER PUBLICATION %s %s TABLE %s"
                            .formatted(slotName, isPublished ? "ADD" : "DROP", table.formatName()));
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
