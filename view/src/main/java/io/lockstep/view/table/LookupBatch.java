package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;

/** Looks up several keys of a {@link LookupTable} in stages, so that their cache misses overlap. Used by one reader. */
public final class LookupBatch {
    private static final int PREFETCH_BYTES = 192;

    private final BlockAccess access;
    private final EntryCursor entry = new EntryCursor();
    private final ByteWriter keys = new ByteWriter(1024);
    private final int[] keyOffsets;
    private final int[] hashes;
    private final long[] slots;
    private int keyCount;

    public LookupBatch(BlockAccess access, int capacity) {
        this.access = access;
        keyOffsets = new int[capacity + 1];
        hashes = new int[capacity];
        slots = new long[capacity];
    }

    public void reset() {
        keys.reset();
        keyCount = 0;
    }

    /** Returns the buffer to append the next key to. */
    public ByteWriter getKeyWriter() {
        return keys;
    }

    /** Ends the appended key and returns its index. A key that repeats the previous one gets the same index. */
    public int finishKey() {
        int start = keyOffsets[keyCount];
        int hash = Keys.hash(keys.array(), start, keys.size());
        if (keyCount > 0
                && hash == hashes[keyCount - 1]
                && Keys.compare(keys.array(), keyOffsets[keyCount - 1], start, keys.array(), start, keys.size()) == 0) {
            keys.setSize(start);
        } else {
            hashes[keyCount++] = hash;
            keyOffsets[keyCount] = keys.size();
        }
        return keyCount - 1;
    }

    public void prefetch(LookupTable table) {
        for (int i = 0; i < keyCount; i++) {
            slots[i] = table.blocks.getSlot(table.findBucket(hashes[i]));
        }
        for (int i = 0; i < keyCount; i++) {
            access.prefetch(slots[i], PREFETCH_BYTES);
        }
    }

    /** Returns whether the key at {@code index} has a row at {@code cut}, which {@link #getRowStart} then locates. */
    public boolean find(LookupTable table, int index, long cut) {
        int bucket;
        do {
            bucket = table.findBucket(hashes[index]);
            access.open(table.blocks, bucket, entry);
            if (entry.seek(keys.array(), keyOffsets[index], keyOffsets[index + 1])) {
                return entry.seekVersion(cut);
            }
        } while (bucket != table.findBucket(hashes[index]));
        return false;
    }

    public byte[] getBytes() {
        return entry.bytes;
    }

    public int getRowStart() {
        return entry.valueStart;
    }
}
