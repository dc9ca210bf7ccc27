package io.lockstep.view.read;

import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LoadedBlock;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PageScanner} inside an epoch guard, and discards a result that the writer has invalidated meanwhile. */
final class GuardedReader implements AutoCloseable {
    /** The heap that a read may use without a reservation. Filling it takes about a millisecond. */
    static final int DEFAULT_MEMORY_BYTES = 4 << 20;

    private final EpochReclaimer.Guard guard;
    private final BlockAccess access;
    private final PageScanner scanner;

    GuardedReader(EpochReclaimer reclaimer, boolean mayBlock, long memoryLimitBytes, TuningConfig tuning) {
        guard = reclaimer.openGuard();
        access = new BlockAccess(reclaimer.getArena(), mayBlock, memoryLimitBytes);
        scanner = new PageScanner(access, tuning.viewPageEntries());
    }

    /**
     * Appends a page to {@code output}. Returns null if a block is evicted, a row needs more memory, the cut has expired
     * or the replica has closed. Unless it returns a page, {@code output} is unchanged.
     */
    @Nullable
    Page read(ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output) {
        int initialSize = output.size();
        access.reset(tables.getBlockSource(), program.memoryPerRowByte);
        guard.enter();
        try {
            if (isValid(tables, cut)) {
                Page page = scanner.scan(program, tables, request, cut, output);
                if (isValid(tables, cut)) {
                    return page;
                }
            }
        } catch (RuntimeException failure) {
            if (isValid(tables, cut)) {
                output.setSize(initialSize);
                throw failure;
            }
        } finally {
            guard.exit();
        }
        output.setSize(initialSize);
        return null;
    }

    /** See {@link BlockAccess#getRequiredMemoryBytes}. */
    long getRequiredMemoryBytes() {
        return access.getRequiredMemoryBytes();
    }

    Collection<LoadedBlock> getLoadedBlocks() {
        return access.getLoadedBlocks();
    }

    @Override
    public void close() {
        guard.close();
    }

    private boolean isValid(IndexTables tables, long cut) {
        return !access.hasMissed()
                && tables.getRetention().contains(cut)
                && tables.getAvailability() != IndexTables.Availability.CLOSED;
    }
}
