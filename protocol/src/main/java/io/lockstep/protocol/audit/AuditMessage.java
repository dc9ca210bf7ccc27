package io.lockstep.protocol.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.runtime.Message;
import io.lockstep.sql.SqlError;
import java.util.List;

/** The messages of {@link Service#AUDIT}. */
public sealed interface AuditMessage extends Message {
    /** A worker answers each {@link RunJob} and {@link FetchRows} within this time, at least with {@link Running}. */
    long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

    /** Starts a job or asks for its outcome. The worker cancels it once the request is no longer repeated. */
    record RunJob(long jobId, AuditJob job) implements AuditMessage {}

    /** Asks the first worker of each node to reserve memory for all workers of that node. It precedes {@link RunJob}, and has the same lease. */
    record AdmitJob(long jobId, AuditJob.DigestReference job) implements AuditMessage {}

    record Admitted() implements AuditMessage {}

    /** Keeps a job that its caller no longer polls. Answered with {@link Running}, or {@link Failed} if the job is unknown. */
    record RenewLease(long jobId) implements AuditMessage {}

    record CancelJob(long jobId) implements AuditMessage {}

    /** Opens the connections between two nodes. The response is {@link Running}. */
    record Ping() implements AuditMessage {}

    record Running() implements AuditMessage {}

    record Failed(SqlError error) implements AuditMessage {}

    /** The outcome of {@link AuditJob.VerifyRelation}. */
    record Finished(AuditRecord audit) implements AuditMessage {}

    /** The outcome of the other jobs. {@code digests} are encoded {@link RowDigests}. */
    record Digested(byte[] digests, List<ExpectedRow> sampledRows) implements AuditMessage {}

    record ExpectedRow(int bucket, SampledRow row) {}

    /** Asks another worker of a {@link AuditJob.DigestReference} for a page, and acknowledges the earlier ones. */
    record FetchRows(long jobId, int exchangeIndex, int consumerIndex, long pageIndex) implements AuditMessage {}

    /**
     * Answers {@link FetchRows}.
     *
     * @param producerId changes if the job has restarted on the sender
     * @param remainingBytes how much of the following pages must be appended to {@code packedRows} to complete its last row
     */
    record ExchangePage(long producerId, byte[] packedRows, int remainingBytes, boolean isLast)
            implements AuditMessage {}
}
