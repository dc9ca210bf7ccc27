package io.lockstep.projector.stage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.FanOutPolicy;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.operator.UnionOperator;
import io.lockstep.projector.operator.ValueTooLargeException;
import io.lockstep.projector.sort.InitialSortOperator;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.projector.state.StateTable;
import io.lockstep.projector.state.StoreUpdate;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.CutIterator;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.FanOutProgress;
import io.lockstep.protocol.cluster.MergedCuts;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.TaskOwner;
import io.lockstep.runtime.work.TaskTracker;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one operator tree, one step per cut or per span of {@link MergedCuts}, in slices of bounded duration. */
public final class Stage implements StepContext, SharedWatermark.Member {
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(1);
    private static final int MAX_WORK_PER_SLICE = 8192;
    private static final int WORK_PER_CLOCK_READ = 32;
    private static final int MAX_CAUGHT_UP_LAG_CUTS = 200;
    private static final int MAX_BYTES_PER_SLICE = 1 << 20;
    private static final long VIEW_POLL_NANOS = MILLISECONDS.toNanos(50);

    /** Why a slice ended. */
    enum Outcome {
        /** The stage can continue at once. */
        YIELDED,
        /** The stage needs an input or the store; their arrival wakes the scheduler. */
        WAITING
    }

    private final StageId id;
    private final @Nullable TaskOwner taskOwner;
    private final int depth;
    private final long startCut;
    private final boolean interleavesInitialExchanges;
    private final StageServices services;
    private final Consumer<Throwable> onFailure;
    private final StageState state;
    private final StageOutput output;
    private final FanOutBudget fanOuts;
    private final Checkpointer checkpointer;
    private final List<StageInput> inputs = new ArrayList<>();
    private final List<StateLoader> loaders = new ArrayList<>();
    private @Nullable InitialSortOperator initialSort;
    private ErrorSink errorSink;
    private Operator root = new UnionOperator(List.of());

    /** While the stage is idle, the cut of its group replaces this. */
    private volatile long completedCut;

    private volatile @Nullable IdleGroup idleGroup;
    private volatile FanOutProgress fanOutProgress = FanOutProgress.NONE;
    private boolean isViewPollScheduled;

    private @Nullable SharedWatermark sharedWatermark;
    private boolean awaitsStream;

    /** The last cut that had input. */
    private long lastActiveCut;
    /** The last cut of the current step. */
    private long stepCut;

    private boolean isBuilding;
    private boolean isInStep;
    private boolean hasFailed;
    private boolean isSliceOver;
    private int workCount;
    private WorkMeter meter = WorkMeter.getCurrent();
    private long sliceEndUnits;

    /** Operators wait for each computation, so there is at most one. */
    private Cancellable computation = Cancellable.NONE;

    /** Counts the result of a computation until a slice has used it, since every stage may be waiting with one. */
    private final MemoryReservation resultMemory;

    private final WideRowBudget.Account wideRows;
    private boolean isComputing;

    /** Whether the last slice ended because an operator lacked its next input. */
    private boolean awaitsInput;

    private @Nullable Throwable computationFailure;
    private long countedBytes;
    private long sliceEndBytes;
    private long sliceStartNanos;
    private long stepRunningNanos;
    private @Nullable Long computationStartNanos;

