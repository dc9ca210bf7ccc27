package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteKey;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The groups of a hash aggregation, in the order of their first rows. Without keys there is always one. */
final class GroupTable {
    private final int keyCount;
    private final TieBreaking tieBreaking;
    private final AggregateDefinition.Slot[] slots;
    private final ByteWriter keyBuffer = new ByteWriter();
    private Long2ObjectOpenHashMap<Group> groupsByInteger = new Long2ObjectOpenHashMap<>();
    private Map<Object, Group> groupsByKey = new HashMap<>();
    private List<Group> groups = new ArrayList<>();

    record Group(int index, Object[] keyValues, Accumulator[] accumulators) {
        Object[] computeResult() {
            Object[] row = Arrays.copyOf(keyValues, keyValues.length + accumulators.length);
            for (int i = 0; i < accumulators.length; i++) {
                row[keyValues.length + i] = accumulators[i].getResult();
            }
            return row;
        }
    }

    GroupTable(AggregateDefinition definition, TieBreaking tieBreaking) {
        this.tieBreaking = tieBreaking;
        keyCount = definition.keyCount();
        slots = definition.slots().toArray(AggregateDefinition.Slot[]::new);
        if (keyCount == 0) {
            addGroup(Rows.EMPTY);
        }
    }

    int size() {
        return groups.size();
    }

    void clear() {
        groupsByInteger = new Long2ObjectOpenHashMap<>();
        groupsByKey = new HashMap<>();
        groups = new ArrayList<>();
    }

    Group getGroup(int index) {
        return groups.get(index);
    }

    /** Returns the group of a row of {@link AggregateDefinition#inputs}, or null if it has not been added. */
    @Nullable
    Group findGroup(Object[] row) {
        if (keyCount == 1 && row[0] instanceof Long integer) {
            return groupsByInteger.get(integer.longValue());
        }
        return keyCount == 0 ? groups.getFirst() : groupsByKey.get(createKey(row));
    }

    Group addGroup(Object[] row) {
        Accumulator[] accumulators = new Accumulator[slots.length];
        for (int i = 0; i < slots.length; i++) {
            accumulators[i] = Accumulators.create(
                    slots[i].call().function(), slots[i].call().type(), tieBreaking);
        }
        Group group = new Group(groups.size(), Arrays.copyOf(row, keyCount), accumulators);
        groups.add(group);
        if (keyCount == 1 && row[0] instanceof Long integer) {
            groupsByInteger.put(integer.longValue(), group);
        } else {
            groupsByKey.put(createKey(row), group);
        }
        return group;
    }

    /** Adds {@code row} to the aggregates that accept any order, and returns by how many bytes their state grew. */
    long accumulateUnordered(Group group, Object[] row) {
        if (tieBreaking.compareEqualRows(row, group.keyValues(), keyCount) < 0) {
            System.arraycopy(row, 0, group.keyValues(), 0, keyCount);
        }
        long addedBytes = 0;
        for (int i = 0; i < slots.length; i++) {
            if (slots[i].order().isEmpty() && slots[i].acceptsRow(row)) {
                addedBytes += group.accumulators()[i].addArguments(row, slots[i].firstColumn());
            }
        }
        return addedBytes;
    }

    /** Java's equality is SQL's for text, which therefore needs no encoding. */
    private Object createKey(Object[] row) {
        return keyCount == 1 && row[0] instanceof String
                ? row[0]
                : new ByteKey(Rows.encodeKey(row, 0, keyCount, keyBuffer));
    }
}
