package io.lockstep.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.EnumSet;
import java.util.Set;
import org.postgresql.core.Parser;
import org.postgresql.core.SqlCommandType;

/** Runs an auto-commit batch as one transaction. pgjdbc alone would commit a part of it with each Sync that it inserts. */
final class AtomicBatch {
    private static final Set<SqlCommandType> ROW_COMMANDS = EnumSet.of(
            SqlCommandType.INSERT,
            SqlCommandType.UPDATE,
            SqlCommandType.DELETE,
            SqlCommandType.SELECT,
            SqlCommandType.WITH);

    private AtomicBatch() {}

    /** Returns whether {@code sql} only accesses rows. Other statements may end a transaction, or refuse to run in a block. */
    static boolean accepts(String sql) throws SQLException {
        return Parser.parseJdbcSql(
                        sql,
                        /* standardConformingStrings= */ true,
                        /* withParameters= */ false,
                        /* splitStatements= */ true,
                        /* isBatchedReWriteConfigured= */ false,
                        /* quoteReturningIdentifiers= */ false)
                .stream()
                .allMatch(query -> ROW_COMMANDS.contains(query.getCommand().getType()));
    }

    /** {@code connection} must be in auto-commit mode, and outside of a transaction. */
    static Object execute(Connection connection, Statement statement, Invocation call) throws SQLException {
        connection.setAutoCommit(false);
        boolean isCommitted = false;
        try {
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
