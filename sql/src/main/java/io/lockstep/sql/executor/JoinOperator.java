package io.lockstep.sql.executor;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import org.jspecify.annotations.Nullable;

/**
 * A grace hash join. It loads the right input into a hash table; if that exceeds memory, it partitions both inputs to
 * disk and joins each pair of partitions the same way.
 */
final class JoinOperator implements Operator {
    /** A partition that is still too large at this depth is dominated by one key, and is joined in blocks. */
    private static final int MAX_DEPTH = 5;

    private final ExecutionTask task;
    private final JoinDefinition join;
    private final Operator left;
    private final Operator right;
    private final int depth;
    private final OperatorMemory memory;
    private final ByteWriter keyBuffer = new ByteWriter();
    private JoinHashTable table = new JoinHashTable();
    private @Nullable Partitions partitions;
    private int spilledTableBytes;
    private @Nullable Operator output;

    private record Partitions(SpillPartitions left, SpillPartitions right) {}

    JoinOperator(ExecutionTask task, JoinDefinition join, Operator left, Operator right, int depth) {
        this.task = task;
        this.join = join;
        this.left = left;
        this.right = right;
        this.depth = depth;
        this.memory = task.createReservation();
    }

    @Override
    public Object @Nullable [] nextRow() {
        if (output == null) {
            loadTable();
            table.buildIndex(task);
            output = partitions == null ? new JoinProbeOperator(task, join, left, table) : partitionInputs(partitions);
        }
        Object[] row = output.nextRow();
        if (row == null) {
            close();
        }
        return row;
    }

    private void loadTable() {
        while (partitions == null) {
            Object[] row = right.nextRow();
            if (row == null) {
                return;
            }
            if (!table.tryAdd(join.right().encodeKey(row, keyBuffer), RowCodec.encode(row), memory)) {
                partitions = new Partitions(new SpillPartitions(task, depth), new SpillPartitions(task, depth));
                partitions.right().appendRow(join.right().encodeKey(row, keyBuffer), row);
            }
        }
    }

    private Operator partitionInputs(Partitions target) {
        for (; spilledTableBytes < table.sizeBytes(); spilledTableBytes = table.getEntryEnd(spilledTableBytes)) {
            task.chargeWork();
            Object[] row =
                    table.decodeRow(spilledTableBytes, new Object[join.right().getRowWidth()], 0);
            target.right().appendRow(join.right().encodeKey(row, keyBuffer), row);
        }
        releaseTable();
        partitionInput(right, join.right(), target.right());
        partitionInput(left, join.left(), target.left());
        return new ConcatOperator(() -> {
            SpillRun leftPartition = target.left().pollPartition();
            if (leftPartition == null) {
                return null;
            }
            SpillRun rightPartition = requireNonNull(target.right().pollPartition());
            return depth == MAX_DEPTH || target.right().hasSingleKey()
                    ? new BlockJoinOperator(task, join, leftPartition, rightPartition)
                    : new JoinOperator(task, join, leftPartition, rightPartition, depth + 1);
        });
    }

    private void partitionInput(Operator input, JoinInput layout, SpillPartitions target) {
        for (Object[] row = input.nextRow(); row != null; row = input.nextRow()) {
            target.appendRow(layout.encodeKey(row, keyBuffer), row);
        }
        target.finishWriting();
    }

    private void releaseTable() {
        table = new JoinHashTable();
        memory.release();
    }

    @Override
    public void close() {
        left.close();
        right.close();
        if (output != null) {
            output.close();
        }
        output = () -> null;
        releaseTable();
    }
}
