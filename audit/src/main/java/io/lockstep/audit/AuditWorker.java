package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the {@link AuditJob}s of one lane for as long as their callers poll them. */
final class AuditWorker implements RpcEndpoint.RequestHandler {
    private static final int MAX_RUNNING_AUDITS = 16;
    private static final int MAX_RUNNING_JOBS = 4096;

    /** A job and its outcome are dropped after this many poll intervals without a request. */
    private static final int MAX_IDLE_TICKS = 15;

    /** A worker of a reference query cannot restart alone, so its lease outlasts all retries of {@link AuditClient}. */
    private static final int MAX_REFERENCE_IDLE_TICKS = 70;

    /** Paces the polls of a consumer that has started before this producer. */
    private static final long UNKNOWN_JOB_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private final AuditContext context;
    private final Map<Long, Job> jobsById = new HashMap<>();

    AuditWorker(AuditContext context) {
        this.context = context;
    }

    @Override
    public void onRequest(Address sender, Message message, Consumer<Message> responder) {
        switch (message) {
            case AuditMessage.RunJob request ->
                findOrCreateJob(request, responder).ifPresent(job -> job.onPoll(responder));
            case AuditMessage.AdmitJob(long jobId, AuditJob.DigestReference reference) ->
                findOrCreateJob(new AuditMessage.RunJob(jobId, reference), responder)
                        .ifPresent(job -> job.onAdmissionPoll(reference, responder));
            case AuditMessage.RenewLease(long jobId) -> responder.accept(renewLease(jobId));
            case AuditMessage.CancelJob(long jobId) -> removeJob(jobId);
            case AuditMessage.FetchRows request -> fetchRows(request, responder);
            case AuditMessage.Ping _ -> responder.accept(new AuditMessage.Running());
            default -> throw new IllegalArgumentException("unexpected message " + message.getClass());
        }
    }

    private Optional<Job> findOrCreateJob(AuditMessage.RunJob request, Consumer<Message> responder) {
        Job job = jobsById.get(request.jobId());
        if (job == null) {
            int limit = request.job() instanceof AuditJob.VerifyRelation ? MAX_RUNNING_AUDITS : MAX_RUNNING_JOBS;
            if (countRunningJobs(request.job().getClass()) >= limit) {
                responder.accept(new AuditMessage.Failed(new SqlError(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "an audit worker runs at most " + limit + " audits at a time")));
                return Optional.empty();
            }
            job = new Job(request);
            jobsById.put(request.jobId(), job);
            job.onTick();
        }
        return Optional.of(job);
    }

    private Message renewLease(long jobId) {
        Job job = jobsById.get(jobId);
        if (job == null) {
            return new AuditMessage.Failed(ExchangeReader.WORKER_RESTARTED);
        }
        job.renewLease();
        return new AuditMessage.Running();
    }

    private long countRunningJobs(Class<?> jobType) {
        return jobsById.values().stream()
                .filter(job -> job.outcome == null && jobType.isInstance(job.request.job()))
                .count();
    }

    private void fetchRows(AuditMessage.FetchRows request, Consumer<Message> responder) {
        Job job = jobsById.get(request.jobId());
        if (job != null && job.outcome instanceof AuditMessage.Failed failed) {
            responder.accept(failed);
        } else if (job == null || job.reference == null) {
            // The request may have overtaken the job. If that never arrives, the coordinator cancels the consumer.
            Message response = request.pageIndex() == 0
                    ? new AuditMessage.Running()
                    : new AuditMessage.Failed(ExchangeReader.WORKER_RESTARTED);
            context.loop().schedule(UNKNOWN_JOB_DELAY_NANOS, () -> responder.accept(response));
        } else {
            job.reference.fetchRows(request, responder);
        }
    }

    private void removeJob(long jobId) {
        Job job = jobsById.remove(jobId);
        if (job != null) {
            job.timer.cancel();
            job.stop();
        }
    }

    private final class Job {
        private final AuditMessage.RunJob request;
        private final PendingPoll poll = new PendingPoll();
        private @Nullable Message outcome;
        private @Nullable ReferenceWorker reference;
        private Cancellable work = Cancellable.NONE;
        private Cancellable timer = Cancellable.NONE;
        private @Nullable JobAdmission admission;
        private boolean isStarted;
        private int idleTickCount;

        Job(AuditMessage.RunJob request) {
            this.request = request;
        }

        private void start() {
            isStarted = true;
            work = switch (request.job()) {
                case AuditJob.VerifyRelation(int relationId) ->
                    OnDemandAudit.start(
                            context, relationId, audit -> finish(new AuditMessage.Finished(audit)), this::fail);
                case AuditJob.DigestReplica job -> ReplicaDigestJob.start(context, job, this::finish, this::fail);
                case AuditJob.DigestReference job -> {
                    reference = new ReferenceWorker(context, request.jobId(), job);
                    yield reference.start(this::finish, this::fail);
                }
            };
        }

        void onPoll(Consumer<Message> responder) {
            poll.setResponder(responder);
            renewLease();
            if (outcome != null) {
                poll.sendResponse(outcome);
            } else if (!isStarted) {
                start();
            }
        }

        void onAdmissionPoll(AuditJob.DigestReference job, Consumer<Message> responder) {
            renewLease();
            if (admission == null) {
                admission = new JobAdmission(context, job);
            }
            admission.onPoll(responder);
        }

        void renewLease() {
            idleTickCount = 0;
        }

        void stop() {
            work.cancel();
            if (admission != null) {
                admission.release();
            }
        }

        void onTick() {
            poll.sendKeepAlive();
            if (admission != null) {
                admission.onTick(this::preempt);
            }
            if (reference != null) {
                reference.sendKeepAlives();
            }
            if (++idleTickCount > (reference == null ? MAX_IDLE_TICKS : MAX_REFERENCE_IDLE_TICKS)) {
                removeJob(request.jobId());
            } else {
                timer = context.loop().schedule(AuditMessage.POLL_INTERVAL_NANOS, this::onTick);
            }
        }

        private void preempt(SqlError error) {
            stop();
            fail(error);
        }

        private void fail(SqlError error) {
            finish(new AuditMessage.Failed(error));
        }

        private void finish(Message result) {
            outcome = result;
            if (reference == null) {
                // The job stays for repeated polls, and must not keep its digests reachable meanwhile.
                work = Cancellable.NONE;
            }
            poll.sendResponse(result);
        }
    }
}