    /** Resumes from the stored checkpoint, or starts at the start cut of {@code definition} if there is none. */
    public Stage(
            StageId id,
            int depth,
            DataflowDefinition definition,
            StageOutput.Routing routing,
            StageServices services,
            Consumer<Throwable> onFailure) {
        this.id = id;
        Dataflow dataflow = services.cluster().metadata().dataflows().get(id.dataflowId());
        this.taskOwner = dataflow == null ? null : new TaskOwner.Index(dataflow.indexId());
        this.depth = depth;
        startCut = definition.startCut().number();
        interleavesInitialExchanges = definition.reordersInitialStep();
        this.services = services;
        this.onFailure = onFailure;
        resultMemory = services.scheduler().getLoop().computationMemory().createReservation();
        wideRows = services.scheduler().getWideRowBudget().createAccount();
        StageCheckpoint stored = StageCheckpoint.read(services.store(), id);
        StageCheckpoint checkpoint = stored != null ? stored : StageCheckpoint.createInitial(startCut);
        completedCut = checkpoint.completedCut();
        lastActiveCut = completedCut;
        isBuilding = isInitialStep();
        state = new StageState(services.cache(), id.toStatePrefix(), stored != null);
        output = new StageOutput(id, routing, checkpoint, state, services, onFailure);
        if (interleavesProducers()) {
            output.startTurn();
        }
        errorSink = output::writeError;
        fanOuts = new FanOutBudget(
                definition,
                id,
                checkpoint,
                services.cluster(),
                new CutIterator(services.cluster(), services.controller(), this::wake),
                output,
                this::emitError);
        checkpointer = new Checkpointer(
                id, checkpoint, state, output, fanOuts, !definition.isChangeFeed(), services, this::wake);
    }

    public StageState state() {
        return state;
    }

    /** Thread-safe. */
    @Override
    public long completedCut() {
        IdleGroup group = idleGroup;
        long groupCut = group == null ? 0 : group.completedCut();
        // The group may have advanced after the stage left it.
        return group != null && group.equals(idleGroup) ? groupCut : completedCut;
    }

    /** Thread-safe. */
    public FanOutProgress getFanOutProgress() {
        return fanOutProgress;
    }

    /** Returns the cut of the last checkpoint that the store has, which is durable after its next flush. */
    public long getWrittenCheckpointCut() {
        return checkpointer.writtenCheckpointCut();
    }

    /** Returns the duration of the current step's slices and computations, without the waits between them. */
    public long getStepRunningNanos() {
        return stepRunningNanos
                + (computationStartNanos == null
                        ? 0
                        : services.scheduler().getLoop().nowNanos() - computationStartNanos);
    }

    /** Returns how much the current step has written to the store. */
    public long getSpilledBytes() {
        return isInStep ? checkpointer.getSpilledBytes(stepCut) : 0;
    }

    public boolean hasFailed() {
        return hasFailed;
    }

    /** Stops running slices, and returns false if the stage had already failed. */
    public boolean markFailed() {
        boolean isFirstFailure = !hasFailed;
        hasFailed = true;
        return isFirstFailure;
    }

    public <T extends StageInput> T addInput(T input) {
        inputs.add(input);
        return input;
    }

    public Operator createInitialSort(
            Function<Consumer<EncodedChange>, Operator> inputFactory, Consumer<EncodedChange> sink) {
        StageScheduler scheduler = services.scheduler();
        var resources = new InitialSortOperator.Resources(
                scheduler.getLoop(), services.disk(), () -> scheduler.getDirtyLimitBytes(true), this::wake, onFailure);
        initialSort = new InitialSortOperator(this, resources, inputFactory, sink);
        return initialSort;
    }

    public void writeViewChange(EncodedChange change) {
        output.writeViewChange(change);
    }

    public void start(Operator rootOperator) {
        root = rootOperator;
        deleteSpilledData();
        services.scheduler().add(this);
    }

    /** Requests a checkpoint that retains the output from {@code firstNeededCut} on. */
    public void requestCheckpoint(long firstNeededCut) {
        // The subscriber of a change feed has no checkpoint that would hold back firstNeededCut.
        checkpointer.request(completedCut(), Math.min(firstNeededCut, output.findOldestUnsentCut()));
        wake();
    }

    /** Must not be called from within a slice. */
    public void close() {
        services.scheduler().remove(this);
        computation.cancel();
        resultMemory.release();
        wideRows.close();
        inputs.forEach(StageInput::close);
        if (initialSort != null) {
            initialSort.close();
        }
        checkpointer.close();
        output.close();
        state.close();
    }

    @Override
    public boolean shouldYield() {
        if (++workCount % WORK_PER_CLOCK_READ == 0) {
            long nowNanos = services.scheduler().getNowNanos();
            if (workCount == WORK_PER_CLOCK_READ) {
                sliceStartNanos = nowNanos;
            }
            isSliceOver |= workCount >= MAX_WORK_PER_SLICE || nowNanos - sliceStartNanos >= SLICE_NANOS;
        }
        isSliceOver |= sumProcessedBytes() > sliceEndBytes || meter.getTotalUnits() > sliceEndUnits;
        return isSliceOver;
    }

