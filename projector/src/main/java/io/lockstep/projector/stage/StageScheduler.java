package io.lockstep.projector.stage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.projector.output.StreamPublisher;
import io.lockstep.projector.state.StateCache;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.runtime.work.IdleQueue;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Shares one event loop among stages. A loop iteration runs every stage that keeps up, and one slice of
 * one backlogged stage (a catch-up or a large fan-out), so the backlog delays other work by one slice at most.
 * The stages of builds get the time that remains: see {@link IdleQueue}.
 * Stages without input do not run: see {@link StageProgress}.
 */
public final class StageScheduler {
    private static final long MIN_DIRTY_LIMIT_BYTES = 16 << 10;
    private static final long MAX_DIRTY_LIMIT_BYTES = 128 << 20;
    private static final long MIN_PENDING_LIMIT_BYTES = 4 << 20;

    /** Follows a round that could not send everything. */
    private static final long SEND_PAUSE_NANOS = MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final StateCache cache;
    private final StreamPublisher publisher;
    private final StepTimers stepTimers;
    private final long dirtyBudgetBytes;
    private final MemoryReservation excessMemory;
    private final long maxUncountedBytes;
    private final Set<Stage> stages = new LinkedHashSet<>();
    private final StageProgress progress;
    private final Set<IdleGroup> wokenGroups = new LinkedHashSet<>();
    private final SequencedSet<Stage> backloggedStages = new LinkedHashSet<>();
    private final IdleQueue<Stage> builds;
    private final Set<Stage> wokenStages = new LinkedHashSet<>();
    private final WideRowBudget wideRowBudget;

    /** The stages that wait for {@link #wideRowBudget}, in arrival order. */
    private final SequencedSet<Stage> blockedStages = new LinkedHashSet<>();

    private final SendPacer sendPacer;
    private boolean isRunningBlockedStages;
    private long pendingBytes;
    private int writingStageCount;
    private boolean hasStageAwaitingWrites;
    private int openStepCount;
    private boolean isSendScheduled;
    private boolean areAllStagesWoken;
    private boolean isRoundScheduled;
    private boolean isBacklogScheduled;

    /** {@code dirtyBudgetBytes} bounds the unwritten state and output of all stages, including writes in flight. During a write they count in {@code excessPool}, if they exceed its capacity. */
    public StageScheduler(
            EventLoop loop,
            ClusterView cluster,
            StateCache cache,
            StreamPublisher publisher,
            StepTimers stepTimers,
            long dirtyBudgetBytes,
            MemoryPool excessPool,
            int maxValueBytes) {
        wideRowBudget = new WideRowBudget(
                maxValueBytes,
                excessPool.createOversizeSibling("projector_rows", maxValueBytes, /* copyCount= */ 1),
                this::scheduleRound);
        this.excessMemory = excessPool.createReservation();
        this.maxUncountedBytes = excessPool.getCapacityBytes();
        this.loop = loop;
        progress = new StageProgress(this, cluster, publisher);
        builds = new IdleQueue<>(loop, this::runSliceAndFinishRound);
        this.cache = cache;
        this.publisher = publisher;
        this.stepTimers = stepTimers;
        this.dirtyBudgetBytes = dirtyBudgetBytes;
        sendPacer = new SendPacer(loop.nowNanos());
    }

    /** Runs the waiting stages and sends their frames, once, after the events of this loop iteration. */
    public void wake() {
        areAllStagesWoken = true;
        scheduleRound();
    }

    /** Like {@link #wake()}, for an input of one stage. */
    public void wake(Stage stage) {
        if (stages.contains(stage)) {
            progress.activateStage(stage);
            wokenStages.add(stage);
            scheduleRound();
        }
    }

    void wake(IdleGroup group) {
        wokenGroups.add(group);
        scheduleRound();
    }

    /** Sends the available frames after the events of this loop iteration. */
    public void scheduleRound() {
        if (!isRoundScheduled) {
            isRoundScheduled = true;
            loop.executeAfterEvents(this::runWaitingStages);
        }
    }

