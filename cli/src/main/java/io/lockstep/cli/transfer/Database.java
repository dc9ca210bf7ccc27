package io.lockstep.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lockstep.client.DatabaseUrl;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.sql.catalog.Table;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A connection for commands that move table data. Values are exchanged as text in UTC. */
public final class Database implements AutoCloseable {
    public static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

    private final Connection connection;

    private Database(Connection connection) {
        this.connection = connection;
    }

    /** Connects, preferring the host of {@code url} at {@code hostIndex} modulo the number of hosts. */
    public static Database connect(DatabaseUrl url, int hostIndex) throws SQLException {
        Database database = new Database(url.connect(hostIndex));
        database.execute("SET TimeZone = 'UTC'");
        database.execute("SET lockstep.atomicity = 'per_key'");
        database.execute("SET lockstep.wait_timeout = '" + WAIT_TIMEOUT.toSeconds() + "s'");
        return database;
    }

    public Connection connection() {
        return connection;
    }

    public CopyManager getCopyManager() throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }

    /** Throws unless this command can read and write the definitions and the rows of a cluster with {@code catalog}. */
    public static void checkFeatureVersion(Catalog catalog) {
        checkArgument(
                catalog.featureVersion() == FeatureVersion.LATEST,
                "the cluster has feature version %s, but this command has version %s; use the command of the cluster's release",
                catalog.featureVersion(),
                FeatureVersion.LATEST);
    }

    public void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Returns the catalog, which includes the users only for an administrator. */
    public Catalog fetchCatalog() throws SQLException {
        return Codec.of(Catalog.class).decode(fetchEncodedCatalog());
    }

    /** Returns the catalog in the encoding of the node's release. */
    public byte[] fetchEncodedCatalog() throws SQLException {
        return (byte[]) queryValue("SELECT definition FROM lockstep.catalog");
    }

    public long fetchClusterId() throws SQLException {
        return (Long) queryValue("SELECT cluster_id FROM lockstep.catalog");
    }

    private Object queryValue(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            checkState(rows.next(), "%s returned no row", sql);
            return rows.getObject(1);
        }
    }

    public static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** Without the schema, a name such as {@code pg_type} would denote a system table. */
    public static String qualifyName(String relationName) {
        return "public." + quoteIdentifier(relationName);
    }

    /** Returns {@code public."table" ("column", ...)}. */
    public static String formatTarget(Table table, List<Integer> columns) {
        return qualifyName(table.name()) + (columns.isEmpty() ? "" : " " + formatColumns(table, columns));
    }

    public static String formatColumns(Table table, List<Integer> columns) {
        return columns.stream()
                .map(column -> quoteIdentifier(table.columns().get(column).name()))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
