package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.lockstep.audit.worker.AuditMemory;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs detailed audits at cuts that cover every acknowledged write. Requests that arrive together share one pass. */
final class VerifyQueue {
    /** A rebuild or a failover during an audit may fail it, and another one at a later cut usually succeeds. */
    private static final int MAX_ATTEMPTS = 3;

    /** More would leave each relation too few buckets to locate a difference. */
    private static final int MAX_RELATIONS_PER_PASS = 32;

    /** {@code lockstep verify} sends the request for each view on a connection of its own. */
    private static final long BATCH_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);
    private static final long FRESH_CUT_TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final long CUT_POLL_NANOS = MILLISECONDS.toNanos(5);

    private final AuditContext context;
    private final AuditMonitor monitor;
    private final SetMultimap<Integer, Request> waitingRequests = LinkedHashMultimap.create();
    private boolean isBatchScheduled;

    VerifyQueue(AuditContext context, AuditMonitor monitor) {
        this.context = context;
        this.monitor = monitor;
    }

    Cancellable verifyRelation(int relationId, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError) {
        Request request = new Request(relationId, onFinished, onError);
        request.enqueue();
        return () -> request.step.cancel();
    }

    private void scheduleBatch() {
        if (!isBatchScheduled && !waitingRequests.isEmpty()) {
            isBatchScheduled = true;
            AuditMemory memory = context.memory();
            context.loop()
                    .schedule(
                            BATCH_DELAY_NANOS,
                            () -> memory.getCoordinatorPool()
                                    .reserveWhenAvailable(
                                            memory.getDigestBytesPerPass(), context.loop(), this::startBatch));
        }
    }

    private void startBatch(MemoryReservation memory) {
        isBatchScheduled = false;
        Batch batch = new Batch(memory);
        for (int relationId :
                waitingRequests.keySet().stream().limit(MAX_RELATIONS_PER_PASS).toList()) {
            waitingRequests.removeAll(relationId).forEach(batch::addRequest);
        }
        batch.start();
        scheduleBatch();
    }

    private final class Request {
        final int relationId;
        final Consumer<AuditRecord> onFinished;
        final Consumer<SqlError> onError;
        Cancellable step = Cancellable.NONE;
        private int attemptCount;

        Request(int relationId, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError) {
            this.relationId = relationId;
            this.onFinished = onFinished;
            this.onError = onError;
        }

        void enqueue() {
            attemptCount++;
            waitingRequests.put(relationId, this);
            step = () -> waitingRequests.remove(relationId, this);
            scheduleBatch();
        }

        void retryOrFail(SqlError error) {
            if (RelationAudit.isTransient(error) && attemptCount < MAX_ATTEMPTS) {
                step = context.loop().schedule(RETRY_DELAY_NANOS, this::enqueue);
            } else {
                onError.accept(error);
            }
        }
    }

    /** The requests of one pass. They have all arrived before it asks for its cut. */
    private final class Batch implements AuditPass.Listener {
        private final MemoryReservation memory;
        private final SetMultimap<Integer, Request> requests = LinkedHashMultimap.create();
        private @Nullable AuditPass pass;

        Batch(MemoryReservation memory) {
            this.memory = memory;
        }

        void addRequest(Request request) {
            requests.put(request.relationId, request);
            request.step = () -> {
                if (requests.remove(request.relationId, request)
                        && !requests.containsKey(request.relationId)
                        && pass != null) {
                    pass.cancelRelation(request.relationId);
                }
            };
        }

        void start() {
            context.controller()
                    .fetchFreshCut(FRESH_CUT_TIMEOUT_NANOS)
                    .addCallbacks(this::startPassAfterCut, failure -> {
                        memory.release();
                        List.copyOf(requests.keySet())
                                .forEach(relationId -> onError(relationId, SqlException.convertFailure(failure)));
                    });
        }

        private void startPassAfterCut(long cutNumber) {
            if (requests.isEmpty()) {
                memory.release();
            } else if (context.cluster().latestCut().number() < cutNumber) {
                context.loop().schedule(CUT_POLL_NANOS, () -> startPassAfterCut(cutNumber));
            } else {
                pass = monitor.startPass(new AuditMode.Detailed(), requests.keySet(), this, memory::release);
            }
        }

        @Override
        public void onFinished(int relationId, AuditRecord audit) {
            requests.removeAll(relationId).forEach(request -> request.onFinished.accept(audit));
        }

        @Override
        public void onError(int relationId, SqlError error) {
            requests.removeAll(relationId).forEach(request -> request.retryOrFail(error));
        }
    }
}
