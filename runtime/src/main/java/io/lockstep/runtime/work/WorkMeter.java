package io.lockstep.runtime.work;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Counts the work and the temporary memory of one thread. An operation whose cost depends on a user's input charges the
 * meter before it starts, or as it proceeds. A unit is roughly a nanosecond, but it is derived from sizes and never from
 * a clock, so a simulation stays deterministic.
 *
 * <p>A charge throws {@link WorkInterruption} in two situations, so metered work must be repeatable:
 *
 * <ul>
 *   <li>Between {@link #startBudget} and {@link #endBudget}, when the budget is used up. The caller then repeats the
 *       work as a {@link Computation}.
 *   <li>In a computation, when it is cancelled or has to wait for memory.
 * </ul>
 *
 * See journal/design/work-meter.md.
 */
public final class WorkMeter {
    /** The most work that one step may do on an event loop. */
    public static final long BUDGET_UNITS = 1_000_000;

    /** The budget on a blocking thread, for which other requests wait too. */
    public static final long BLOCKING_BUDGET_UNITS = 16 * BUDGET_UNITS;

    private static final long UNITS_PER_ALLOCATED_BYTE = 2;
    private static final long UNLIMITED = Long.MAX_VALUE;
    private static final ThreadLocal<WorkMeter> CURRENT = ThreadLocal.withInitial(() -> new WorkMeter(null));

    private final @Nullable Computation<?> computation;
    private long totalUnits;

    /** A charge that takes {@link #totalUnits} beyond this value ends the budget, or lets a computation yield. */
    private long limitUnits;

    private long allocatedBytes;
    private long minBudgetUnits;
    private @Nullable RandomGenerator budgetRandom;

    private WorkMeter(@Nullable Computation<?> computation) {
        this.computation = computation;
        this.limitUnits = computation == null ? UNLIMITED : BUDGET_UNITS;
    }

    public static WorkMeter getCurrent() {
        return CURRENT.get();
    }

    /** Counts work that is about to be done. May throw {@link WorkInterruption}. */
    public static void chargeWork(long unitCount) {
        getCurrent().addUnits(unitCount);
    }

    /** Counts work that cannot be interrupted. It takes effect at the next charge, or at the end of a time slice. */
    public static void recordWork(long unitCount) {
        getCurrent().totalUnits += unitCount;
    }

    /**
     * Counts memory that is about to be allocated. May throw {@link WorkInterruption}, or {@link
     * io.lockstep.runtime.memory.MemoryLimitException} if the total can never fit.
     */
    public static void chargeMemory(long byteCount) {
        WorkMeter meter = getCurrent();
        meter.addUnits(byteCount * UNITS_PER_ALLOCATED_BYTE);
        meter.setAllocatedBytes(meter.allocatedBytes + byteCount);
    }

    /** Like {@link #chargeMemory}, for memory that is garbage before the next charge. */
    public static void chargeTemporaryMemory(long byteCount) {
        chargeMemory(byteCount);
        getCurrent().allocatedBytes -= byteCount;
    }

    /** Runs {@code work} within a budget, and returns its result, or null if it was interrupted. */
    public static <T> @Nullable T tryWithinBudget(Supplier<T> work) {
        return tryWithinBudget(getCurrent().drawBudget(), work);
    }

    public static <T> @Nullable T tryWithinBudget(long unitCount, Supplier<T> work) {
        WorkMeter meter = getCurrent();
        long previousLimit = meter.startBudget(unitCount);
        try {
            return work.get();
        } catch (WorkInterruption interruption) {
            if (previousLimit != UNLIMITED) {
                throw interruption;
            }
            return null;
        } finally {
            meter.endBudget(previousLimit);
        }
    }

    /** Runs {@code call}, which uses state of the event loop, on that loop and without interruption. */
    public static <T extends @Nullable Object> T callOnLoop(Supplier<T> call) {
        WorkMeter meter = getCurrent();
        if (meter.computation != null) {
            return meter.computation.callOnLoop(() -> runWithNewMeter(null, call));
        }
        long previousLimit = meter.limitUnits;
        meter.limitUnits = UNLIMITED;
        try {
            return call.get();
        } finally {
            meter.limitUnits = previousLimit;
        }
    }

    /** Like {@link #callOnLoop}, without a result. */
    public static void runOnLoop(Runnable action) {
        callOnLoop(() -> {
            action.run();
            return action;
        });
    }

    /** The simulator runs loops and computations on one thread, so this restores the previous meter. */
    static <T extends @Nullable Object> T runWithNewMeter(@Nullable Computation<?> computation, Supplier<T> work) {
        WorkMeter previous = getCurrent();
        CURRENT.set(new WorkMeter(computation));
        try {
            return work.get();
        } finally {
            CURRENT.set(previous);
        }
    }

    public boolean isInComputation() {
        return computation != null;
    }

    /** Returns all work of this thread so far. Code that takes many steps in one task ends the task by its growth. */
    public long getTotalUnits() {
        return totalUnits;
    }

    /**
     * Limits the following work to {@link #BUDGET_UNITS}. It has no effect within another budget or a computation.
     *
     * @return the argument for {@link #endBudget}, which belongs in a {@code finally} block
     */
    public long startBudget() {
        return startBudget(drawBudget());
    }

    /** Draws this thread's later budgets from {@code minUnits} to {@link #BUDGET_UNITS}, so that tests interrupt every charge. */
    public void varyBudgets(long minUnits, RandomGenerator random) {
        minBudgetUnits = minUnits;
        budgetRandom = minUnits < BUDGET_UNITS ? random : null;
    }

    private long drawBudget() {
        return budgetRandom == null
                ? BUDGET_UNITS
                : (long) (minBudgetUnits * Math.pow((double) BUDGET_UNITS / minBudgetUnits, budgetRandom.nextDouble()));
    }

    private long startBudget(long unitCount) {
        long previousLimit = limitUnits;
        if (previousLimit == UNLIMITED) {
            limitUnits = totalUnits + unitCount;
            allocatedBytes = 0;
        }
        return previousLimit;
    }

    public void endBudget(long previousLimit) {
        if (previousLimit == UNLIMITED) {
            limitUnits = UNLIMITED;
        }
    }

    /** Starts an independent step, such as a row: frees the memory of the previous one, and renews any budget. */
    public void startStep() {
        allocatedBytes = 0;
        if (computation == null && limitUnits != UNLIMITED) {
            limitUnits = totalUnits + drawBudget();
        }
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Replaces the count of memory in use, typically because temporary values are garbage. Growth reserves it. */
    public void setAllocatedBytes(long byteCount) {
        if (computation != null) {
            computation.reserveMemory(byteCount);
        }
        allocatedBytes = byteCount;
    }

    public void addUnits(long unitCount) {
        if (unitCount <= limitUnits - totalUnits) {
            totalUnits += unitCount;
        } else if (computation == null) {
            WorkInterruption.throwUnlessInitializingClass();
        } else {
            totalUnits += unitCount;
            limitUnits = totalUnits + BUDGET_UNITS;
            computation.yieldCore();
        }
    }
}
