package io.lockstep.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Runs an auto-commit batch as one transaction. pgjdbc alone would commit a part of it with each Sync that it inserts. */
final class AtomicBatch {
    private AtomicBatch() {}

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
