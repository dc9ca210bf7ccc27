package io.lockstep.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * Runs an auto-commit batch that pgjdbc would divide in a {@code per_key} block. Unlike the separate requests, a block can
 * deadlock, or meet a new leader or schema, so the batch may have to be sent again.
 */
final class PerKeyBatch {

    /** For a new leader or schema. Deadlocks have no limit, because another transaction proceeds after each. */
    private static final int MAX_SERIALIZATION_FAILURES = 10;

    /** The advisory lock by which batches wait for each other instead of deadlocking: "lockstep" in ASCII. */
    private static final long BATCH_LOCK_KEY = 0x6c6f636b73746570L;

    /**
     * The lock's holder may be waiting for a transaction of this thread, which no deadlock detector can see. It may also just be slow, so
     * the timeout doubles with each further deadlock, until the batches run one at a time.
     */
    private static final Duration FIRST_LOCK_TIMEOUT = Duration.ofSeconds(5);

    private static final int MAX_TIMEOUT_DOUBLINGS = 10;

    /** Returns a new statement with the same batch. */
    interface StatementCopier {
        Statement copyStatement() throws SQLException;
    }

    private final Connection connection;
    private final Topology topology;
    private final StatementRecording recording;

    PerKeyBatch(Connection connection, Topology topology, StatementRecording recording) {
        this.connection = connection;
        this.topology = topology;
        this.recording = recording;
    }

    Object execute(Statement original, Invocation call, StatementCopier copier) throws SQLException {
        boolean isRepeatable = recording.isRepeatable();
        if (!mayBeDivided()) {
            return call.applyTo(original);
        }
        Statement statement = original;
        int deadlockCount = 0;
        int serializationFailureCount = 0;
        while (true) {
            Duration timeout = FIRST_LOCK_TIMEOUT.multipliedBy(
                    1L << Math.min(Math.max(deadlockCount - 1, 0), MAX_TIMEOUT_DOUBLINGS));
            try {
                return AtomicBatch.execute(connection, statement, call, () -> {
                    if (!isRepeatable || topology.hasRecentBatchDeadlock()) {
                        tryAcquireBatchLock(timeout);
                    }
                });
            } catch (SQLException failure) {
                if ("40P01".equals(failure.getSQLState())) {
                    topology.recordBatchDeadlock();
                    deadlockCount++;
                } else if (!"40001".equals(failure.getSQLState())
                        || ++serializationFailureCount == MAX_SERIALIZATION_FAILURES) {
                    throw failure;
                }
                if (!isRepeatable || connection.isClosed()) {
                    throw failure;
                }
                statement = copier.copyStatement();
            }
        }
    }

    private boolean mayBeDivided() throws SQLException {
        PreferQueryMode mode = connection.unwrap(PGConnection.class).getPreferQueryMode();
        boolean usesSimpleQueries = mode == PreferQueryMode.SIMPLE
                || (mode == PreferQueryMode.EXTENDED_FOR_PREPARED
                        && recording.getSql().isEmpty());
        if (usesSimpleQueries
                || recording.getBatchSize() > AtomicBatch.MAX_UNDIVIDED_SIZE
                || recording.requestsGeneratedKeys()) {
            return true;
        }
        for (String sql : recording.listBatchSql()) {
            if (AtomicBatch.mayReturnRows(sql)) {
                return true;
            }
        }
        return false;
    }

    /** The lock only avoids deadlocks, so the batch proceeds if it is unavailable. */
    private void tryAcquireBatchLock(Duration timeout) throws SQLException {
        try (Statement statement = connection.createStatement();
                PreparedStatement locking = connection.prepareStatement(
                        "SET LOCAL lock_timeout = " + timeout.toMillis() + "; SELECT pg_advisory_xact_lock("
                                + BATCH_LOCK_KEY + "); SELECT set_config('lock_timeout', ?, true)");
                ResultSet lockTimeout = statement.executeQuery("SHOW lock_timeout")) {
            lockTimeout.next();
            locking.setString(1, lockTimeout.getString(1));
            locking.execute();
        } catch (SQLException failure) {
            if (connection.isClosed()) {
                throw failure;
            }
            connection.rollback();
        }
    }
}
