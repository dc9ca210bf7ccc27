package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.sql.SqlState;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** The messages of a replication slot. A thread receives and decodes them ahead of the one that consumes them. */
final class ReplicationStream implements AutoCloseable {
    private static final int MAX_QUEUED_BYTES = 2 << 20;

    private record Entry(PgOutput.Message message, int byteCount) {}

    private final Connection connection;
    private final PGReplicationStream stream;
    private final BlockingQueue<Entry> queue = new LinkedBlockingQueue<>();
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
    private final AtomicInteger queuedCommitCount = new AtomicInteger();
    private final Thread receiver;
    private volatile @Nullable Exception failure;
    private @Nullable Entry nextEntry;

    /** Streams the transactions that commit at or after {@code startLsn}. Closing the stream aborts {@code connection}. */
    ReplicationStream(Connection connection, String slotName, String publicationName, long startLsn)
            throws SQLException {
        this.connection = connection;
        stream = connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(slotName)
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", publicationName)
                .withStartPosition(LogSequenceNumber.valueOf(startLsn))
                .withStatusInterval(1, SECONDS)
                // Otherwise the slot could pass the position that the cluster has stored.
                .withAutomaticFlush(false)
                .start();
        receiver = Thread.ofPlatform().daemon().name("replication-stream").start(() -> receiveMessages(startLsn));
    }

    /** Returns the next message without removing it, or null if none arrives within {@code timeout}. */
    PgOutput.@Nullable Message peekMessage(Duration timeout) throws SQLException, InterruptedException {
        if (nextEntry == null) {
            nextEntry = queue.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
        Exception cause = failure;
        if (nextEntry == null && cause != null) {
            throw cause instanceof SQLException sqlFailure ? sqlFailure : new SQLException(cause);
        }
        return nextEntry == null ? null : nextEntry.message;
    }

    /** Removes the message that {@link #peekMessage} has returned. */
    void removeMessage() {
        Entry entry = requireNonNull(nextEntry);
        nextEntry = null;
        freeBytes.release(entry.byteCount);
        if (entry.message instanceof PgOutput.Commit) {
            queuedCommitCount.decrementAndGet();
        }
    }

    /** Returns whether the next transaction has arrived completely. */
    boolean hasWholeTransaction() {
        return queuedCommitCount.get() > 0;
    }

    /** Lets the source discard its log before {@code lsn}. */
    void confirmLsn(long lsn) {
        stream.setFlushedLSN(LogSequenceNumber.valueOf(lsn));
        stream.setAppliedLSN(LogSequenceNumber.valueOf(lsn));
    }

    private void receiveMessages(long startLsn) {
        long reportedLsn = startLsn;
        boolean isInTransaction = false;
        try {
            while (!Thread.currentThread().isInterrupted()) {
                // Unlike read, this returns after a keepalive. It waits for up to a millisecond.
                ByteBuffer input = stream.readPending();
                if (input != null) {
                    int byteCount = input.remaining();
                    PgOutput.Message message = PgOutput.decodeMessage(input);
                    isInTransaction = !(message instanceof PgOutput.Commit);
                    if (message != null) {
                        enqueueMessage(message, byteCount);
                    }
                    if (message instanceof PgOutput.Commit commit) {
                        reportedLsn = commit.endLsn();
                        queuedCommitCount.incrementAndGet();
                    }
                } else if (stream.isClosed()) {
                    throw new SQLException("the source has ended the replication stream", SqlState.CONNECTION_FAILURE);
                } else if (!isInTransaction && stream.getLastReceiveLSN().asLong() > reportedLsn) {
                    reportedLsn = stream.getLastReceiveLSN().asLong();
                    enqueueMessage(new PgOutput.Progress(reportedLsn), Long.BYTES);
                }
            }
        } catch (SQLException | InterruptedException | RuntimeException e) {
            failure = e;
        }
    }

    private void enqueueMessage(PgOutput.Message message, int byteCount) throws SQLException, InterruptedException {
        int permitCount = Math.min(byteCount, MAX_QUEUED_BYTES);
        while (!freeBytes.tryAcquire(permitCount, 1, SECONDS)) {
            // The source disconnects a client that is silent for wal_sender_timeout.
            stream.forceUpdateStatus();
        }
        queue.add(new Entry(message, permitCount));
    }

    @Override
    public void close() throws SQLException {
        receiver.interrupt();
        connection.abort(Runnable::run);
    }
}
