package io.lockstep.audit;

import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits for and holds the memory of all workers that one reference query has on this node. */
final class JobAdmission {
    private static final SqlError PREEMPTED =
            new SqlError(SqlState.CANNOT_CONNECT_NOW, "an audit on demand needs the memory of the continuous audit");
    /** A background job that ends within this many poll intervals is not worth repeating. */
    private static final int TICKS_BEFORE_PREEMPTION = 2;

    private final MemoryPool pool;
    private final boolean isBackground;
    private final PendingPoll poll = new PendingPoll();
    private final Cancellable request;
    private @Nullable MemoryReservation reservation;
    private int contendedTickCount;

    JobAdmission(AuditContext context, AuditJob.DigestReference job) {
        pool = context.memory().workers;
        isBackground = job.isBackground();
        long workerCount = job.workers().stream()
                .filter(worker -> worker.nodeId() == context.runtime().nodeId())
                .count();
        long byteCount =
                job.isExclusive() ? pool.getCapacityBytes() : workerCount * ReferenceWorker.estimateHeapBytes(job);
        request = pool.reserveWhenAvailable(byteCount, context.loop(), granted -> {
            reservation = granted;
            poll.sendResponse(new AuditMessage.Admitted());
        });
    }

    void onPoll(Consumer<Message> responder) {
        poll.setResponder(responder);
        if (reservation != null) {
            poll.sendResponse(new AuditMessage.Admitted());
        }
    }

    /** Calls {@code onPreempted} for a background job, which may take hours, once it delays another. */
    void onTick(Consumer<SqlError> onPreempted) {
        poll.sendKeepAlive();
        if (isBackground
                && reservation != null
                && pool.hasWaiters()
                && ++contendedTickCount == TICKS_BEFORE_PREEMPTION) {
            onPreempted.accept(PREEMPTED);
        }
    }

    void release() {
        if (reservation == null) {
            request.cancel();
        } else {
            reservation.release();
        }
    }
}
