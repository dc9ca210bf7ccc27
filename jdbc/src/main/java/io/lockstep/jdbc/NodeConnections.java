package io.lockstep.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import java.net.URLEncoder;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.postgresql.PGProperty;
import org.postgresql.core.BaseConnection;
import org.postgresql.util.ServerErrorMessage;

/**
 * The physical connections behind one JDBC connection. The <em>primary</em> one holds transactions and session state;
 * the others are in auto-commit mode and run only routed statements. The primary is the <em>default</em> connection, except
 * from the start of a routed transaction until the next statement after it.
 */
final class NodeConnections {
    private static final Pattern UNAVAILABLE_STATES = Pattern.compile("08...|57P0.|53300");

    final SequenceRelay sequences = new SequenceRelay();

    private final Topology topology;
    private final Properties properties;
    private final SharedToken token;
    /** Concurrent, because another thread may close or abort the JDBC connection. */
    private final Map<HostAndPort, NodeConnection> connections = new ConcurrentHashMap<>();

    private final Map<List<Object>, Invocation> settings = new LinkedHashMap<>();
    private final int replicaOffset = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    private volatile NodeConnection primary;
    private volatile boolean isClosed;
    private NodeConnection defaultConnection;
    private boolean hasSessionState;
    private boolean isAutoCommit = true;

    /** How many objects are bound to the primary's socket, and would miss a transaction on another one. */
    private int pinCount;

    NodeConnections(Topology topology, Properties properties, SharedToken token) throws SQLException {
        this.topology = topology;
        this.properties = properties;
        this.token = token;
        defaultConnection = connectToAny();
        primary = defaultConnection;
    }

    NodeConnection getPrimary() {
        return primary;
    }

    /** Returns whether a statement would behave the same on a connection to another node. */
    boolean canRoute() throws SQLException {
        return !isClosed
                && !hasSessionState
                && (primary.connection.getAutoCommit() || pinCount == 0)
                && !primary.isInTransaction();
    }

    boolean hasSessionState() {
        return hasSessionState;
    }

    boolean isAutoCommit() {
        return isAutoCommit;
    }

    void setAutoCommit(boolean value) throws SQLException {
        try {
            primary.connection.setAutoCommit(value);
        } catch (SQLException failure) {
            closeIfOutcomeUnknown(failure);
            throw failure;
        }
        isAutoCommit = value;
        // Enabling auto-commit commits the open transaction.
        primary.collectToken();
    }

    void changePinCount(int difference) {
        pinCount += difference;
    }

    /** Moves the primary to one of {@code nodeIds}, or else to the default, unless it is pinned. Requires {@link #canRoute}. */
    void movePrimary(List<Integer> nodeIds) throws SQLException {
        NodeConnection target = selectConnection(nodeIds, defaultConnection);
        if (pinCount == 0 && !target.equals(primary)) {
            target.connection.setAutoCommit(isAutoCommit);
            primary.connection.setAutoCommit(true);
            primary = target;
        }
    }

    /** Records that SQL may have changed the primary's session in a way that the driver cannot repeat elsewhere. */
    void markSessionState() {
        hasSessionState = true;
        primary.forgetSentTokens();
        primary.forgetSettings();
    }

    /** Returns a connection to one of {@code nodeIds}, or else {@code fallback}. */
    NodeConnection selectConnection(List<Integer> nodeIds, NodeConnection fallback) {
        HostAndPort address =
                topology.chooseAddress(nodeIds, fallback.address, replicaOffset).orElse(fallback.address);
        try {
            return connect(address);
        } catch (SQLException failure) {
            topology.markFailed(address);
            return fallback;
        }
    }

    NodeConnection selectPositionSource(String sql, NodeConnection fallback) throws SQLException {
        return hasSessionState ? fallback : PositionSource.selectNode(sql, connections.values(), fallback);
    }

    /** A write whose outcome a node does not know could still commit after later ones that are routed elsewhere. */
    void closeIfOutcomeUnknown(SQLException failure) throws SQLException {
        if (isOutcomeUnknown(failure)) {
            closeAll();
        }
    }

