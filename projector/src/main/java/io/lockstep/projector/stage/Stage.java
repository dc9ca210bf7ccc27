package io.lockstep.projector.stage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Comparators;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.operator.UnionOperator;
import io.lockstep.projector.output.OutputLog;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StoreUpdate;
import io.lockstep.sql.SqlError;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Runs one operator tree, one step per cut, in slices of bounded duration. */
public final class Stage implements StepContext {
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(1);
    private static final int MAX_WORK_PER_SLICE = 8192;
    private static final int WORK_PER_CLOCK_READ = 32;

    /** Why a slice ended. */
    enum Outcome {
        /** The stage can continue at once. */
        YIELDED,
        /** The stage needs an input or the store; their arrival wakes the scheduler. */
        WAITING
    }

    private final StageId id;
    private final long startCut;
    private final StageServices services;
    private final Consumer<RuntimeException> onFailure;
    private final StageState state;
    private final StageOutput output;
    private final Checkpointer checkpointer;
    private final List<StageInput> inputs = new ArrayList<>();
    private Operator root = new UnionOperator(List.of());
    private volatile long completedCut;
    private boolean isInStep;
    private boolean hasFailed;
    private boolean isSliceOver;
    private int workCount;
    private long sliceStartNanos;

    /** Resumes from the stored checkpoint, or starts at {@code startCut} if there is none. */
    public Stage(
            StageId id,
            long startCut,
            StageOutput.Routing routing,
            StageServices services,
            Consumer<RuntimeException> onFailure) {
        this.id = id;
        this.startCut = startCut;
        this.services = services;
        this.onFailure = onFailure;
        StageCheckpoint stored = StageCheckpoint.read(services.store(), id);
        StageCheckpoint checkpoint = stored != null ? stored : StageCheckpoint.createInitial(startCut);
        completedCut = checkpoint.completedCut();
        state = new StageState(services.cache(), id.toStatePrefix(), stored != null);
        output = new StageOutput(id, routing, checkpoint, services, onFailure);
        checkpointer = new Checkpointer(id, checkpoint, state, output, services);
    }

    public StageState state() {
        return state;
    }

    /** Thread-safe. */
    public long completedCut() {
        return completedCut;
    }

    /** Returns the cut of the last checkpoint that the store has, which is durable after its next flush. */
    public long getWrittenCheckpointCut() {
        return checkpointer.writtenCheckpointCut();
    }

    public void addInput(StageInput input) {
        inputs.add(input);
    }

    public void start(Operator rootOperator) {
        root = rootOperator;
        deleteSpilledData();
        services.scheduler().add(this);
    }

    /** Requests a checkpoint that retains the output from {@code firstNeededCut} on. */
    public void requestCheckpoint(long firstNeededCut) {
        // The subscriber of a change feed has no checkpoint that would hold back firstNeededCut.
        checkpointer.request(completedCut, Math.min(firstNeededCut, output.findOldestUnsentCut()));
        services.scheduler().wake();
    }

    /** Must not be called from within a slice. */
    public void close() {
        services.scheduler().remove(this);
        inputs.forEach(StageInput::close);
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
            isSliceOver = workCount >= MAX_WORK_PER_SLICE || nowNanos - sliceStartNanos >= SLICE_NANOS;
        }
        return isSliceOver;
    }

    @Override
    public boolean isInitialStep() {
        return completedCut < startCut;
    }

    @Override
    public void emitError(SqlError error, long weight) {
        output.writeError(error, weight);
    }

    boolean isInStep() {
        return isInStep;
    }

    /** Runs steps up to {@code latestCut}. A failure stops only this stage, because its state can be recomputed. */
    Outcome runSlice(long latestCut) {
        workCount = 0;
        isSliceOver = false;
        try {
            return hasFailed ? Outcome.WAITING : runSteps(latestCut);
        } catch (RuntimeException e) {
            hasFailed = true;
            onFailure.accept(e);
            return Outcome.WAITING;
        }
    }

    private Outcome runSteps(long latestCut) {
        while (!shouldYield()) {
            Outcome outcome = checkpointer.advance(completedCut, isInStep);
            if (outcome != null) {
                return outcome;
            }
            long cut = completedCut + 1;
            if (!isInStep) {
                StageInput.Readiness readiness = prepareInputs(cut);
                if (readiness == StageInput.Readiness.UNAVAILABLE || cut > latestCut) {
                    return Outcome.WAITING;
                }
                isInStep = readiness == StageInput.Readiness.CHANGED || isInitialStep();
            }
            if (isInStep && !drainRoot()) {
                return isSliceOver ? Outcome.YIELDED : Outcome.WAITING;
            }
            isInStep = false;
            completedCut = cut;
            output.forEachLog(OutputLog::endCut);
        }
        return Outcome.YIELDED;
    }

    private StageInput.Readiness prepareInputs(long cut) {
        StageInput.Readiness readiness = StageInput.Readiness.UNCHANGED;
        for (StageInput input : inputs) {
            readiness = Comparators.max(readiness, input.prepareStep(cut));
        }
        return readiness;
    }

    private boolean drainRoot() {
        Operator.PollResult result;
        while ((result = root.poll()) == Operator.PollResult.CHANGE) {
            output.writeRow(root.row(), root.weight());
        }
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
