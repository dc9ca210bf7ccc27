package io.lockstep.testing.ddl;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.testing.simulator.SqlClient;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** A session of {@link DdlWorkload} on a real node. */
final class JdbcDdlClient implements DdlClient {
    private final Connection connection;
    private final RandomGenerator random;
    private final Runnable onTargetRequest;
    private final Set<String> allowedErrors = new HashSet<>();

    JdbcDdlClient(Connection connection, RandomGenerator random, Runnable onTargetRequest) {
        this.connection = connection;
        this.random = random;
        this.onTargetRequest = onTargetRequest;
    }

    @Override
    public void allowErrors(String... sqlStates) {
        Collections.addAll(allowedErrors, sqlStates);
    }

    @Override
    public Response tryExecute(List<String> statements) {
        String sql = String.join(";", statements);
        try (Statement statement = connection.createStatement()) {
            List<String> rows = statement.execute(sql) ? readRows(statement.getResultSet()) : List.of();
            return new Response(List.of(rows), List.of(), List.of(), null, null);
        } catch (SQLException e) {
            return checkError(sql, e);
        }
    }

    @Override
    public void copyRows(String sql, Consumer<String> listener) {
        try {
            CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql);
            for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
                listener.accept(new String(row, UTF_8).stripTrailing());
            }
        } catch (SQLException e) {
            checkError(sql, e);
        }
    }

    @Override
    public void scheduleCancel(Duration maxDelay) {
        allowErrors("57014");
        Thread.startVirtualThread(() -> {
            sleepUpTo(maxDelay);
            try {
                connection.unwrap(PGConnection.class).cancelQuery();
            } catch (SQLException _) {
                // The session has ended.
            }
        });
    }

    @Override
    public void sleepUpTo(Duration maxDuration) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(random.nextLong(maxDuration.toNanos())));
    }

    @Override
    public void recordTargetRequest() {
        onTargetRequest.run();
    }

    private Response checkError(String sql, SQLException error) {
        // The driver reports 08003 once the server has closed the connection.
        String sqlState = error.getSQLState().equals("08003") ? SqlClient.CONNECTION_FAILURE : error.getSQLState();
        Response response = new Response(List.of(), List.of(), List.of(), sqlState, error.getMessage());
        checkState(
                response.isTransientError() || allowedErrors.contains(sqlState),
                "unexpected error %s (%s) for %s",
                sqlState,
                error.getMessage(),
                sql);
        return response;
    }

    private static List<String> readRows(ResultSet result) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner(",");
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                row.add(result.getString(column));
            }
            rows.add(row.toString());
        }
        return rows;
    }
}
