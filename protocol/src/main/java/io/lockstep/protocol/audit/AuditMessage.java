package io.lockstep.protocol.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of {@link Service#AUDIT}. */
public sealed interface AuditMessage extends Message {
    /** A worker answers each {@link RunJob} within this time, at least with {@link Running}. */
    long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

    /** The error of a {@link FetchRows} for rows that the worker no longer has. */
    SqlError OUTPUT_LOST = new SqlError(SqlState.CANNOT_CONNECT_NOW, "an audit worker has restarted");

    /** Starts a job or asks for its outcome. The worker cancels it once the request is no longer repeated. */
    record RunJob(long jobId, AuditJob job) implements AuditMessage {}

    record CancelJob(long jobId) implements AuditMessage {}

    /**
     * Keeps the exchanges of a pass on a worker. It is repeated in every poll interval.
     *
     * @param backgroundRowsPerSecond the pace of the worker's background jobs, or 0 to leave it unchanged
     */
    record RenewPass(long passId, long backgroundRowsPerSecond) implements AuditMessage {}

    record ReleasePass(long passId) implements AuditMessage {}

    /** Opens the connections between two nodes. The response is {@link Pong}. */
    record Ping() implements AuditMessage {}

    record Pong(int coreCount) implements AuditMessage {}

    /** {@code rowCount} is how many rows the job has read so far. */
    record Running(long rowCount) implements AuditMessage {}

    record Failed(SqlError error) implements AuditMessage {}

    /** The outcome of {@link AuditJob.VerifyRelation}. */
    record Finished(AuditRecord audit) implements AuditMessage {}

    /** The outcome of {@link AuditJob.CheckReplica}. {@code digests} are encoded {@link RowDigests}. */
    record ReplicaChecked(byte[] digests, @Nullable String storageDifference, long rowCount) implements AuditMessage {}

    /** The outcome of {@link AuditJob.CheckReplica} if the replica has discarded its state, and so ended the scan of its rows. */
    record ReplicaDamaged(String storageDifference, SqlError scanError) implements AuditMessage {}

    /** The outcome of {@link AuditJob.RunFragments}: a {@link Stored}, {@link Digested} or {@link Failed} for each fragment. */
    record FragmentsFinished(List<AuditMessage> results, long rowCount) implements AuditMessage {}

    /** The outcome of {@link AuditJob.RunFragments} if it cannot read what {@code producer} has stored. */
    record InputLost(Address producer, SqlError error) implements AuditMessage {}

    /** The outcome of {@link AuditJob.SumChanges}, by interval. A sum lacks the rows that could not be evaluated. */
    record ChangesSummed(long[] sums, long[] skippedRowCounts) implements AuditMessage {}

    /** Describes the rows of a {@link Fragment.Exchange}, by partition. */
    record Stored(long outputId, long[] byteCounts, List<Integer> checksums) implements AuditMessage {}

    /** The result of a {@link Fragment.Digest}. */
    record Digested(byte[] digests, List<ExpectedRow> sampledRows) implements AuditMessage {}

    record ExpectedRow(int bucket, SampledRow row) {}

    /** Asks for a range of the bytes that a worker has {@link Stored} for {@code partition}. */
    record FetchRows(long passId, long outputId, int partition, long offset, int length) implements AuditMessage {}

    /** Answers {@link FetchRows}. A row may continue in the next page. */
    record ExchangePage(byte[] packedRows) implements AuditMessage {}

    /** Tells the coordinator that two checksums of a dataflow differ, up to {@code cut}. */
    record ReportMismatch(long dataflowId, long cut, String description) implements AuditMessage {}

    /** Asks the coordinator for {@link Statuses}. */
    record FetchStatus() implements AuditMessage {}

    record Statuses(List<AuditStatus> relations) implements AuditMessage {}
}
