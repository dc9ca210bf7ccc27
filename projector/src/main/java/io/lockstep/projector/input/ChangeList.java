package io.lockstep.projector.input;

import io.lockstep.protocol.shard.RowChangeCursor;
import java.util.Arrays;
import java.util.Objects;

/** The positions of some changes in their log entries. It is parsed once, for all dataflows that read it. */
final class ChangeList {
    static final ChangeList EMPTY = new ChangeList();

    private static final int MAX_REUSED_CAPACITY = 1024;
    private static final int POSITION_COUNT = 6;

    private byte[][] payloads = new byte[4][];
    private int[] positions = new int[payloads.length * POSITION_COUNT];

    private int size;

    int size() {
        return size;
    }

    int getSizeBytes() {
        return payloads.length * (Long.BYTES + POSITION_COUNT * Integer.BYTES);
    }

    /** Returns false for a large list, and for one that is much larger than its last use needed. */
    boolean isWorthReusing() {
        return payloads.length <= Math.min(MAX_REUSED_CAPACITY, 8 * (size + 2));
    }

    void add(RowChangeCursor change) {
        if (size == payloads.length) {
            payloads = Arrays.copyOf(payloads, 2 * size);
            positions = Arrays.copyOf(positions, payloads.length * POSITION_COUNT);
        }
        int start = size * POSITION_COUNT;
        payloads[size++] = change.bytes();
        positions[start] = change.keyOffset();
        positions[start + 1] = change.keyLength();
        positions[start + 2] = change.beforeOffset();
        positions[start + 3] = change.hasBefore() ? change.beforeLength() : RowChange.ABSENT;
        positions[start + 4] = change.afterOffset();
        positions[start + 5] = change.hasAfter() ? change.afterLength() : RowChange.ABSENT;
    }

    void readChange(int index, RowChange target) {
        int start = Objects.checkIndex(index, size) * POSITION_COUNT;
        target.bytes = payloads[index];
        target.keyOffset = positions[start];
        target.keyLength = positions[start + 1];
        target.beforeOffset = positions[start + 2];
        target.beforeLength = positions[start + 3];
        target.afterOffset = positions[start + 4];
        target.afterLength = positions[start + 5];
    }

    void clear() {
        Arrays.fill(payloads, 0, size, null);
        size = 0;
    }
}
