package io.lockstep.bench.data;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import io.lockstep.client.DatabaseUrl;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Questions to the server under test. */
public final class Servers {
    private Servers() {}

    public static boolean isLockstep(Connection connection) throws SQLException {
        return connection.unwrap(PGConnection.class).getParameterStatus("lockstep.token") != null;
    }

    /** Widens a URL with one Lockstep node to all live gateways. A URL with several hosts is taken literally. */
    public static DatabaseUrl discoverHosts(DatabaseUrl url) throws SQLException {
        if (url.hosts().size() > 1) {
            return url;
        }
        List<HostAndPort> hosts = new ArrayList<>();
        try (Connection connection = url.connect();
                Statement statement = connection.createStatement()) {
            if (isLockstep(connection)) {
                ResultSet nodes = statement.executeQuery(
                        "SELECT sql_address FROM lockstep.nodes WHERE state <> 'down' AND sql_port > 0 AND roles LIKE '%gateway%' ORDER BY node_id");
                while (nodes.next()) {
                    hosts.add(HostAndPort.fromString(nodes.getString(1)));
                }
            }
        }
        return hosts.isEmpty() ? url : url.withHosts(hosts);
    }

    /** Returns the {@code lockstep.read_consistency} of a new session, or null for PostgreSQL. */
    public static @Nullable String queryReadConsistency(DatabaseUrl url) throws SQLException {
        try (Connection connection = url.connect();
                Statement statement = connection.createStatement();
                ResultSet result =
                        statement.executeQuery("SELECT current_setting('lockstep.read_consistency', true)")) {
            return result.next() ? result.getString(1) : null;
        }
    }

    public static long queryLong(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            checkState(result.next(), "%s returned no row", sql);
            return result.getLong(1);
        }
    }
}
