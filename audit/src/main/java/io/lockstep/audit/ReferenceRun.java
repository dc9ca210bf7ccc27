package io.lockstep.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.lockstep.audit.plan.ReferencePlan;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the expected digests of several dataflows from their tables at one cut, which the caller pins. A stage starts
 * once its inputs are stored. After a fault it repeats the jobs that failed, and those whose lost outputs it still needs.
 */
final class ReferenceRun {
    private static final int MAX_FAILURES_PER_JOB = 4;

    private final AuditContext context;
    private final PassWorkers workers;
    private final Cut cut;
    private final List<Request> requests = new ArrayList<>();
    private final List<StageRun> stages = new ArrayList<>();
    private final Map<Integer, StageRun.Source> sourcesByFragmentId = new HashMap<>();
    private final SetMultimap<Integer, Request> requestsByFragmentId = LinkedHashMultimap.create();
    private final JobPlacement placement;
    private long eventCount;
    private boolean isDispatchScheduled;

    /** One query of the run. Cancelling it stops the jobs that no other needs. */
    final class Request implements Cancellable {
        private final ReferencePlan.Query query;
        private final Consumer<AuditMessage.Digested> onDigested;
        private final Runnable onEnd;
        private final Consumer<SqlError> onError;
        private final Set<StageRun> neededStages = new LinkedHashSet<>();
        private int rootId;
        private boolean isOpen = true;

        private Request(
                ReferencePlan.Query query,
                Consumer<AuditMessage.Digested> onDigested,
                Runnable onEnd,
                Consumer<SqlError> onError) {
            this.query = query;
            this.onDigested = onDigested;
            this.onEnd = onEnd;
            this.onError = onError;
        }

        Stream<AuditStatus.Progress> listProgress() {
            return neededStages.stream()
                    .map(stage -> stage.getProgress(workers.getMode().isBackground(), placement.getPartitionCount()));
        }

        @Override
        public void cancel() {
            isOpen = false;
            scheduleDispatch();
        }

        private void close(Runnable callback) {
            if (isOpen) {
                cancel();
                callback.run();
            }
        }
    }

    ReferenceRun(AuditContext context, PassWorkers workers, Cut cut) {
        this.context = context;
        this.workers = workers;
        this.cut = cut;
        this.placement = new JobPlacement(context, workers);
    }

    /** Adds a query before {@link #start}. {@code onDigested} gets the result of each job of its last stage once. */
    Request addQuery(
            ReferencePlan.Query query,
            Consumer<AuditMessage.Digested> onDigested,
            Runnable onEnd,
            Consumer<SqlError> onError) {
        requests.add(new Request(query, onDigested, onEnd, onError));
        return requests.getLast();
    }

    void start() {
        List<ReferencePlan.Query> queries =
                requests.stream().map(request -> request.query).toList();
        // Planning hundreds of views takes longer than a loop may be busy.
        context.loop()
                .runBlocking(
                        () -> ReferencePlan.create(queries),
                        this::createStages,
                        cause -> failRequests(requests, SqlException.convertFailure(cause, "cannot plan the audit")));
    }

    private void createStages(ReferencePlan plan) {
        for (ReferencePlan.Stage definition : plan.stages()) {
            StageRun stage = new StageRun(
                    definition,
                    definition.inputIds().stream().map(this::getSource).toList());
            stages.add(stage);
            for (int index = 0; index < definition.fragmentIds().size(); index++) {
                sourcesByFragmentId.put(definition.fragmentIds().get(index), new StageRun.Source(stage, index));
            }
        }
        for (int index = 0; index < requests.size(); index++) {
            requests.get(index).rootId = plan.rootIds().get(index);
            addDependency(requests.get(index), plan.rootIds().get(index));
        }
        scheduleDispatch();
    }

    private void addDependency(Request request, int fragmentId) {
        if (requestsByFragmentId.put(fragmentId, request)) {
            StageRun stage = getSource(fragmentId).stage();
            request.neededStages.add(stage);
            stage.definition.inputIds().forEach(inputId -> addDependency(request, inputId));
        }
    }

    private StageRun.Source getSource(int fragmentId) {
        return requireNonNull(sourcesByFragmentId.get(fragmentId));
    }

    private void scheduleDispatch() {
        if (!isDispatchScheduled) {
            isDispatchScheduled = true;
            context.loop().execute(this::dispatchJobs);
        }
    }

    private void dispatchJobs() {
        isDispatchScheduled = false;
        if (stages.isEmpty()) {
            return;
        }
        Set<StageRun> needed = findNeededStages();
        for (StageRun stage : stages) {
            if (!needed.contains(stage)) {
                List.copyOf(stage.runningJobs).forEach(job -> cancelJob(stage, job));
            }
        }
        List<Integer> availableNodeIds = placement.listAvailableNodes();
        for (StageRun stage : stages) {
            if (!availableNodeIds.isEmpty() && needed.contains(stage) && stage.hasCompleteInputs()) {
                availableNodeIds = startPendingJobs(stage, availableNodeIds);
            }
        }
    }

    /** Returns the incomplete stages that an open request waits for, directly or through other incomplete stages. */
    private Set<StageRun> findNeededStages() {
        Set<StageRun> needed = new HashSet<>();
        requests.stream()
                .filter(request -> request.isOpen)
                .forEach(request -> needed.add(getSource(request.rootId).stage()));
        for (StageRun stage : stages.reversed()) {
            if (stage.isComplete()) {
                needed.remove(stage);
            } else if (needed.contains(stage)) {
                stage.inputs.forEach(input -> needed.add(input.stage()));
            }
        }
        return needed;
    }

