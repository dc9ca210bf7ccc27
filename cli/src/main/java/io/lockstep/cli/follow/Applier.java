package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;

import io.lockstep.cli.transfer.RetryingConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Applies whole transactions of a stream, together with their position, in one transaction of the cluster. The transactions that
 * arrive during one commit form the next batch, so a batch grows with the load. It reads the source's catalog, and commits, only
 * when the source shows every transaction of the batch.
 */
final class Applier {
    static final long NO_LIMIT = Long.MAX_VALUE;

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final int MAX_BATCH_MESSAGE_COUNT = 20_000;

    private final Source source;
    private final ReplicationStream stream;
    private final FollowedSchema schema;
    private final ChangeWriter writer;
    private final LagReport lagReport;
    private final StreamedTransactions streamedTransactions;
    private final List<Instant> commitTimes = new ArrayList<>();
    private final Set<Long> changedOids = new TreeSet<>();

    /** The definitions that the stream has announced since the last change of each table. */
    private final Map<Long, PgOutput.Relation> uncheckedRelationsByOid = new HashMap<>();

    private long committedLsn;
    private long batchLsn;

    Applier(Source source, ReplicationStream stream, FollowedSchema schema, long startLsn, LagReport lagReport) {
        this.source = source;
        this.stream = stream;
        this.schema = schema;
        this.lagReport = lagReport;
        writer = schema.writer();
        streamedTransactions = new StreamedTransactions(source);
        committedLsn = startLsn;
        batchLsn = startLsn;
    }

    long committedLsn() {
        return committedLsn;
    }

    /** Applies exactly the transactions that commit before {@code lsn}, unless later ones have been applied already. */
    void applyUntil(long lsn) throws SQLException, InterruptedException {
        while (committedLsn < lsn) {
            applyBatch(lsn);
        }
    }

    /** Applies the transactions before {@code limitLsn} that have arrived, after waiting briefly for the first. */
    void applyBatch(long limitLsn) throws SQLException, InterruptedException {
        try {
            addTransactions(limitLsn);
            if (batchLsn > committedLsn) {
                checkUnreplicatedChanges();
                commitBatch();
            }
        } catch (SQLException e) {
            throw e instanceof CannotFollowException
                            || e instanceof StaleTableException
                            || RetryingConnection.isTransient(e)
                    ? e
                    : explainFailure(e);
        }
        lagReport.printIfDue(committedLsn);
    }

    /** Like {@link #applyUntil}, but as one batch, which the caller commits. */
    void extendBatchUntil(long lsn) throws SQLException, InterruptedException {
        while (batchLsn < lsn) {
            addTransactions(lsn);
        }
        checkUnreplicatedChanges();
    }

    private void checkUnreplicatedChanges() throws SQLException, InterruptedException {
        streamedTransactions.waitUntilVisible();
        schema.checkUnreplicatedChanges();
    }

    private void addTransactions(long limitLsn) throws SQLException, InterruptedException {
        int messageCount = 0;
        PgOutput.Message message = stream.peekMessage(POLL_TIMEOUT);
        while (message != null
                && batchLsn < limitLsn
                && messageCount < MAX_BATCH_MESSAGE_COUNT
                && !(messageCount > 0 && writer.hasSentChanges())) {
            if (message instanceof PgOutput.Progress(long lsn)) {
                stream.removeMessage();
                batchLsn = Math.max(batchLsn, lsn);
            } else if (message instanceof PgOutput.Begin(long lsn, int _)
                    && (lsn >= limitLsn || (messageCount > 0 && !stream.hasWholeTransaction()))) {
                batchLsn = Math.max(batchLsn, lsn);
                break;
            } else {
                messageCount += applyTransaction();
            }
            message = stream.peekMessage(Duration.ZERO);
        }
    }

    /** Commits what the writer holds, unless another command has moved the position. */
    void commitBatch() throws SQLException {
        writer.commit(
                Mirror.ADVANCE_STATEMENT,
                Sql.formatLsn(committedLsn),
                Mirror.Phase.FOLLOWING.name(),
                Sql.formatLsn(batchLsn),
                commitTimes.isEmpty() ? null : commitTimes.getLast().toString());
        committedLsn = batchLsn;
        stream.confirmLsn(committedLsn);
        lagReport.recordBatch(commitTimes);
        commitTimes.clear();
        changedOids.clear();
    }

    /** Returns the number of messages. */
    private int applyTransaction() throws SQLException, InterruptedException {
        PgOutput.Message previous = null;
        for (int messageCount = 1; ; messageCount++) {
            PgOutput.Message message = stream.peekMessage(POLL_TIMEOUT);
            while (message == null) {
                source.checkConnection();
                message = stream.peekMessage(POLL_TIMEOUT);
            }
            stream.removeMessage();
            switch (message) {
                case PgOutput.Relation relation -> {
                    if (previous instanceof PgOutput.Relation root) {
                        checkPartition(root.oid(), relation.oid());
                    }
                    uncheckedRelationsByOid.put(relation.oid(), relation);
                }
                case PgOutput.Change change -> {
                    SourceTable table = findTable(change.oid());
                    if (table != null) {
                        writer.addChange(table, change);
                    }
                }
                case PgOutput.Truncate truncate -> {
                    for (long oid : truncate.oids()) {
                        SourceTable table = findTable(oid);
                        if (table != null) {
                            writer.execute("TRUNCATE " + table.formatName());
                        }
                    }
                }
                case PgOutput.Commit commit -> {
                    batchLsn = commit.endLsn();
                    commitTimes.add(commit.time());
                    return messageCount;
                }
                case PgOutput.Begin begin -> streamedTransactions.addTransaction(begin.transactionId());
                case PgOutput.Progress _ -> {}
            }
            previous = message;
        }
    }

    /** The source's catalog does not show a partition that was attached and removed again since the last batch. */
    private void checkPartition(long rootOid, long oid) throws SQLException, InterruptedException {
        SourceTable root = schema.tables().get(rootOid);
        if (root != null
                && root.isPartitioned()
                && !root.hasPartition(oid)
                && !schema.tables().containsKey(oid)) {
            streamedTransactions.waitUntilVisible();
            schema.adoptNewPartitions();
            if (!requireNonNull(schema.tables().get(rootOid)).hasPartition(oid)) {
                throw new StaleTableException(root, FollowedSchema.NEW_PARTITION_REASON);
            }
        }
    }

    /** Returns the table with the columns of the stream, or null if it is not followed yet, so that its copy will have the change. */
    private @Nullable SourceTable findTable(long oid) throws SQLException, InterruptedException {
        if (!schema.tables().containsKey(oid)) {
            return null;
        }
        changedOids.add(oid);
        PgOutput.Relation relation = uncheckedRelationsByOid.remove(oid);
        if (relation != null) {
            streamedTransactions.waitUntilVisible();
            schema.adoptColumns(relation);
        }
        return schema.tables().get(oid);
    }

    private CannotFollowException explainFailure(SQLException cause) {
        return new CannotFollowException(
                "cannot apply the transactions after LSN %s to %s: %s\nOnce the source has no such rows, start the command with --recopy-table for the affected table."
                        .formatted(
                                Sql.formatLsn(committedLsn),
                                changedOids.stream()
                                        .map(schema.tables()::get)
                                        .map(SourceTable::formatName)
                                        .collect(Collectors.joining(", ")),
                                cause.getMessage()));
    }
}
