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
    private final EpochReclaimer.Guard guard;
    private final BlockAccess access;
    private final PageScanner scanner;

    GuardedReader(EpochReclaimer reclaimer, boolean mayBlock, TuningConfig tuning) {
        guard = reclaimer.openGuard();
        access = new BlockAccess(reclaimer.getArena(), mayBlock);
        scanner = new PageScanner(access, tuning.viewPageEntries());
    }

    /**
     * Appends a page to {@code output}. Returns null if a block is evicted, the cut has expired or the replica has
     * closed. Unless it returns a page, {@code output} is unchanged.
     */
    @Nullable
    Page read(ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output) {
        int initialSize = output.size();
        access.reset(tables.getBlockSource());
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
