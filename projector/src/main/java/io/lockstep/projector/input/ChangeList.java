package io.lockstep.projector.input;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.storage.PackedRow;
import java.util.Arrays;
import java.util.Objects;

/** The positions of some changes in their log entries. It is parsed once, for all dataflows that read it. */
final class ChangeList {
    static final ChangeList EMPTY = new ChangeList();

    private static final int MAX_SHARED_IMAGE_COUNT = 1024;
    private static final int IMAGE_BYTES = 128;
    private static final int POSITION_COUNT = 6;

    private byte[][] payloads = new byte[4][];
    private int[] positions = new int[payloads.length * POSITION_COUNT];

    /** The cursors at the before and after images of the first changes. They are reused with the list. */
    private PackedRow[] images = {};

    private int size;

    int size() {
        return size;
    }

    int getSizeBytes() {
        return payloads.length * (Long.BYTES + POSITION_COUNT * Integer.BYTES) + images.length * IMAGE_BYTES;
    }

    /** Returns false for a large list, and for one that is much larger than its last use needed. */
    boolean isWorthReusing() {
        return payloads.length <= Math.min(MAX_SHARED_IMAGE_COUNT, 8 * (size + 2));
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
        boolean isShared = 2 * index < MAX_SHARED_IMAGE_COUNT;
        target.sharedBefore = isShared ? getImage(2 * index) : null;
        target.sharedAfter = isShared ? getImage(2 * index + 1) : null;
    }

    private PackedRow getImage(int index) {
        if (index >= images.length) {
            PackedRow[] oldImages = images;
            images = new PackedRow[2 * Integer.highestOneBit(index | 1)];
            Arrays.setAll(images, i -> i < oldImages.length ? oldImages[i] : new PackedRow());
        }
        return images[index];
    }

    void clear() {
        Arrays.fill(payloads, 0, size, null);
        for (int i = 0; i < Math.min(images.length, 2 * size); i++) {
            images[i].clear();
        }
        size = 0;
    }
}