    /** A node also gives 08007, with a hint, for a definite error that follows a partial commit. */
    static boolean isOutcomeUnknown(SQLException failure) {
        return ServerErrors.streamErrors(failure)
                .anyMatch(error -> "08007".equals(error.getSQLState())
                        && !ServerErrors.getField(error, ServerErrorMessage::getHint)
                                .equals("Nothing else has committed, or will commit."));
    }

    /** Closes the JDBC connection between two transactions if its URL now leads to another cluster. */
    void checkCluster() throws SQLException {
        if (topology.isReplaced() && !primary.isInTransaction()) {
            closeAll();
            throw new SQLException("the hosts of the URL now belong to another cluster; reconnect", "08003");
        }
    }

    /** Drops a broken connection. Returns whether the JDBC connection continues without it. */
    boolean recoverFrom(NodeConnection broken) throws SQLException {
        if (isClosed) {
            return false;
        }
        topology.markFailed(broken.address);
        connections.remove(broken.address, broken);
        sequences.forgetSession(broken);
        if (broken.equals(defaultConnection)) {
            try {
                defaultConnection = connectToAny();
            } catch (SQLException unavailable) {
                // Its SQLSTATE would misreport the outcome of the application's statement.
                closeAll();
                return false;
            }
        }
        if (broken.equals(primary)) {
            defaultConnection.connection.setAutoCommit(isAutoCommit);
            primary = defaultConnection;
        }
        return true;
    }

    /** Applies a setter of {@code java.sql.Connection} to all present and future connections. */
    void applySetting(Invocation setter) throws SQLException {
        setter.applyTo(primary.connection);
        boolean isKeyed = setter.getName().equals("setClientInfo") && setter.arguments().length == 2;
        settings.put(
                isKeyed ? List.of(setter.method(), setter.arguments()[0]) : List.of(setter.method()),
                setter.copyArguments());
        for (NodeConnection other : connections.values()) {
            if (!other.equals(primary)) {
                applyToSecondary(setter, other);
            }
        }
    }

    private void applyToSecondary(Invocation setter, NodeConnection secondary) throws SQLException {
        try {
            setter.applyTo(secondary.connection);
        } catch (SQLException failure) {
            if (!secondary.connection.isClosed() || !recoverFrom(secondary)) {
                throw failure;
            }
        }
    }

    /** Closes or aborts all connections. */
    void closeAll(Invocation closer) throws SQLException {
        isClosed = true;
        for (NodeConnection open : connections.values()) {
            closer.applyTo(open.connection);
        }
    }

    void closeAll() throws SQLException {
        isClosed = true;
        for (NodeConnection open : connections.values()) {
            open.connection.close();
        }
    }

    private NodeConnection connectToAny() throws SQLException {
        SQLException lastFailure = null;
        for (HostAndPort address : topology.listAddresses()) {
            try {
                return connect(address);
            } catch (SQLException failure) {
                if (topology.isReplaced()
                        || !UNAVAILABLE_STATES
                                .matcher(Strings.nullToEmpty(failure.getSQLState()))
                                .matches()) {
                    throw failure;
                }
                topology.markFailed(address);
                lastFailure = failure;
            }
        }
        throw requireNonNull(lastFailure);
    }

    private NodeConnection connect(HostAndPort address) throws SQLException {
        NodeConnection existing = connections.get(address);
        if (existing != null) {
            return existing;
        }
        String database = URLEncoder.encode(properties.getProperty(PGProperty.PG_DBNAME.getName(), ""), UTF_8);
        var connection = (BaseConnection) requireNonNull(
                new org.postgresql.Driver().connect("jdbc:postgresql://" + address + "/" + database, properties));
        try {
            for (Invocation setter : settings.values()) {
                setter.applyTo(connection);
            }
            var opened = new NodeConnection(address, connection, token);
            if (!topology.confirmCluster(
                    address, SessionToken.decode(opened.getReportedToken()).clusterId())) {
                throw new SQLException("the node at " + address + " belongs to another cluster", "08001");
            }
            opened.enableCommitReports();
            opened.collectToken();
            connections.put(address, opened);
            return opened;
        } catch (SQLException failure) {
            connection.close();
            throw failure;
        }
    }
}
