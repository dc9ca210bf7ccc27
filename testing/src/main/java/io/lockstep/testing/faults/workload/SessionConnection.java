package io.lockstep.testing.faults.workload;

import io.lockstep.client.DatabaseUrl;
import io.lockstep.testing.faults.history.Call;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** A session that carries its token from node to node, and reconnects after an error. */
final class SessionConnection implements AutoCloseable {
    /** The statements of one operation. */
    interface Action {
        void runStatements(Connection connection) throws SQLException;
    }

    private final Recording recording;
    private final Duration socketTimeout;
    private @Nullable Connection connection;
    private int hostIndex;
    private long sessionId;
    private String token = "";
    private String readConsistency = "session";
    private boolean hasSentSettings;

    SessionConnection(Recording recording, Duration socketTimeout) {
        this.recording = recording;
        this.socketTimeout = socketTimeout;
        sessionId = recording.allocateId();
    }

    String getToken() {
        return token;
    }

    void selectHost(int newHostIndex) {
        close();
        hostIndex = newHostIndex;
    }

    void startSession(String initialToken, boolean readsLatest) {
        sessionId = recording.allocateId();
        token = initialToken;
        readConsistency = readsLatest ? "latest" : "session";
        hasSentSettings = false;
    }

    Call runAction(Action action) {
        long startMicros = recording.getTimeMicros();
        try {
            Connection current = prepareConnection();
            startMicros = recording.getTimeMicros();
            action.runStatements(current);
            token = Objects.requireNonNullElse(
                    current.unwrap(PGConnection.class).getParameterStatus("lockstep.token"), token);
            return new Call(sessionId, hostIndex, startMicros, recording.getTimeMicros(), Call.SUCCESS, "");
        } catch (SQLException e) {
            close();
            return new Call(
                    sessionId,
                    hostIndex,
                    startMicros,
                    recording.getTimeMicros(),
                    String.valueOf(e.getSQLState()),
                    String.valueOf(e.getMessage()));
        }
    }

    static List<String> queryStrings(Connection connection, String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            for (boolean hasRows = statement.execute(sql); hasRows; hasRows = statement.getMoreResults()) {
                ResultSet rows = statement.getResultSet();
                while (rows.next()) {
                    values.add(rows.getString(1));
                }
            }
        }
        return values;
    }

    @Override
    public void close() {
        try {
            if (connection != null) {
                connection.close();
            }
        } catch (SQLException _) {
            // The connection is already broken.
        }
        connection = null;
        hasSentSettings = false;
    }

    private Connection prepareConnection() throws SQLException {
        if (connection == null) {
            DatabaseUrl url = recording.url();
            // As a parameter, the timeout also covers the login, during which a node may lose power.
            // With a single host the driver cannot fail over, so the history names the node that answered.
            connection = url.withHosts(List.of(url.getHost(hostIndex))).connect(0, socketTimeout);
        }
        if (!hasSentSettings) {
            queryStrings(
                    connection,
                    "SET lockstep.session = '%s'; SET lockstep.read_consistency = '%s'"
                            .formatted(token, readConsistency));
            hasSentSettings = true;
        }
        return connection;
    }
}
