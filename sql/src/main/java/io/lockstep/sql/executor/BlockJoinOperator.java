package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Joins two spilled inputs whose right one has more rows under one key than fit in memory. It loads one block of right
 * rows at a time, and reads all left rows for each block.
 */
final class BlockJoinOperator implements Operator {
    private final ExecutionTask task;
    private final JoinDefinition join;
    private final SpillRun left;
    private final SpillRun right;
    private final OperatorMemory memory;
    private final ByteWriter keyBuffer = new ByteWriter();
    private final BitSet matchedLeftRows = new BitSet();
    private final Operator output = new ConcatOperator(this::joinNextBlock);
    private JoinHashTable table = new JoinHashTable();
    private Object @Nullable [] pendingRow;
    private boolean isBlockLoaded;
    private boolean isBlockProbed;
    private boolean isLastBlock;
    private int leftRowIndex;

    BlockJoinOperator(ExecutionTask task, JoinDefinition join, SpillRun left, SpillRun right) {
        this.task = task;
        this.join = join;
        this.left = left;
        this.right = right;
        this.memory = task.createReservation();
    }

    @Override
    public Object @Nullable [] nextRow() {
        return output.nextRow();
    }

    @Override
    public void close() {
        output.close();
        releaseBlock();
    }

    private @Nullable Operator joinNextBlock() {
        if (isBlockProbed) {
            releaseBlock();
            if (isLastBlock) {
                return null;
            }
            isBlockLoaded = false;
            isBlockProbed = false;
        }
        while (!isBlockLoaded) {
            loadRow();
        }
        table.buildIndex(task);
        isBlockProbed = true;
        left.rewind();
        leftRowIndex = 0;
        return new JoinProbeOperator(task, join, left, table, this::isUnmatchedInAllBlocks);
    }

    private void releaseBlock() {
        table = new JoinHashTable();
        memory.release();
    }

    private void loadRow() {
        Object[] row = pendingRow == null ? right.nextRow() : pendingRow;
        isLastBlock = row == null;
        isBlockLoaded =
                row == null || !table.tryAdd(join.right().encodeKey(row, keyBuffer), RowCodec.encode(row), memory);
        pendingRow = isBlockLoaded ? row : null;
    }

    private boolean isUnmatchedInAllBlocks(boolean isMatchedInBlock) {
        int index = leftRowIndex++;
        if (isMatchedInBlock) {
            matchedLeftRows.set(index);
        }
        return isLastBlock && !matchedLeftRows.get(index);
    }
}
