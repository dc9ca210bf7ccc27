package io.lockstep.view.replica;

import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.IndexTables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A position in a pass over all the blocks of a replica, which may change between steps. */
final class BlockSweep {
    static final int SLICE_BYTES = 1 << 20;

    private int tableIndex;
    private int blockId;

    /** Resumes at a result of {@link #getPosition}, or starts at 0. */
    BlockSweep(long position) {
        tableIndex = (int) (position >>> Integer.SIZE);
        blockId = (int) position;
    }

    /** The spine is the first table. */
    static BlockSweep startAfterSpine() {
        return new BlockSweep(1L << Integer.SIZE);
    }

    long getPosition() {
        return ((long) tableIndex << Integer.SIZE) + blockId;
    }

    boolean isFinished(IndexTables tables) {
        return tableIndex >= tables.listTables().size();
    }

    /** Visits the next {@code blockCount} blocks, or fewer once the results reach {@link #SLICE_BYTES}. Omits null results. */
    <T> List<T> collect(
            IndexTables tables,
            int blockCount,
            BiFunction<BlockTable, Integer, @Nullable T> selector,
            ToIntFunction<T> getLength) {
        List<T> results = new ArrayList<>();
        for (int i = 0, byteCount = 0; i < blockCount && byteCount < SLICE_BYTES && !isFinished(tables); i++) {
            BlockTable blocks = tables.listTables().get(tableIndex).getBlocks();
            if (blockId >= blocks.getIdLimit()) {
                tableIndex++;
                blockId = 0;
                continue;
            }
            T result = selector.apply(blocks, blockId++);
            if (result != null) {
                results.add(result);
                byteCount += getLength.applyAsInt(result);
            }
        }
        return results;
    }
}