    @Override
    public WorkMeter getWorkMeter() {
        return meter;
    }

    @Override
    public boolean isInitialStep() {
        return completedCut < startCut;
    }

    @Override
    public FanOutPolicy getFanOutPolicy() {
        return fanOuts;
    }

    @Override
    public void emitError(SqlError error, long weight) {
        errorSink.accept(error, weight);
    }

    @Override
    public ErrorSink redirectErrors(ErrorSink sink) {
        ErrorSink previous = errorSink;
        errorSink = sink;
        return previous;
    }

    @Override
    public StateLoader createLoader(List<StateTable> tables) {
        loaders.add(new StateLoader(state, tables, services.scheduler().getLoop(), this::wake, onFailure::accept));
        return loaders.getLast();
    }

    @Override
    public void emitLongKeyError(long weight) {
        state.checkLongValuesSupported();
        emitError(KEY_TOO_LONG, weight);
    }

    @Override
    public ByteWriter createBuffer() {
        return state.createBuffer();
    }

    @Override
    public void countBytes(long byteCount) {
        countedBytes += byteCount;
    }

    @Override
    public void countValue(String description, long byteCount) {
        checkValueSize(description, byteCount);
        countedBytes += byteCount;
    }

    @Override
    public void checkValueSize(String description, long byteCount) {
        if (byteCount > services.maxValueBytes()) {
            throw new ValueTooLargeException(description, byteCount, services.maxValueBytes());
        }
    }

    @Override
    public <T> void startComputation(Supplier<T> work, Consumer<T> onSuccess, Consumer<SqlException> onError) {
        isComputing = true;
        computationStartNanos = services.scheduler().getLoop().nowNanos();
        // Each attempt checks the budget, because it may have waited for memory since the last one.
        Supplier<Runnable> attempt = () -> {
            if (wideRows.mustDeferComputation()) {
                return () -> deferComputation(() -> startComputation(work, onSuccess, onError));
            }
            T result = work.get();
            return () -> {
                onSuccess.accept(result);
                finishComputation();
            };
        };
        computation = Computation.startRetainingMemory(
                services.scheduler().getLoop(), resultMemory, attempt, Runnable::run, failure -> {
                    if (failure instanceof SqlException error) {
                        onError.accept(error);
                    } else {
                        computationFailure = failure;
                    }
                    finishComputation();
                });
    }

    private void deferComputation(Runnable start) {
        stopComputationTimer();
        resultMemory.release();
        wideRows.deferComputation(start);
    }

    private void finishComputation() {
        stopComputationTimer();
        isComputing = false;
        wake();
    }

    private void stopComputationTimer() {
        stepRunningNanos = getStepRunningNanos();
        computationStartNanos = null;
    }

    void wake() {
        services.scheduler().wake(this);
    }

    /** Returns whether the current step reads the producers of an exchange in turns. */
    boolean interleavesProducers() {
        return interleavesInitialExchanges && isInitialStep();
    }

    /** Returns the largest number of exchanges between a table and this stage. */
    int depth() {
        return depth;
    }

    /** Returns whether only a {@link #wake} can let the stage continue. */
    boolean awaitsStream() {
        return awaitsStream;
    }

    /** Returns whether the stage cannot continue before its view has caught up. */
    boolean awaitsView() {
        return isViewPollScheduled || fanOuts.getDeferredCut() != ReplicaProgress.NO_CUT;
    }

    boolean sharesWatermark() {
        return sharedWatermark != null;
    }

    /** Lets the streams follow {@code shared}, or with null a watermark of their own. */
    void setSharedWatermark(@Nullable SharedWatermark shared) {
        if (sharedWatermark != null) {
            sharedWatermark.removeMember(this);
            output.announceWith(null);
        }
        sharedWatermark = shared;
        if (shared != null) {
            shared.addMember(this);
            output.announceWith(shared.watermark());
        }
    }

