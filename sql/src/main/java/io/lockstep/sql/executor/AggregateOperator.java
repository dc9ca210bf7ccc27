package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.Values;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hash aggregation. Once memory is exhausted, the groups in memory continue, and the rows of other groups are
 * partitioned to disk and aggregated afterwards in the same way.
 */
final class AggregateOperator implements Operator {
    private static final int GROUP_OVERHEAD_BYTES = 96;
    private static final int ACCUMULATOR_BYTES = 44;

    private final ExecutionTask task;
    private final AggregateDefinition definition;
    private final Operator input;
    private final int depth;
    private final OperatorMemory groupMemory;
    private final OperatorMemory resultMemory;
    private final ByteWriter keyBuffer = new ByteWriter();
    private final Map<Integer, SortedArguments> sortedArgumentsBySlot = new TreeMap<>();
    private final Operator overflowOutput = new ConcatOperator(this::aggregateNextPartition);
    private final GroupTable groups;
    private @Nullable SpillPartitions overflow;
    private boolean isInputConsumed;
    private int outputIndex;

    AggregateOperator(ExecutionTask task, AggregateDefinition definition, Operator input, int depth) {
        this.task = task;
        this.definition = definition;
        this.input = input;
        this.depth = depth;
        this.groupMemory = task.createReservation();
        this.resultMemory = task.createReservation();
        for (int i = 0; i < definition.slots().size(); i++) {
            if (!definition.slots().get(i).order().isEmpty()) {
                sortedArgumentsBySlot.put(
                        i, new SortedArguments(task, definition.slots().get(i)));
            }
        }
        this.groups = new GroupTable(definition, task.tieBreaking());
    }

    @Override
    public Object @Nullable [] nextRow() {
        if (!isInputConsumed) {
            consumeInput();
        }
        if (outputIndex == 0) {
            accumulateSortedArguments();
        }
        if (outputIndex >= groups.size()) {
            releaseGroups();
            return overflowOutput.nextRow();
        }
        task.chargeWork();
        Object[] row = task.admitComputedRow(groups.getGroup(outputIndex).computeResult());
        outputIndex++;
        return row;
    }

    private void consumeInput() {
        for (Object[] row = readInputRow(); row != null; row = readInputRow()) {
            GroupTable.Group group = findGroupOrSpill(row);
            if (group != null) {
                accumulateRow(group, row);
            }
        }
        if (overflow != null) {
            overflow.finishWriting();
        }
        isInputConsumed = true;
    }

    private void accumulateSortedArguments() {
        sortedArgumentsBySlot.forEach((slotIndex, arguments) -> {
            for (Object[] entry = arguments.nextEntry(); entry != null; entry = arguments.nextEntry()) {
                GroupTable.Group group = groups.getGroup(((Long) entry[0]).intValue());
                reserveResultMemory(group.accumulators()[slotIndex].addArguments(entry, 1));
            }
        });
    }

    private Object @Nullable [] readInputRow() {
        sortedArgumentsBySlot.forEach((_, arguments) -> arguments.spillIfFull());
        return input.nextRow();
    }

    private GroupTable.@Nullable Group findGroupOrSpill(Object[] row) {
        GroupTable.Group group = groups.findGroup(row);
        if (group != null) {
            return group;
        }
        if (overflow == null) {
            // The table holds the key values and their encoding.
            if (!resultMemory.exceedsPool()
                    && groupMemory.tryGrow(2 * Values.estimateRowBytes(Arrays.copyOf(row, definition.keyCount()))
                            + GROUP_OVERHEAD_BYTES
                            + (long) ACCUMULATOR_BYTES * definition.slots().size())) {
                return groups.addGroup(row);
            }
            overflow = new SpillPartitions(task, depth);
        }
        overflow.appendRow(Rows.encodeKey(row, 0, definition.keyCount(), keyBuffer), row);
        return null;
    }

    private void accumulateRow(GroupTable.Group group, Object[] row) {
        reserveResultMemory(groups.accumulateUnordered(group, row));
        if (!sortedArgumentsBySlot.isEmpty()) {
            sortedArgumentsBySlot.forEach((slotIndex, arguments) -> {
                if (definition.slots().get(slotIndex).acceptsRow(row)) {
                    arguments.addRow(group.index(), row);
                }
            });
        }
    }

    private void reserveResultMemory(long addedBytes) {
        if (addedBytes > 0) {
            resultMemory.growOrThrow(addedBytes, "aggregate results");
        }
    }

    private @Nullable Operator aggregateNextPartition() {
        Operator partition = overflow == null ? null : overflow.pollPartition();
        return partition == null ? null : new AggregateOperator(task, definition, partition, depth + 1);
    }

    private void releaseGroups() {
        if (groups.size() > 0) {
            groups.clear();
            groupMemory.release();
            resultMemory.release();
        }
    }

    @Override
    public void close() {
        input.close();
        overflowOutput.close();
        sortedArgumentsBySlot.values().forEach(SortedArguments::close);
        releaseGroups();
    }
}
