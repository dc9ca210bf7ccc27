package io.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.SqlType;
import java.time.ZoneOffset;
import java.util.List;

/** Acknowledges each message. Every statement has the parameters (bigint, text), and the portal "failing" fails. */
record AcknowledgingHandler(PgConnection connection) implements FrontendHandler {
    @Override
    public void onQuery(String sql) {
        onSync();
    }

    @Override
    public void onParse(String statementName, String sql, int[] parameterTypeOids) {
        BackendMessages.writeParseComplete(getOutput());
    }

    @Override
    public void onBind(BindMessage message) {
        PackedParameters parameters = new PackedParameters();
        message.readParameters(List.of(SqlType.BIGINT, SqlType.TEXT), ZoneOffset.UTC, parameters);
        assertThat(parameters.decode()).hasSize(2);
        var _ = message.readResultFormats(2, FormatCodes.TEXT);
        BackendMessages.writeBindComplete(getOutput());
    }

    @Override
    public void onDescribeStatement(String statementName) {
        BackendMessages.writeNoData(getOutput());
    }

    @Override
    public void onDescribePortal(String portalName) {
        BackendMessages.writeNoData(getOutput());
    }

    @Override
    public void onExecute(String portalName, int maxRowCount) {
        if (portalName.equals("failing")) {
            throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
        }
        BackendMessages.writeCommandComplete(getOutput(), "SELECT", 0);
    }

    @Override
    public void onCloseStatement(String statementName) {
        BackendMessages.writeCloseComplete(getOutput());
    }

    @Override
    public void onClosePortal(String portalName) {
        BackendMessages.writeCloseComplete(getOutput());
    }

    @Override
    public void onFlush() {
        connection.output().requestFlush();
    }

    @Override
    public void onSync() {
        BackendMessages.writeReadyForQuery(getOutput(), 'I');
        onFlush();
    }

    @Override
    public void onError(Throwable failure) {
        if (!(failure instanceof SqlException e)) {
            throw new AssertionError("a message caused an exception other than SqlException", failure);
        }
        if (connection.sendError(e.error())) {
            onSync();
        }
    }

    @Override
    public void onDisconnect() {}

    private ByteWriter getOutput() {
        return connection.output().writer();
    }
}
