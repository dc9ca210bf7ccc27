package io.lockstep.sql.executor;

import io.lockstep.runtime.TuningConfig;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.function.EvaluationContext;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The scheduling state and resources that the operators of one execution share. */
final class ExecutionTask {

    private final EvaluationContext context;
    private final ExecutionResources resources;
    private final Runnable onResume;
    private final SpillFile spillFile;
    private int remainingWorkUnits;
    private @Nullable SqlError failure;

    ExecutionTask(EvaluationContext context, ExecutionResources resources, Runnable onResume) {
        this.context = context;
        this.resources = resources;
        this.onResume = onResume;
        this.spillFile = new SpillFile(this, resources);
    }

    EvaluationContext context() {
        return context;
    }

    TuningConfig tuning() {
        return resources.tuning();
    }

    SpillFile spillFile() {
        return spillFile;
    }

    OperatorMemory createReservation() {
        return new OperatorMemory(resources.memory());
    }

    void startSlice() {
        if (failure != null) {
            throw new SqlException(failure);
        }
        remainingWorkUnits = resources.sliceWorkUnits();
    }

    void chargeWork() {
        chargeWork(1);
    }

    /** Suspends the execution if its slice is used up or the disk is behind. */
    void chargeWork(int workUnits) {
        if (spillFile.isCongested()) {
            throw new Suspension();
        }
        if (remainingWorkUnits <= 0) {
            resume();
            throw new Suspension();
        }
        remainingWorkUnits -= workUnits;
    }

    /** Schedules another slice. */
    void resume() {
        onResume.run();
    }

    void fail(SqlError error) {
        if (failure == null) {
            failure = error;
        }
        resume();
    }

    /** Runs {@code work} off the loop, and then {@code onSuccess} and another slice. */
    <T> void runBlocking(Callable<T> work, Consumer<T> onSuccess) {
        resources
                .loop()
                .runBlocking(
                        work,
                        result -> {
                            onSuccess.accept(result);
                            resume();
                        },
                        cause -> fail(
                                cause instanceof SqlException e
                                        ? e.error()
                                        : new SqlError(SqlState.IO_ERROR, "could not use a temporary file: " + cause)));
    }
}
