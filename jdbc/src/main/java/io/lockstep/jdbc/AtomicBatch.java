package io.lockstep.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;
import org.postgresql.core.SqlCommand;
import org.postgresql.core.SqlCommandType;

/** Runs an auto-commit batch as one transaction. pgjdbc alone would commit a part of it with each Sync that it inserts. */
final class AtomicBatch {
    /** pgjdbc divides every longer batch. */
    static final int MAX_UNDIVIDED_SIZE = 255;

    private static final Set<SqlCommandType> ROW_COMMANDS = EnumSet.of(
            SqlCommandType.INSERT,
            SqlCommandType.UPDATE,
            SqlCommandType.DELETE,
            SqlCommandType.SELECT,
            SqlCommandType.WITH);

    /** Runs in the transaction, before the batch. */
    interface Preparation {
        void run() throws SQLException;
    }

    private AtomicBatch() {}

    /** Returns whether {@code sql} only accesses rows. Other statements may end a transaction, or refuse to run in a block. */
    static boolean accepts(String sql) throws SQLException {
        return parseCommands(sql).allMatch(command -> ROW_COMMANDS.contains(command.getType()));
    }

    /** pgjdbc divides a batch of any length if its statements return wide rows, or rows of unbounded size. */
    static boolean mayReturnRows(String sql) throws SQLException {
        return parseCommands(sql)
                .anyMatch(command -> command.isReturningKeywordPresent()
                        || command.getType() == SqlCommandType.SELECT
                        || command.getType() == SqlCommandType.WITH);
    }

    private static Stream<SqlCommand> parseCommands(String sql) throws SQLException {
        return Parser.parseJdbcSql(
                        sql,
                        /* standardConformingStrings= */ true,
                        /* withParameters= */ false,
                        /* splitStatements= */ true,
                        /* isBatchedReWriteConfigured= */ false,
                        /* quoteReturningIdentifiers= */ false)
                .stream()
                .map(NativeQuery::getCommand);
    }

    /** {@code connection} must be in auto-commit mode, and outside of a transaction. */
    static Object execute(Connection connection, Statement statement, Invocation call) throws SQLException {
        return execute(connection, statement, call, () -> {});
    }

    static Object execute(Connection connection, Statement statement, Invocation call, Preparation preparation)
            throws SQLException {
        connection.setAutoCommit(false);
        boolean isCommitted = false;
        try {
            preparation.run();
            Object updateCounts = call.applyTo(statement);
            connection.commit();
            isCommitted = true;
            return updateCounts;
        } finally {
            restoreAutoCommit(connection, isCommitted);
        }
    }

    /** A failure here must not replace the batch's outcome. */
    private static void restoreAutoCommit(Connection connection, boolean isCommitted) throws SQLException {
        try {
            if (!isCommitted) {
                connection.rollback();
            }
            connection.setAutoCommit(true);
        } catch (SQLException failure) {
            connection.close();
        }
    }
}
