package io.lockstep.jdbc;

import java.io.InputStream;
import java.io.Reader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls that have configured a statement, from which it can be created again on any connection. */
final class StatementRecording {
    private static final String TOKEN_PREFIX = "SELECT set_config('lockstep.token', ?, false); ";

    private static final int MAX_BATCH_ROWS = 1024;

    private final Invocation creation;
    private final Map<String, Invocation> options = new LinkedHashMap<>();
    private final Map<Integer, Invocation> parameters = new HashMap<>();
    private final List<Map<Integer, Invocation>> batchRows = new ArrayList<>();
    private boolean hasUnrecordedBatch;

    StatementRecording(Invocation creation) {
        this.creation = creation;
    }

    /** Returns the SQL of a prepared statement, or else the empty string. */
    String getSql() {
        return creation.getName().equals("createStatement") ? "" : (String) creation.arguments()[0];
    }

    void record(Invocation call) {
        if (call.getName().equals("clearParameters")) {
            parameters.clear();
        } else if (call.getName().equals("addBatch")) {
            recordBatchRow(call);
        } else if (call.getName().endsWith("Batch")) {
            batchRows.clear();
            hasUnrecordedBatch = false;
        } else if (call.getName().startsWith("set") && call.method().getDeclaringClass() == PreparedStatement.class) {
            parameters.put((Integer) call.arguments()[0], call.copyArguments());
        } else if (call.getName().startsWith("set")) {
            options.put(call.getName(), call);
        }
    }

    /** Returns a parameter of the first row of the batch, or else the current one. */
    @Nullable
    Object findParameter(int index) {
        Invocation setter = (batchRows.isEmpty() ? parameters : batchRows.get(0)).get(index);
        return setter == null ? null : setter.arguments()[1];
    }

    /** Returns whether the result sets write through their own connection. */
    boolean isUpdatable() {
        int concurrencyIndex = creation.getName().equals("createStatement") ? 1 : 2;
        return creation.arguments().length > concurrencyIndex
                && creation.arguments()[concurrencyIndex].equals(ResultSet.CONCUR_UPDATABLE);
    }

    /** Returns false for a callable statement, an unrecorded batch, and a stream parameter, which can be read only once. */
    boolean isRepeatable() {
        return !hasUnrecordedBatch
                && !creation.getName().equals("prepareCall")
                && parameters.values().stream()
                        .map(setter -> setter.arguments()[1])
                        .noneMatch(value -> value instanceof InputStream || value instanceof Reader);
    }

    /** Returns false if generated keys or result set options were requested, which apply to every part of the SQL. */
    boolean acceptsTokenPrefix() {
        return creation.arguments().length == 1 && isRepeatable();
    }

    Statement createOn(Connection connection) throws SQLException {
        return configure((Statement) creation.applyTo(connection), 0);
    }

    /** Creates a statement whose first result is that of merging {@code token}, so that both share one round trip. */
    PreparedStatement createWithToken(Connection connection, SessionToken token) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(TOKEN_PREFIX + getSql());
        statement.setString(1, token.encode());
        return configure(statement, 1);
    }

    private <T extends Statement> T configure(T statement, int parameterShift) throws SQLException {
        for (Invocation option : options.values()) {
            option.applyTo(statement);
        }
        for (Map<Integer, Invocation> row : batchRows) {
            bindParameters(statement, row, parameterShift);
            ((PreparedStatement) statement).addBatch();
        }
        bindParameters(statement, parameters, parameterShift);
        return statement;
    }

    private void recordBatchRow(Invocation call) {
        hasUnrecordedBatch |= call.arguments().length > 0
                || batchRows.size() == MAX_BATCH_ROWS
                || !parameters.values().stream().allMatch(Invocation::hasStableArguments);
        if (!hasUnrecordedBatch) {
            batchRows.add(Map.copyOf(parameters));
        }
    }

    private static void bindParameters(Statement statement, Map<Integer, Invocation> setters, int parameterShift)
            throws SQLException {
        for (Map.Entry<Integer, Invocation> parameter : setters.entrySet()) {
            Object[] arguments = parameter.getValue().arguments().clone();
            arguments[0] = parameter.getKey() + parameterShift;
            new Invocation(parameter.getValue().method(), arguments).applyTo(statement);
        }
    }
}