    /** Returns the nodes that are still available. */
    private List<Integer> startPendingJobs(StageRun stage, List<Integer> initialNodeIds) {
        stage.createJobs(placement, context.memory().getMinSplitBytes());
        List<Integer> availableNodeIds = initialNodeIds;
        for (Iterator<StageRun.Job> jobs = stage.pendingJobs.iterator();
                jobs.hasNext() && !availableNodeIds.isEmpty(); ) {
            StageRun.Job job = jobs.next();
            int nodeId = placement.chooseNode(job.partition, stage.inputs.isEmpty(), availableNodeIds);
            if (nodeId != JobPlacement.NO_NODE) {
                jobs.remove();
                startJob(stage, job, nodeId);
                availableNodeIds = placement.listAvailableNodes();
            }
        }
        return availableNodeIds;
    }

    private void startJob(StageRun stage, StageRun.Job job, int nodeId) {
        placement.recordJobStart(nodeId);
        stage.runningJobs.add(job);
        job.worker = workers.leaseWorker(nodeId);
        job.eventNumber = ++eventCount;
        var request = new AuditJob.RunFragments(
                workers.getPassId(),
                cut,
                placement.getPartitionByShard(),
                job.partition,
                stage.definition.sharedScan(),
                stage.definition.fragments(),
                stage.listInputSegments(job),
                workers.getMode().isBackground(),
                job.isExclusive);
        job.attempt = context.workers()
                .runJob(
                        job.worker,
                        request,
                        rowCount -> job.rowCount = rowCount,
                        outcome -> {
                            endAttempt(stage, job);
                            if (outcome instanceof AuditMessage.InputLost lost) {
                                onInputLost(stage, job, lost);
                            } else {
                                onFragmentsFinished(stage, job, (AuditMessage.FragmentsFinished) outcome);
                            }
                        },
                        error -> {
                            endAttempt(stage, job);
                            placement.excludeIfLive(nodeId);
                            repeatOrFail(stage, job, error);
                        });
    }

    private void cancelJob(StageRun stage, StageRun.Job job) {
        job.attempt.cancel();
        endAttempt(stage, job);
    }

    /** The job is pending, unless the caller finds that it has finished. */
    private void endAttempt(StageRun stage, StageRun.Job job) {
        job.attempt = Cancellable.NONE;
        stage.runningJobs.remove(job);
        stage.pendingJobs.add(job);
        placement.recordJobEnd(getNodeId(job));
        scheduleDispatch();
    }

    /** A node loses all its outputs together. Those that it has stored since {@code job} started are not affected. */
    private void onInputLost(StageRun stage, StageRun.Job job, AuditMessage.InputLost lost) {
        int nodeId = lost.producer().nodeId();
        if (!lost.error().equals(AuditMessage.OUTPUT_LOST)) {
            placement.excludeIfLive(nodeId);
        }
        ClusterMetadata metadata = context.cluster().metadata();
        stages.forEach(other -> other.discardOutputs(producer -> !metadata.isLive(getNodeId(producer))
                || (getNodeId(producer) == nodeId && producer.eventNumber < job.eventNumber)));
        repeatOrFail(stage, job, lost.error());
    }

    private void onFragmentsFinished(StageRun stage, StageRun.Job job, AuditMessage.FragmentsFinished finished) {
        for (AuditMessage result : finished.results()) {
            if (result instanceof AuditMessage.Failed(SqlError error) && prepareRepetition(job, error)) {
                return;
            }
        }
        stage.pendingJobs.remove(job);
        job.rowCount = finished.rowCount();
        job.eventNumber = ++eventCount;
        job.outputs = finished.results().stream()
                .<AuditMessage.@Nullable Stored>map(
                        result -> result instanceof AuditMessage.Stored stored ? stored : null)
                .toList();
        boolean isFirstResult = !job.hasFinishedOnce;
        job.hasFinishedOnce = true;
        for (int index = 0; index < finished.results().size(); index++) {
            Set<Request> dependents =
                    requestsByFragmentId.get(stage.definition.fragmentIds().get(index));
            AuditMessage result = finished.results().get(index);
            if (result instanceof AuditMessage.Failed(SqlError error)) {
                failRequests(dependents, error);
            } else if (result instanceof AuditMessage.Digested digested && isFirstResult) {
                addDigests(stage, dependents.iterator().next(), digested);
            }
        }
    }

    private void addDigests(StageRun stage, Request request, AuditMessage.Digested digested) {
        if (request.isOpen) {
            request.onDigested.accept(digested);
            if (stage.hasFinishedOnce()) {
                request.close(request.onEnd);
            }
        }
    }

    /** Returns false if another attempt of {@code job} would fail with {@code error} too. */
    private boolean prepareRepetition(StageRun.Job job, SqlError error) {
        if (error.sqlState().equals(SqlState.OUT_OF_MEMORY) && !job.isExclusive) {
            job.isExclusive = true;
            return true;
        }
        boolean isDiskFailure =
                error.sqlState().equals(SqlState.DISK_FULL) || error.sqlState().equals(SqlState.IO_ERROR);
        if (isDiskFailure) {
            placement.excludeIfLive(getNodeId(job));
        }
        return (isDiskFailure || error.sqlState().equals(SqlState.CANNOT_CONNECT_NOW))
                && ++job.failureCount < MAX_FAILURES_PER_JOB;
    }

    private void repeatOrFail(StageRun stage, StageRun.Job job, SqlError error) {
        if (++job.failureCount >= MAX_FAILURES_PER_JOB) {
            stage.definition.fragmentIds().forEach(id -> failRequests(requestsByFragmentId.get(id), error));
        }
    }

    private static void failRequests(Collection<Request> failed, SqlError error) {
        failed.forEach(request -> request.close(() -> request.onError.accept(error)));
    }

    private static int getNodeId(StageRun.Job job) {
        return requireNonNull(job.worker).nodeId();
    }
}