    void scheduleTask(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, task);
    }

    EventLoop getLoop() {
        return loop;
    }

    StepTimers getStepTimers() {
        return stepTimers;
    }

    long getNowNanos() {
        return loop.nowNanos();
    }

    /** Returns how much a stage may leave unwritten. The steps that span slices share a further allowance. */
    long getDirtyLimitBytes(boolean isInStep) {
        long limitBytes = divideDirtyBudget(stages.size());
        return isInStep ? limitBytes + divideDirtyBudget(openStepCount) : limitBytes;
    }

    /** Counts the state and output that the store does not have yet, and the stages that are writing theirs. */
    void addPending(long byteCount, int writeCount) {
        pendingBytes += byteCount;
        writingStageCount += writeCount;
        excessMemory.forceResize(writingStageCount > 0 && pendingBytes > maxUncountedBytes ? pendingBytes : 0);
        if (writeCount < 0 && hasStageAwaitingWrites) {
            hasStageAwaitingWrites = false;
            wake();
        }
    }

    /** Returns whether large values have taken the stages beyond their limits, so that no step may continue. */
    boolean mustAwaitWrites() {
        boolean mustWait = writingStageCount > 0 && pendingBytes > Math.max(dirtyBudgetBytes, MIN_PENDING_LIMIT_BYTES);
        hasStageAwaitingWrites |= mustWait;
        return mustWait;
    }

    WideRowBudget getWideRowBudget() {
        return wideRowBudget;
    }

    /** Returns whether {@code stage} may not continue its step, in which case it runs again in its turn. */
    boolean mustAwaitWideRows(Stage stage) {
        boolean hasEarlierStages = !blockedStages.isEmpty() && !isRunningBlockedStages;
        boolean mustWait = (wideRowBudget.blocksSlices() || hasEarlierStages) && !stage.holdsMemory();
        if (mustWait) {
            blockedStages.add(stage);
        } else if (!blockedStages.isEmpty()) {
            blockedStages.remove(stage);
        }
        return mustWait;
    }

    void add(Stage stage) {
        stages.add(stage);
        progress.addStage(stage);
        wake(stage);
    }

    void remove(Stage stage) {
        progress.removeStage(stage);
        wokenStages.remove(stage);
        backloggedStages.remove(stage);
        builds.remove(stage);
        blockedStages.remove(stage);
        if (stages.remove(stage)) {
            openStepCount -= stage.isInStep() ? 1 : 0;
        }
    }

    /** Each of the two allowances is a quarter of the budget, because as much again may be in flight. */
    private long divideDirtyBudget(int shareCount) {
        return Math.clamp(dirtyBudgetBytes / 4 / Math.max(1, shareCount), MIN_DIRTY_LIMIT_BYTES, MAX_DIRTY_LIMIT_BYTES);
    }

    private void runWaitingStages() {
        if (backloggedStages.isEmpty()) {
            sendPacer.startBatch(loop.nowNanos(), publisher.subscriberCount());
        }
        boolean runsAll = areAllStagesWoken;
        areAllStagesWoken = false;
        List<IdleGroup> runnableGroups = List.copyOf(runsAll ? progress.idleGroups() : wokenGroups);
        wokenGroups.clear();
        isRoundScheduled = false;
        runnableGroups.forEach(IdleGroup::advance);
        runBlockedStages();
        List<Stage> runnableStages = new ArrayList<>(wokenStages);
        for (Stage stage : runsAll ? progress.activeStages() : List.<Stage>of()) {
            if (!stage.awaitsStream() && !wokenStages.contains(stage)) {
                runnableStages.add(stage);
            }
        }
        wokenStages.clear();
        for (Stage stage : runnableStages) {
            if (stage.isBuilding()) {
                builds.add(stage);
            } else if (!backloggedStages.contains(stage)) {
                runSlice(stage);
            }
        }
        finishRound();
    }

    /** Each reason to stop schedules another round when it ends. */
    private void runBlockedStages() {
        isRunningBlockedStages = true;
        while (!blockedStages.isEmpty() && !wideRowBudget.blocksSlices() && !mustAwaitWrites()) {
            runSlice(blockedStages.removeFirst());
        }
        isRunningBlockedStages = false;
    }

    private void runBackloggedStage() {
        isBacklogScheduled = false;
        if (!backloggedStages.isEmpty()) {
            runSliceAndFinishRound(backloggedStages.removeFirst());
        }
    }

    private void runSliceAndFinishRound(Stage stage) {
        runSlice(stage);
        finishRound();
    }

    private void runSlice(Stage stage) {
        boolean wasInStep = stage.isInStep();
        long startCut = stage.completedCut();
        long startNanos = wasInStep ? loop.nowNanos() : 0;
        Stage.Outcome outcome = stage.runSlice();
        if (wasInStep && stage.completedCut() == startCut) {
            stage.addStepRunningNanos(loop.nowNanos() - startNanos);
        }
        if (wasInStep || stage.isInStep()) {
            cache.evictExcess();
        }
        openStepCount += (stage.isInStep() ? 1 : 0) - (wasInStep ? 1 : 0);
        if (outcome == Stage.Outcome.YIELDED) {
            if (stage.isBuilding()) {
                builds.add(stage);
            } else {
                backloggedStages.add(stage);
            }
            if (wasInStep && stage.completedCut() == startCut && stage.sharesWatermark()) {
                progress.evictMember(stage);
            }
        } else if (stage.awaitsView()) {
            if (stage.sharesWatermark()) {
                progress.evictMember(stage);
            }
        } else if (stage.completedCut() > startCut && !wokenStages.contains(stage)) {
            progress.onCaughtUp(stage);
        }
    }

    private void sendFramesIfDue() {
        if (!publisher.mayHaveFramesToSend()) {
            return;
        }
        long nowNanos = loop.nowNanos();
        long delayNanos = sendPacer.computeDelayNanos(nowNanos, !backloggedStages.isEmpty());
        if (delayNanos <= 0) {
            sendPacer.recordSend(nowNanos, publisher.sendFrames());
            sendPacer.startBatch(nowNanos, publisher.subscriberCount());
            delayNanos = SEND_PAUSE_NANOS;
        }
        if (publisher.mayHaveFramesToSend() && backloggedStages.isEmpty() && !isSendScheduled) {
            isSendScheduled = true;
            loop.schedule(delayNanos, () -> {
                isSendScheduled = false;
                scheduleRound();
            });
        }
    }

    private void finishRound() {
        progress.advanceWatermarks();
        sendFramesIfDue();
        cache.evictExcess();
        if (isBacklogScheduled || backloggedStages.isEmpty()) {
            return;
        }
        isBacklogScheduled = true;
        loop.execute(this::runBackloggedStage);
    }
}
