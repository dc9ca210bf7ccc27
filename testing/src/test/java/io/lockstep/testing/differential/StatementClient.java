package io.lockstep.testing.differential;

import io.lockstep.sql.SqlState;
import io.lockstep.testing.differential.Outcome.Result;
import io.lockstep.testing.differential.Outcome.Row;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.Field;
import org.postgresql.core.Oid;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.Tuple;
import org.postgresql.jdbc.PgResultSet;

/** Sends requests to one server in the manner of one kind of client. */
final class StatementClient implements AutoCloseable {
    enum Kind {
        /** The simple protocol, through pgjdbc's query executor, which unlike JDBC exposes command tags. */
        SIMPLE_PROTOCOL,
        PGJDBC,
        LOCKSTEP_DRIVER
    }

    private final Connection connection;
    private final Kind kind;

    StatementClient(String jdbcUrl, Kind kind) throws SQLException {
        this.kind = kind;
        connection = DriverManager.getConnection(jdbcUrl + "&socketTimeout=300&prepareThreshold=2"
                + (kind == Kind.SIMPLE_PROTOCOL ? "&preferQueryMode=simple" : ""));
    }

    Outcome execute(String sql) throws SQLException {
        return execute(Request.of(sql));
    }

    Outcome execute(Request request) throws SQLException {
        List<Result> results = new ArrayList<>();
        List<String> messages = new ArrayList<>();
        SQLException failure = null;
        try {
            if (request.copyData() != null) {
                results.add(copyRows(request.template(), request.copyData()));
            } else if (kind == Kind.SIMPLE_PROTOCOL) {
                executeSimpleQuery(String.join("; ", request.formatWithLiterals()), results, messages);
            } else if (!tryControlTransaction(request.template())) {
                executeStatement(request, results, messages);
            }
        } catch (SQLException e) {
            if (e.getSQLState() == null || connection.isClosed()) {
                throw e;
            }
            failure = e;
        }
        addWarnings(connection.getWarnings(), messages);
        connection.clearWarnings();
        if (failure == null) {
            return new Outcome(results, "", messages);
        }
        messages.add(String.valueOf(
                Objects.requireNonNullElse(failure.getNextException(), failure).getMessage()));
        // PostgreSQL 18 gave RESTRICT a SQLSTATE of its own. Lockstep follows version 15.
        boolean isNewRestrictState = failure.getSQLState().equals("23001")
                && connection.getMetaData().getDatabaseMajorVersion() >= 18;
        return new Outcome(
                List.of(), isNewRestrictState ? SqlState.FOREIGN_KEY_VIOLATION : failure.getSQLState(), messages);
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    /** Uses JDBC's transaction methods, because the Lockstep driver routes only the transactions that they start. */
    private boolean tryControlTransaction(String sql) throws SQLException {
        if (sql.equals("BEGIN")) {
            connection.setAutoCommit(false);
            return true;
        }
        if (connection.getAutoCommit() || !(sql.equals("COMMIT") || sql.equals("ROLLBACK"))) {
            return false;
        }
        try {
            if (sql.equals("COMMIT")) {
                connection.commit();
            } else {
                connection.rollback();
            }
        } finally {
            connection.setAutoCommit(true);
        }
        return true;
    }

    private Result copyRows(String sql, String data) throws SQLException {
        try {
            return new Result(
                    "",
                    connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(data)),
                    "",
                    List.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void executeStatement(Request request, List<Result> results, List<String> messages) throws SQLException {
        try (Statement statement = request.isPrepared()
                ? connection.prepareStatement(request.formatWithPlaceholders())
                : connection.createStatement()) {
            try {
                if (request.executions().size() > 1) {
                    for (int rowCount : executeBatch(statement, request)) {
                        results.add(new Result("", rowCount, "", List.of()));
                    }
                    return;
                }
                boolean hasRows = request.isPrepared()
                        ? bindValues(statement, request.executions().getFirst()).execute()
                        : statement.execute(request.formatWithLiterals().getFirst());
                for (; hasRows || statement.getUpdateCount() >= 0; hasRows = statement.getMoreResults()) {
                    results.add(
                            hasRows
                                    ? readResult(statement.getResultSet())
                                    : new Result("", statement.getUpdateCount(), "", List.of()));
                }
            } finally {
                addWarnings(statement.getWarnings(), messages);
            }
        }
    }

    private static int[] executeBatch(Statement statement, Request request) throws SQLException {
        for (int index = 0; index < request.executions().size(); index++) {
            if (request.isPrepared()) {
                bindValues(statement, request.executions().get(index)).addBatch();
            } else {
                statement.addBatch(request.formatWithLiterals().get(index));
            }
        }
        return statement.executeBatch();
    }

    private static PreparedStatement bindValues(Statement statement, List<Parameter> values) throws SQLException {
        PreparedStatement prepared = (PreparedStatement) statement;
        for (int index = 0; index < values.size(); index++) {
            values.get(index).bind(prepared, index + 1);
        }
        return prepared;
    }

    private void executeSimpleQuery(String sql, List<Result> results, List<String> messages) throws SQLException {
        var handler = new ResultHandlerBase() {
            private @Nullable Result rows;

            @Override
            public void handleResultRows(
                    Query query, Field[] fields, List<Tuple> tuples, @Nullable ResultCursor cursor) {
                try (Statement statement = connection.createStatement()) {
                    rows = readResult(statement.unwrap(BaseStatement.class).createDriverResultSet(fields, tuples));
                } catch (SQLException e) {
                    handleError(e);
                }
            }

            @Override
            public void handleCommandStatus(String tag, long rowCount, long insertOid) {
                results.add(
                        rows == null
                                ? new Result(tag, rowCount, "", List.of())
                                : new Result(tag, rows.rowCount(), rows.columns(), rows.rows()));
                rows = null;
            }

            @Override
            public void handleWarning(SQLWarning warning) {
                addWarnings(warning, messages);
            }
        };
        QueryExecutor executor = connection.unwrap(BaseConnection.class).getQueryExecutor();
        Query unsplitQuery = executor.createQuery(sql, false, false).query;
        executor.execute(
                unsplitQuery,
                null,
                handler,
                0,
                0,
                QueryExecutor.QUERY_SUPPRESS_BEGIN | QueryExecutor.QUERY_BOTH_ROWS_AND_STATUS);
    }

    private static Result readResult(ResultSet resultSet) throws SQLException {
        ResultSetMetaData metadata = resultSet.getMetaData();
        StringJoiner columns = new StringJoiner(", ");
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
            // The type's name would cost a catalog query inside the transaction under test.
            columns.add(metadata.getColumnLabel(column) + " "
                    + Oid.toString(resultSet.unwrap(PgResultSet.class).getColumnOID(column)));
        }
        List<Row> rows = new ArrayList<>();
        while (resultSet.next()) {
            Map<String, @Nullable String> values = new LinkedHashMap<>();
            for (int column = 1; column <= metadata.getColumnCount(); column++) {
                values.put(metadata.getColumnLabel(column), readValue(resultSet, column));
            }
            rows.add(new Row(values));
        }
        return new Result("", rows.size(), columns.toString(), rows);
    }

    /** Returns the same text whether the value arrived in text or in binary format. */
    private static @Nullable String readValue(ResultSet resultSet, int column) throws SQLException {
        return switch (resultSet.getObject(column)) {
            case null -> null;
            case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
            case BigDecimal number -> number.toPlainString();
            case Number number -> number.toString();
            case Boolean value -> value.toString();
            default -> resultSet.getString(column);
        };
    }

    private static void addWarnings(@Nullable SQLWarning first, List<String> messages) {
        for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
            messages.add(String.valueOf(warning.getMessage()));
        }
    }
}