    /** Returns whether the stage is in its initial step, or has yet to catch up after it. */
    boolean isBuilding() {
        return isBuilding;
    }

    boolean isInStep() {
        return isInStep;
    }

    @Nullable
    IdleGroup idleGroup() {
        return idleGroup;
    }

    long countIdleCuts() {
        return isInStep || hasFailed ? 0 : completedCut - lastActiveCut;
    }

    boolean hasMergedCutsAhead(ClusterMetadata metadata) {
        return metadata.getMergedCuts(id.dataflowId()).hasSpanAfter(completedCut());
    }

    /** See {@link StageInput#collectSources}. */
    boolean collectSources(Set<ProgressSource> sources, LongSet storageIds) {
        return inputs.stream().allMatch(input -> input.collectSources(sources, storageIds));
    }

    void joinIdleGroup(IdleGroup group) {
        inputs.forEach(StageInput::suspend);
        idleGroup = group;
        isBuilding = false;
    }

    void leaveIdleGroup() {
        completedCut = completedCut();
        idleGroup = null;
        output.completeCuts(completedCut);
        inputs.forEach(input -> input.resume(completedCut + 1));
    }

    void addStepRunningNanos(long nanos) {
        stepRunningNanos += nanos;
    }

    /** Runs steps up to the latest cut. A failure stops only this stage, because its state can be recomputed. */
    Outcome runSlice() {
        workCount = 0;
        awaitsStream = false;
        awaitsInput = false;
        isSliceOver = false;
        meter = WorkMeter.getCurrent();
        sliceEndUnits = meter.getTotalUnits() + WorkMeter.BUDGET_UNITS;
        sliceEndBytes = sumProcessedBytes() + MAX_BYTES_PER_SLICE;
        TaskTracker tracker = services.scheduler().getLoop().taskTracker();
        TaskOwner previousOwner = tracker.replaceOwner(taskOwner);
        try {
            if (hasFailed) {
                return Outcome.WAITING;
            }
            if (computationFailure != null) {
                Throwables.throwIfUnchecked(computationFailure);
            }
            Outcome outcome = runSteps();
            // Starts the write that the slice has made due before another stage adds its own.
            if (sumProcessedBytes() > sliceEndBytes
                    && checkpointer.advance(isInStep ? stepCut : completedCut, isInStep, isInitialStep())
                            == Outcome.YIELDED) {
                outcome = Outcome.YIELDED;
            }
            checkpointer.reportPending();
            publishFanOutProgress();
            wideRows.update(isInStep ? sumHeldBytes() : 0, awaitsInput);
            return outcome;
        } catch (RuntimeException | StackOverflowError e) {
            onFailure.accept(e);
            return Outcome.WAITING;
        } finally {
            tracker.replaceOwner(previousOwner);
        }
    }

    private void publishFanOutProgress() {
        if (isInStep) {
            fanOuts.recordProgress();
        }
        FanOutProgress progress = fanOuts.getLargeStep();
        if (fanOuts.getDeferredCut() != ReplicaProgress.NO_CUT || checkpointer.needsConsumedCut()) {
            progress = progress.withRequests(fanOuts.getDeferredCut(), checkpointer.needsConsumedCut());
        }
        if (!progress.equals(fanOutProgress)) {
            fanOutProgress = progress;
        }
    }

    private long sumHeldBytes() {
        long byteCount = state.sumLargeBufferBytes();
        for (StageInput input : inputs) {
            byteCount += input.getHeldBytes();
        }
        return byteCount;
    }

    /** Returns whether other stages may be waiting for memory that this one releases by running. */
    boolean holdsMemory() {
        return sumHeldBytes() > 0 || resultMemory.getReservedBytes() > 0;
    }

    private long sumProcessedBytes() {
        return countedBytes + state.getLoadedBytes() + output.getTotalBytes();
    }

