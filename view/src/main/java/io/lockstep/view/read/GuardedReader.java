package io.lockstep.view.read;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LoadedBlock;
import java.util.Collection;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PageScanner} inside an epoch guard, and discards a result that the writer has invalidated meanwhile. */
final class GuardedReader implements AutoCloseable {
    /** The heap that a read may use without a reservation. Filling it takes about a millisecond. */
    static final int DEFAULT_MEMORY_BYTES = 4 << 20;

    private final EpochReclaimer.Guard guard;
    private final BlockAccess access;
    private final PageScanner scanner;
    private boolean isTooCostly;

    GuardedReader(EpochReclaimer reclaimer, boolean mayBlock, long memoryLimitBytes, TuningConfig tuning) {
        guard = reclaimer.openGuard();
        access = new BlockAccess(mayBlock, memoryLimitBytes);
        scanner = new PageScanner(access, tuning.viewPageEntries());
    }

    /**
     * Appends a page to {@code output}. Returns null if a block is evicted, a row needs more memory or time, the cut has expired
     * or the replica has closed. Unless it returns a page, {@code output} is unchanged.
     */
    @Nullable
    Page read(ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output) {
        int initialSize = output.size();
        access.reset(program.memoryPerRowByte);
        isTooCostly = false;
        WorkMeter meter = program.isMetered ? WorkMeter.getCurrent() : null;
        long previousLimit = meter == null ? 0 : meter.startBudget();
        if (meter != null && meter.isInComputation()) {
            scanner.setUnguardedExecutor(work -> executeUnguarded(work, tables, cut));
        }
        guard.enter();
        try {
            if (isValid(access, tables, cut)) {
                Page page = scanner.scan(program, tables, request, cut, output);
                if (isValid(access, tables, cut)) {
                    return page;
                }
            }
        } catch (RuntimeException failure) {
            if (isValid(access, tables, cut)) {
                output.setSize(initialSize);
                throw failure;
            }
        } catch (WorkInterruption interruption) {
            if (meter == null || meter.isInComputation()) {
                output.setSize(initialSize);
                throw interruption;
            }
            isTooCostly = true;
        } finally {
            guard.exit();
            if (meter != null) {
                meter.endBudget(previousLimit);
            }
        }
        output.setSize(initialSize);
        return null;
    }

    /** See {@link BlockAccess#getRequiredMemoryBytes}. */
    long getRequiredMemoryBytes() {
        return access.getRequiredMemoryBytes();
    }

    /** Returns whether the last read has met a row that only a {@code Computation} may evaluate. */
    boolean isTooCostly() {
        return isTooCostly;
    }

    Collection<LoadedBlock> getLoadedBlocks() {
        return access.getLoadedBlocks();
    }

    @Override
    public void close() {
        guard.close();
    }

    /** An expression may take minutes, and no replica of the node could free a block meanwhile. */
    private int executeUnguarded(IntSupplier work, IndexTables tables, long cut) {
        guard.exit();
        int result = work.getAsInt();
        guard.enter();
        checkState(isValid(access, tables, cut), "cut %s is no longer readable", cut);
        return result;
    }

    /** Returns whether what {@code access} has read so far is the state of {@code tables} at {@code cut}. */
    static boolean isValid(BlockAccess access, IndexTables tables, long cut) {
        return !access.hasMissed()
                && tables.retainsCut(cut)
                && tables.getAvailability() != IndexTables.Availability.CLOSED;
    }
}
