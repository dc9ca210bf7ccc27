package io.lockstep.sql.executor;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hash aggregation. Once memory is exhausted, the groups in memory continue, and the rows of other groups are
 * partitioned to disk and aggregated afterwards in the same way.
 */
final class AggregateOperator implements Operator {
    private static final int GROUP_OVERHEAD_BYTES = 120;
    private static final int ACCUMULATOR_BYTES = 44;

    private final ExecutionTask task;
    private final AggregateDefinition definition;
    private final Operator input;
    private final int depth;
    private final MemoryPool.Reservation groupMemory;
    private final MemoryPool.Reservation resultMemory;
    private final ByteWriter keyBuffer = new ByteWriter();
    private final Map<Integer, SortedArguments> sortedArgumentsBySlot = new TreeMap<>();
    private final Operator overflowOutput = new ConcatOperator(this::aggregateNextPartition);
    private Map<ByteKey, Group> groupsByKey = new HashMap<>();
    private List<Group> groups = new ArrayList<>();
    private @Nullable SpillPartitions overflow;
    private boolean isInputConsumed;
    private int outputIndex;

    private record Group(int index, Object[] keyValues, Accumulator[] accumulators) {}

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
        if (definition.keyCount() == 0) {
            createGroup(Rows.EMPTY);
        }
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
        Group group = groups.get(outputIndex++);
        Object[] row = Arrays.copyOf(group.keyValues(), definition.keyCount() + group.accumulators().length);
        for (int i = 0; i < group.accumulators().length; i++) {
            row[definition.keyCount() + i] = group.accumulators()[i].getResult();
        }
        return row;
    }

    private void consumeInput() {
        for (Object[] row = readInputRow(); row != null; row = readInputRow()) {
            Group group = definition.keyCount() == 0 ? groups.getFirst() : findGroupOrSpill(row);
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
                addArguments(groups.get(((Long) entry[0]).intValue()).accumulators()[slotIndex], entry, 1);
            }
        });
    }

    private Object @Nullable [] readInputRow() {
        sortedArgumentsBySlot.forEach((_, arguments) -> arguments.spillIfFull());
        return input.nextRow();
    }

    private @Nullable Group findGroupOrSpill(Object[] row) {
        ByteKey key = new ByteKey(Rows.encodeKey(row, 0, definition.keyCount(), keyBuffer));
        Group group = groupsByKey.get(key);
        if (group != null) {
            return group;
        }
        if (overflow == null) {
            Object[] keyValues = Arrays.copyOf(row, definition.keyCount());
            if (groupMemory.tryGrow(Rows.estimateRowBytes(keyValues)
                    + GROUP_OVERHEAD_BYTES
                    + key.bytes().length
                    + (long) ACCUMULATOR_BYTES * definition.slots().size())) {
                group = createGroup(keyValues);
                groupsByKey.put(key, group);
                return group;
            }
            overflow = new SpillPartitions(task, depth);
        }
        overflow.appendRow(key.bytes(), row);
        return null;
    }

    private Group createGroup(Object[] keyValues) {
        Accumulator[] accumulators = new Accumulator[definition.slots().size()];
        for (int i = 0; i < accumulators.length; i++) {
            AggregateCall call = definition.slots().get(i).call();
            accumulators[i] = Accumulators.create(call.function(), call.type());
        }
        groups.add(new Group(groups.size(), keyValues, accumulators));
        return groups.getLast();
    }

    private void accumulateRow(Group group, Object[] row) {
        for (int i = 0; i < definition.slots().size(); i++) {
            AggregateDefinition.Slot slot = definition.slots().get(i);
            if (!slot.acceptsRow(row)) {
                continue;
            }
            if (slot.order().isEmpty()) {
                addArguments(group.accumulators()[i], row, slot.firstColumn());
            } else {
                requireNonNull(sortedArgumentsBySlot.get(i)).addRow(group.index(), row);
            }
        }
    }

    private void addArguments(Accumulator accumulator, Object[] row, int firstColumn) {
        long addedBytes = accumulator.addArguments(row, firstColumn);
        if (addedBytes > 0) {
            resultMemory.growOrThrow(addedBytes, "aggregate results");
        }
    }

    private @Nullable Operator aggregateNextPartition() {
        Operator partition = overflow == null ? null : overflow.pollPartition();
        return partition == null ? null : new AggregateOperator(task, definition, partition, depth + 1);
    }

    private void releaseGroups() {
        if (!groups.isEmpty()) {
            groupsByKey = new HashMap<>();
            groups = new ArrayList<>();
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