    private Outcome runSteps() {
        // The metadata describes only the cuts up to one that was read before it.
        long latestCut = services.cluster().latestCut().number();
        MergedCuts mergedCuts = services.cluster().metadata().getMergedCuts(id.dataflowId());
        while (!shouldYield()) {
            Outcome outcome = checkpointer.advance(isInStep ? stepCut : completedCut, isInStep, isInitialStep());
            if (outcome != null) {
                return outcome;
            }
            if (!isInStep && !startStep(latestCut, mergedCuts)) {
                return Outcome.WAITING;
            }
            if (isInStep
                    && (services.scheduler().mustAwaitWrites()
                            || services.scheduler().mustAwaitWideRows(this))) {
                return Outcome.WAITING;
            }
            if (isInStep && !drainRoot()) {
                awaitsInput = !isSliceOver && !isComputing && !Iterables.any(loaders, StateLoader::isLoading);
                return isSliceOver ? Outcome.YIELDED : Outcome.WAITING;
            }
            fanOuts.finishStep();
            output.completeCuts(stepCut);
            if (isInStep) {
                lastActiveCut = stepCut;
                services.scheduler().getStepTimers().recordEnd(depth, stepCut);
            }
            isInStep = false;
            stepRunningNanos = 0;
            if (sharedWatermark != null) {
                sharedWatermark.onMemberAdvanced(completedCut, stepCut);
            }
            completedCut = stepCut;
            isBuilding &= latestCut - completedCut > MAX_CAUGHT_UP_LAG_CUTS;
        }
        return Outcome.YIELDED;
    }

    /** Returns false if the input of the next step is incomplete. */
    private boolean startStep(long latestCut, MergedCuts mergedCuts) {
        // The view cannot reach a skipped cut, so the stage waits for it only between spans.
        if (checkpointer.isAheadOfView() && mergedCuts.roundUp(completedCut) == completedCut) {
            scheduleViewPoll();
            return false;
        }
        stepCut = mergedCuts.findStepEnd(completedCut + 1);
        if (stepCut == MergedCuts.OPEN) {
            return false;
        }
        // An old checkpoint can lie inside the span that has replaced all earlier ones.
        if (stepCut > completedCut + 1 && (isInitialStep() || mergedCuts.findStepEnd(completedCut) != completedCut)) {
            throw new InputUnavailableException("the steps after cut " + completedCut + " are no longer known");
        }
        StageInput.Readiness readiness = prepareInputs();
        awaitsStream = readiness == StageInput.Readiness.AWAITING_STREAM;
        if (awaitsStream || readiness == StageInput.Readiness.UNAVAILABLE || stepCut > latestCut) {
            return false;
        }
        boolean appliesDeferredChanges = fanOuts.startStep(stepCut, isInitialStep(), mergedCuts);
        isInStep = readiness == StageInput.Readiness.CHANGED || isInitialStep() || appliesDeferredChanges;
        if (isInStep) {
            services.scheduler().getStepTimers().recordStart(depth, stepCut);
        }
        if (stepCut > completedCut + 1) {
            output.completeCuts(stepCut - 1);
        }
        return true;
    }

    private void scheduleViewPoll() {
        if (!isViewPollScheduled) {
            isViewPollScheduled = true;
            services.scheduler().scheduleTask(VIEW_POLL_NANOS, () -> {
                isViewPollScheduled = false;
                wake();
            });
        }
    }

    private StageInput.Readiness prepareInputs() {
        StageInput.Readiness readiness = StageInput.Readiness.UNCHANGED;
        for (StageInput input : inputs) {
            readiness = Comparators.max(readiness, input.prepareStep(completedCut + 1, stepCut));
        }
        return readiness;
    }

    private boolean drainRoot() {
        Operator.PollResult result;
        while ((result = root.poll()) == Operator.PollResult.CHANGE) {
            countValue("an exchanged row", root.row().length());
            output.writeRow(root.row(), root.weight());
        }
        resultMemory.release();
        return result == Operator.PollResult.END;
    }

    private void deleteSpilledData() {
        StoreUpdate update = new StoreUpdate();
        if (isInitialStep()) {
            update.deletePrefix(id.toPrefix());
        } else {
            output.forEachLog(log -> log.deleteUncheckpointed(update));
        }
        services.writer().write(update, () -> {});
    }
}
