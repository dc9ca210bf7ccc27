package io.lockstep.audit.worker;

import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.sql.SqlError;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs an {@link AuditJob.CheckReplica}, once there is memory for it. */
final class ReplicaJob implements RunningJob {
    /** The buffers of the replica's reader, and one page of hashes. */
    private static final long BYTES_PER_RANGE = 768 << 10;

    private final WorkerContext context;
    private final AuditJob.CheckReplica job;
    private final Consumer<Message> onOutcome;
    private final List<Cancellable> steps = new ArrayList<>();
    private @Nullable RowDigests digests;
    private @Nullable String storageDifference;
    private boolean isStorageVerified;
    private long rowCount;

    ReplicaJob(WorkerContext context, AuditJob.CheckReplica job, Consumer<Message> onOutcome) {
        this.context = context;
        this.job = job;
        this.onOutcome = onOutcome;
    }

    void start() {
        MemoryPool pool = context.memory().getWorkerPool(job.isBackground());
        int rangeCount = job.isBackground()
                ? 1
                : Math.clamp(
                        pool.getCapacityBytes() / 4 / BYTES_PER_RANGE,
                        1,
                        context.runtime().loopCount());
        long byteCount = (long) job.bucketCount() * RowDigests.BYTES_PER_BUCKET + rangeCount * BYTES_PER_RANGE;
        steps.add(pool.reserveWhenAvailable(byteCount, context.loop(), memory -> {
            steps.clear();
            steps.add(memory::release);
            checkReplica(rangeCount);
        }));
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public void cancel() {
        steps.forEach(Cancellable::cancel);
        steps.clear();
    }

    private void checkReplica(int rangeCount) {
        Consumer<SqlError> onError = error -> finish(
                storageDifference == null
                        ? new AuditMessage.Failed(error)
                        : new AuditMessage.ReplicaDamaged(storageDifference, error));
        steps.add(context.replicas()
                .computeDigests(
                        job.replica(),
                        job.columnCount(),
                        job.cut(),
                        job.bucketCount(),
                        rangeCount,
                        this::continueAfterPage,
                        result -> {
                            digests = result;
                            finishIfComplete();
                        },
                        onError));
        steps.add(context.replicas()
                .verifyStorage(
                        job.replica(),
                        rangeCount,
                        (count, nextStep) -> context.continueAfter(job.isBackground(), count, nextStep),
                        difference -> {
                            storageDifference = difference.orElse(null);
                            isStorageVerified = true;
                            finishIfComplete();
                        },
                        onError));
    }

    private void continueAfterPage(int pageRowCount, Runnable nextStep) {
        rowCount += pageRowCount;
        context.rowCounter().increment(pageRowCount);
        context.continueAfter(job.isBackground(), pageRowCount, nextStep);
    }

    private void finishIfComplete() {
        if (digests != null && isStorageVerified) {
            finish(new AuditMessage.ReplicaChecked(digests.encode(), storageDifference, rowCount));
        }
    }

    private void finish(Message outcome) {
        cancel();
        onOutcome.accept(outcome);
    }
}
