package io.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.BaseEncoding;
import com.google.common.net.HostAndPort;
import io.lockstep.client.ConnectionOptions;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.server.http.HttpListener.Request;
import io.lockstep.server.http.HttpListener.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Serves the console's data. It logs in to this node's SQL port as the visitor, so SQL's users are the only ones. */
final class ConsoleStatusHandler implements HttpListener.Handler {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String BASIC_SCHEME = "Basic ";
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);

    /** Below the socket's timeout, so that the connection can still read the nodes afterwards. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

    private static final Map<String, String> CLUSTER_QUERIES = ImmutableMap.of(
            "positions",
            "SELECT view_name, shard_id, min(cut) AS cut, min(applied_index) AS applied_index, max(lag_ms) AS lag_ms,"
                    + " count(*) AS replica_count FROM lockstep.view_positions GROUP BY 1, 2 ORDER BY 1, 2",
            "builds",
            "SELECT * FROM lockstep.view_builds WHERE state <> 'retired' ORDER BY view_name",
            "audits",
            "SELECT * FROM lockstep.audits WHERE is_current ORDER BY finished_at DESC",
            "audit_status",
            "SELECT * FROM lockstep.audit_status",
            "traffic",
            "SELECT * FROM lockstep.traffic",
            "statements",
            "SELECT query, sum(calls)::int8 AS calls, sum(total_exec_time) AS total_ms FROM pg_stat_statements"
                    + " WHERE query !~ 'FROM (lockstep[.]|pg_stat_statements)' GROUP BY 1 ORDER BY 3 DESC LIMIT 200");

    private final HostAndPort sqlAddress;

    /** A request can wait for the SQL port for seconds, so these must leave connections for the health checks. */
    private final Semaphore requestPermits = new Semaphore(HttpListener.MAX_CONNECTION_COUNT / 2);

    ConsoleStatusHandler(InetSocketAddress sqlAddress) {
        InetAddress host = sqlAddress.getAddress().isAnyLocalAddress()
                ? InetAddress.getLoopbackAddress()
                : sqlAddress.getAddress();
        this.sqlAddress = HostAndPort.fromParts(host.getHostAddress(), sqlAddress.getPort());
    }

    @Override
    public Response handleRequest(Request request) throws IOException {
        List<String> credentials = parseCredentials(request.authorization());
        if (credentials.size() != 2 || credentials.contains("")) {
            return Response.ofText(401, "A user and a password are required.");
        }
        DatabaseUrl url = new DatabaseUrl(
                List.of(sqlAddress),
                credentials.getFirst(),
                credentials.getLast(),
                "lockstep",
                new ConnectionOptions(Map.of()));
        if (!requestPermits.tryAcquire()) {
            return Response.ofText(503, "Too many status requests are running.");
        }
        try (Connection connection = url.connect(0, SOCKET_TIMEOUT)) {
            return new Response(200, "application/json", JSON.writeValueAsString(collectStatus(connection)));
        } catch (SQLException e) {
            boolean isAuthorizationError = Strings.nullToEmpty(e.getSQLState()).startsWith("28");
            return Response.ofText(isAuthorizationError ? 401 : 503, String.valueOf(e.getMessage()));
        } finally {
            requestPermits.release();
        }
    }

    private Map<String, Object> collectStatus(Connection connection) throws SQLException {
        Map<String, Object> status = new LinkedHashMap<>();
        try {
            addControllerStatus(connection, status);
        } catch (SQLException e) {
            status.put("error", String.valueOf(e.getMessage()));
        }
        // These come last, because the controller's queries may have waited for nodes that are down by now. They stay
        // readable without the controller, which is when an operator needs them most.
        status.put("nodes", queryRows(connection, "SELECT * FROM lockstep.nodes ORDER BY node_id"));
        status.put("shards", queryRows(connection, "SELECT * FROM lockstep.shards ORDER BY shard_id"));
        return status;
    }

    private static void addControllerStatus(Connection connection, Map<String, Object> status) throws SQLException {
        if (queryRows(connection, "SELECT state FROM lockstep.nodes").stream()
                .anyMatch(node -> ClusterNode.UNKNOWN_STATE.equals(node.get("state")))) {
            status.put("error", "this node has no contact with the controller");
            return;
        }
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = " + QUERY_TIMEOUT.toMillis());
        }
        for (Map.Entry<String, String> query : CLUSTER_QUERIES.entrySet()) {
            status.put(query.getKey(), queryRows(connection, query.getValue()));
        }
    }

    private static List<Map<String, Object>> queryRows(Connection connection, String sql) throws SQLException {
        List<Map<String, Object>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                Map<String, Object> row = new LinkedHashMap<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.put(result.getMetaData().getColumnLabel(column), result.getObject(column));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    private static List<String> parseCredentials(@Nullable String header) {
        String encoded =
                header != null && header.startsWith(BASIC_SCHEME) ? header.substring(BASIC_SCHEME.length()) : "";
        return BaseEncoding.base64().canDecode(encoded)
                ? Splitter.on(':')
                        .limit(2)
                        .splitToList(new String(BaseEncoding.base64().decode(encoded), UTF_8))
                : List.of();
    }
}
