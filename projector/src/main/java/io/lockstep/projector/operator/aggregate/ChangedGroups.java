package io.lockstep.projector.operator.aggregate;

import static java.util.Objects.requireNonNull;

import io.lockstep.projector.state.MultisetTable;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The groups that changed in the current step, with their previous output rows. A long queue continues in the store. */
final class ChangedGroups {
    private static final int MAX_PINNED_COUNT = 16384;
    /** Replicas must emit groups in the same order, so this does not depend on a node's memory. */
    private static final long MAX_PINNED_BYTES = 4 << 20;

    private static final byte[] OVERFLOW_KEY = {};

    /** If the group had no output, {@code previousRow} is any row that starts with the group's keys. */
    record ChangedGroup(Group group, Object[] previousRow, boolean hadOutput) {}

    private final StageState state;
    private final StateTable<Group> groups;
    private final int[] keyColumns;
    private final ArrayDeque<ChangedGroup> pinned = new ArrayDeque<>();

    /** Elements are a flag byte followed by the encoded row. */
    private final MultisetTable overflow;

    private long overflowCount;
    private long pinnedBytes;

    ChangedGroups(StageState state, StateTable<Group> groups, int[] keyColumns) {
        this.state = state;
        this.groups = groups;
        this.keyColumns = keyColumns;
        overflow = new MultisetTable(state);
    }

    void add(ChangedGroup changed) {
        if (pinned.size() < MAX_PINNED_COUNT) {
            pinnedBytes += Values.estimateRowBytes(changed.previousRow());
            if (pinnedBytes <= MAX_PINNED_BYTES) {
                changed.group().pin();
                pinned.add(changed);
                return;
            }
            state.checkLongValuesSupported();
        }
        ByteWriter element = new ByteWriter();
        element.writeBoolean(changed.hadOutput());
        RowCodec.write(element, changed.previousRow());
        overflow.get(OVERFLOW_KEY).add(element.toByteArray(), 1);
        overflowCount++;
    }

    @Nullable
    ChangedGroup poll() {
        ChangedGroup changed = pinned.poll();
        if (changed != null) {
            changed.group().unpin();
            return changed;
        }
        pinnedBytes = 0;
        if (overflowCount == 0) {
            return null;
        }
        overflowCount--;
        SortedMultiset elements = overflow.get(OVERFLOW_KEY);
        byte[] element = requireNonNull(elements.findFirst()).element();
        elements.add(element, -1);
        Object[] row = RowCodec.decode(element, 1, element.length - 1);
        return new ChangedGroup(groups.get(KeyCodec.encodeColumns(row, keyColumns)), row, element[0] != 0);
    }
}
