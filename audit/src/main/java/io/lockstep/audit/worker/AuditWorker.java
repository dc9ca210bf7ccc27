package io.lockstep.audit.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the {@link AuditJob}s of one lane for as long as their callers poll them, and keeps their exchanges. */
public final class AuditWorker implements RpcEndpoint.RequestHandler {
    private static final int MAX_JOB_COUNT = 16_384;

    /** A job and its outcome are dropped after this many poll intervals without a request. */
    private static final int MAX_JOB_IDLE_TICKS = 15;

    /** Losing the exchanges of a pass repeats many jobs, so their lease outlasts all retries of {@link AuditClient}. */
    private static final int MAX_PASS_IDLE_TICKS = 70;

    /** What the worker delegates, in case its node coordinates the audits. */
    public interface Coordinator {
        RunningJob verifyRelation(int relationId, Consumer<AuditRecord> onFinished, Consumer<SqlError> onError);

        List<AuditStatus> listStatuses();

        void onMismatch(AuditMessage.ReportMismatch report);
    }

    private static final class Pass {
        final ExchangeStore store;
        int idleTickCount;

        Pass(ExchangeStore store) {
            this.store = store;
        }
    }

    private final WorkerContext context;
    private final ChangeSumJobs changeSums;
    private final @Nullable Coordinator coordinator;
    private final Map<Long, Job> jobsById = new LinkedHashMap<>();
    private final Map<Long, Pass> passesById = new LinkedHashMap<>();
    private boolean isTickScheduled;

    /** Only the first worker of a node has a {@code coordinator}. */
    public AuditWorker(WorkerContext context, ChangeSumJobs changeSums, @Nullable Coordinator coordinator) {
        this.context = context;
        this.changeSums = changeSums;
        this.coordinator = coordinator;
    }

    @Override
    public void onRequest(Address sender, Message message, Consumer<Message> responder) {
        switch (message) {
            case AuditMessage.RunJob(long jobId, AuditJob job) -> pollJob(jobId, job, responder);
            case AuditMessage.CancelJob(long jobId) -> removeJob(jobId);
            case AuditMessage.RenewPass(long passId, long rowsPerSecond) -> {
                renewPass(passId);
                if (rowsPerSecond > 0) {
                    context.pacer().setRate(rowsPerSecond);
                }
            }
            case AuditMessage.ReleasePass(long passId) -> removePass(passId);
            case AuditMessage.FetchRows request -> fetchRows(request, responder);
            case AuditMessage.Ping _ ->
                responder.accept(new AuditMessage.Pong(context.runtime().loopCount()));
            case AuditMessage.ReportMismatch report ->
                requireNonNull(coordinator).onMismatch(report);
            case AuditMessage.FetchStatus _ ->
                responder.accept(
                        new AuditMessage.Statuses(requireNonNull(coordinator).listStatuses()));
            default -> throw new IllegalArgumentException("unexpected message " + message.getClass());
        }
    }

    private void pollJob(long jobId, AuditJob request, Consumer<Message> responder) {
        Job existing = jobsById.get(jobId);
        if (existing != null) {
            existing.onPoll(responder);
        } else if (jobsById.size() >= MAX_JOB_COUNT) {
            responder.accept(new AuditMessage.Failed(new SqlError(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "an audit worker runs at most " + MAX_JOB_COUNT + " jobs at a time")));
        } else {
            Job job = new Job();
            jobsById.put(jobId, job);
            job.onPoll(responder);
            job.work = startJob(request, job::finish);
            scheduleTick();
        }
    }

    /** {@code onOutcome} runs in a later task. */
    private RunningJob startJob(AuditJob request, Consumer<Message> onOutcome) {
        return switch (request) {
            case AuditJob.VerifyRelation(int relationId) ->
                requireNonNull(coordinator)
                        .verifyRelation(
                                relationId,
                                audit -> onOutcome.accept(new AuditMessage.Finished(audit)),
                                error -> onOutcome.accept(new AuditMessage.Failed(error)));
            case AuditJob.SumChanges sum -> changeSums.startJob(sum, onOutcome);
            case AuditJob.CheckReplica check -> {
                ReplicaJob job = new ReplicaJob(context, check, onOutcome);
                job.start();
                yield job;
            }
            case AuditJob.RunFragments fragments -> {
                FragmentJob job = new FragmentJob(context, fragments, renewPass(fragments.passId()), onOutcome);
                job.start();
                yield job;
            }
        };
    }

    private ExchangeStore renewPass(long passId) {
        Pass pass = passesById.computeIfAbsent(
                passId,
                _ -> new Pass(
                        new ExchangeStore(context.loop(), context.runtime().disk(), context.memory().exchanges)));
        pass.idleTickCount = 0;
        scheduleTick();
        return pass.store;
    }

    private void fetchRows(AuditMessage.FetchRows request, Consumer<Message> responder) {
        Pass pass = passesById.get(request.passId());
        if (pass == null) {
            responder.accept(new AuditMessage.Failed(AuditMessage.OUTPUT_LOST));
        } else {
            pass.store.fetchRows(request, responder);
        }
    }

    private void removeJob(long jobId) {
        Optional.ofNullable(jobsById.remove(jobId)).ifPresent(job -> job.work.cancel());
    }

    private void removePass(long passId) {
        Optional.ofNullable(passesById.remove(passId)).ifPresent(pass -> pass.store.close());
    }

    private void scheduleTick() {
        if (!isTickScheduled && !(jobsById.isEmpty() && passesById.isEmpty())) {
            isTickScheduled = true;
            context.loop().schedule(AuditMessage.POLL_INTERVAL_NANOS, this::onTick);
        }
    }

    private void onTick() {
        isTickScheduled = false;
        ImmutableMap.copyOf(jobsById).forEach((jobId, job) -> {
            job.sendResponse(new AuditMessage.Running(job.work.getRowCount()));
            if (++job.idleTickCount > MAX_JOB_IDLE_TICKS) {
                removeJob(jobId);
            }
        });
        ImmutableMap.copyOf(passesById).forEach((passId, pass) -> {
            if (++pass.idleTickCount > MAX_PASS_IDLE_TICKS) {
                removePass(passId);
            }
        });
        scheduleTick();
    }

    private static final class Job {
        private static final RunningJob NO_WORK = () -> {};

        RunningJob work = NO_WORK;
        int idleTickCount;
        private @Nullable Consumer<Message> responder;
        private @Nullable Message outcome;

        void onPoll(Consumer<Message> pollResponder) {
            responder = pollResponder;
            idleTickCount = 0;
            if (outcome != null) {
                sendResponse(outcome);
            }
        }

        void finish(Message result) {
            // The job stays for repeated polls, and must not keep its buffers reachable meanwhile.
            work = NO_WORK;
            outcome = result;
            sendResponse(result);
        }

        void sendResponse(Message response) {
            if (responder != null) {
                responder.accept(response);
                responder = null;
            }
        }
    }
}
