package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;

/**
 * Collects the new content of several blocks of a table and publishes it together. That takes the arena's lock once, whose
 * memory fence would otherwise wait for the cache misses of each previous copy.
 */
final class StagedBlocks {
    private static final int CAPACITY = 32;
    private static final int MAX_BYTES = 16 << 10;

    private final BlockTable blocks;
    private final ByteWriter contents = new ByteWriter();
    private final int[] ids = new int[CAPACITY];
    private final int[] offsets = new int[CAPACITY + 1];
    private int count;

    StagedBlocks(BlockTable blocks) {
        this.blocks = blocks;
    }

    /** Replaces a resident block, at the latest in {@link #publish}. */
    void replace(int id, ByteWriter content) {
        if (count == CAPACITY || contents.size() + content.size() > MAX_BYTES) {
            publish();
        }
        if (content.size() > MAX_BYTES / 8) {
            blocks.replace(id, content.array(), 0, content.size());
        } else {
            contents.writeBytes(content.array(), 0, content.size());
            ids[count++] = id;
            offsets[count] = contents.size();
        }
    }

    /** Must precede any other use of block {@code id} by the writer. */
    void publishIfStaged(int id) {
        for (int i = 0; i < count; i++) {
            if (ids[i] == id) {
                publish();
                return;
            }
        }
    }

    void publish() {
        if (count > 0) {
            blocks.replaceAll(ids, contents.array(), offsets, count);
            contents.reset();
            count = 0;
        }
    }
}
