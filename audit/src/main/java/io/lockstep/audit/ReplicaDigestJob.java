package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import java.util.List;
import java.util.function.Consumer;

/** Digests the rows of one replica on this node, once there is memory for the digests. */
final class ReplicaDigestJob implements Cancellable {
    /** About what a replica spends on one page of row hashes. */
    private static final long REPLICA_PAGE_NANOS = MICROSECONDS.toNanos(100);

    private final AuditContext context;
    private final AuditJob.DigestReplica job;
    private final Consumer<AuditMessage.Digested> onDigested;
    private final Consumer<SqlError> onError;
    private Cancellable step = Cancellable.NONE;

    private ReplicaDigestJob(
            AuditContext context,
            AuditJob.DigestReplica job,
            Consumer<AuditMessage.Digested> onDigested,
            Consumer<SqlError> onError) {
        this.context = context;
        this.job = job;
        this.onDigested = onDigested;
        this.onError = onError;
    }

    static Cancellable start(
            AuditContext context,
            AuditJob.DigestReplica job,
            Consumer<AuditMessage.Digested> onDigested,
            Consumer<SqlError> onError) {
        var started = new ReplicaDigestJob(context, job, onDigested, onError);
        MemoryPool pool = context.memory().replicas;
        if (job.isBackground()) {
            // The cluster has only one background audit, and it is too slow for others to wait behind it.
            started.computeDigests(pool.createReservation());
        } else {
            started.step = pool.reserveWhenAvailable(
                    (long) job.bucketCount() * RowDigests.BYTES_PER_BUCKET, context.loop(), started::computeDigests);
        }
        return started;
    }

    @Override
    public void cancel() {
        step.cancel();
    }

    private void computeDigests(MemoryReservation memory) {
        Cancellable scan = context.replicas()
                .computeDigests(
                        job.replica(),
                        job.columnCount(),
                        job.cut(),
                        job.bucketCount(),
                        () -> context.getExecutor(job.isBackground()).computePauseNanos(REPLICA_PAGE_NANOS),
                        digests -> {
                            memory.release();
                            onDigested.accept(new AuditMessage.Digested(digests.encode(), List.of()));
                        },
                        error -> {
                            memory.release();
                            onError.accept(error);
                        });
        step = () -> {
            scan.cancel();
            memory.release();
        };
    }
}
