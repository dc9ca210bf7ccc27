package io.lockstep.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The calls that have configured a statement, from which it can be created again on any connection. */
final class StatementRecording {
    private static final String TOKEN_PREFIX = "SELECT set_config('lockstep.token', ?, false); ";

    private static final int MIN_RECORDED_ROWS = 1024;

    /** Bounds the heap that a longer batch takes besides pgjdbc's own copy. */
    private static final long MAX_BATCH_BYTES = 32 << 20;

    /** Other statements, such as SET TRANSACTION and DISCARD ALL, may have to be the first of their transaction. */
    private static final Pattern ACCESSES_ROWS =
            Pattern.compile("\\s*+(/\\*.*?\\*/\\s*)?(select|insert|update|delete|with)\\b", Pattern.CASE_INSENSITIVE);

    private final Invocation creation;
    private final Map<String, Invocation> options = new LinkedHashMap<>();
    private final Map<Integer, Invocation> parameters = new HashMap<>();
    private final List<Map<Integer, Invocation>> batchRows = new ArrayList<>();
    /** The calls of {@code addBatch} on a plain statement. */
    private final List<Invocation> batchStatements = new ArrayList<>();
    /** The parameters whose recorded value may differ from the one that was set, such as a stream. */
    private final BitSet unstableParameters = new BitSet();

    private int batchSize;
    private long batchBytes;
    private boolean hasUnrecordedBatch;
    private boolean closesOnCompletion;
    /** Calls on pgjdbc's own statement are not recorded. */
    private boolean isUnwrapped;

    StatementRecording(Invocation creation) {
        this.creation = creation;
    }

    /** Returns the SQL of a prepared statement, or else the empty string. */
    String getSql() {
        return creation.getName().equals("createStatement") ? "" : (String) creation.arguments()[0];
    }

    void record(Invocation call) throws SQLException {
        if (call.getName().equals("clearParameters")) {
            parameters.clear();
            unstableParameters.clear();
        } else if (call.getName().equals("closeOnCompletion")) {
            closesOnCompletion = true;
        } else if (call.getName().equals("unwrap")) {
            isUnwrapped = true;
        } else if (call.getName().equals("addBatch")) {
            recordBatchRow(call);
        } else if (call.getName().endsWith("Batch")) {
            batchRows.clear();
            batchStatements.clear();
            batchSize = 0;
            batchBytes = 0;
            hasUnrecordedBatch = false;
        } else if (call.getName().startsWith("set") && call.method().getDeclaringClass() == PreparedStatement.class) {
            parameters.put((Integer) call.arguments()[0], call.copyArguments());
            unstableParameters.set((Integer) call.arguments()[0], !call.hasStableArguments());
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

    /** Returns whether the statement was prepared with a flag or with columns for generated keys. */
    boolean requestsGeneratedKeys() {
        return creation.getName().equals("prepareStatement")
                && creation.arguments().length == 2
                && !Integer.valueOf(Statement.NO_GENERATED_KEYS).equals(creation.arguments()[1]);
    }

    /** Returns the SQL of a prepared statement, or else of the recorded part of the batch. */
    List<String> listBatchSql() {
        return batchStatements.isEmpty()
                ? List.of(getSql())
                : batchStatements.stream()
                        .map(call -> String.valueOf(call.arguments()[0]))
                        .toList();
    }

    /** Returns whether a statement created from this recording would behave as the original. */
    boolean isRepeatable() {
        return !hasUnrecordedBatch
                && unstableParameters.isEmpty()
                && !closesOnCompletion
                && !isUnwrapped
                && !creation.getName().equals("prepareCall");
    }

    /** Returns false if generated keys or result set options were requested, which apply to every part of the SQL. */
    boolean acceptsTokenPrefix() {
        return creation.arguments().length == 1
                && isRepeatable()
                && ACCESSES_ROWS.matcher(getSql()).lookingAt();
    }

    int getBatchSize() {
        return batchSize;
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
        for (Invocation addition : batchStatements) {
            addition.applyTo(statement);
        }
        bindParameters(statement, parameters, parameterShift);
        return statement;
    }

    private void recordBatchRow(Invocation call) {
        batchSize++;
        batchBytes += call.estimateBytes();
        for (Invocation setter : parameters.values()) {
            batchBytes += setter.estimateBytes();
        }
        hasUnrecordedBatch |=
                (batchSize > MIN_RECORDED_ROWS && batchBytes > MAX_BATCH_BYTES) || !unstableParameters.isEmpty();
        if (hasUnrecordedBatch) {
            return;
        }
        if (call.arguments().length > 0) {
            batchStatements.add(call);
        } else {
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
