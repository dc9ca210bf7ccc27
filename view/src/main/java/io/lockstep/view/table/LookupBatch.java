package io.lockstep.view.table;

import io.lockstep.protocol.stream.ChangeFormat;
import java.util.Arrays;

/** Looks up several keys of a {@link LookupTable} in stages, so that their cache misses overlap. Used by one reader. */
public final class LookupBatch {

    private final BlockAccess access;
    /** Keys of at most eight bytes, left-aligned. Zero selects the element of {@link #longKeys} instead. */
    private final long[] packedKeys;

    private final byte[][] longKeys;
    private final int[] hashes;
    private final long[] slots;
    private int keyCount;

    public LookupBatch(BlockAccess access, int capacity) {
        this.access = access;
        packedKeys = new long[capacity];
        longKeys = new byte[capacity][];
        hashes = new int[capacity];
        slots = new long[capacity];
    }

    public void reset() {
        keyCount = 0;
    }

    /** Adds a result of {@link KeyCodec#packLong} and returns its index, which is the previous one if the key repeats. */
    public int addPackedKey(long key) {
        if (keyCount == 0 || packedKeys[keyCount - 1] != key) {
            packedKeys[keyCount] = key;
            hashes[keyCount++] = Keys.hashPacked(key);
        }
        return keyCount - 1;
    }

    /** Like {@link #addPackedKey}, for any key. */
    public int addKey(byte[] key) {
        byte[] previous = keyCount > 0 && packedKeys[keyCount - 1] == 0 ? longKeys[keyCount - 1] : null;
        if (previous == null || !Arrays.equals(previous, 0, previous.length - 1, key, 0, key.length)) {
            packedKeys[keyCount] = 0;
            // The extra byte is for the channel.
            longKeys[keyCount] = Arrays.copyOf(key, key.length + 1);
            hashes[keyCount++] = Keys.hash(key, 0, key.length);
        }
        return keyCount - 1;
    }

    public void prefetch(LookupTable table) {
        for (int i = 0; i < keyCount; i++) {
            slots[i] = table.blocks.getSlot(table.findBucket(hashes[i]));
        }
        for (int i = 0; i < keyCount; i++) {
            access.prefetch(slots[i], LookupTable.PREFETCH_BYTES);
        }
    }

    private static boolean seekLongKey(EntryCursor entry, byte[] key, byte channel) {
        key[key.length - 1] = channel;
        return entry.seek(key, 0, key.length);
    }

    /** Returns the address of the row that the key at {@code index} has at {@code cut}, or {@link BlockAccess#NULL_ROW_ADDRESS}. */
    public long find(LookupTable table, int lookupIndex, int index, long cut) {
        byte channel = (byte) (ChangeFormat.FIRST_LOOKUP_CHANNEL + lookupIndex);
        // A local cursor stays in registers, and storing its array needs no collector barrier.
        EntryCursor entry = new EntryCursor();
        int bucket;
        do {
            bucket = table.findBucket(hashes[index]);
            long blockAddress = access.open(table.blocks, bucket, entry);
            if (packedKeys[index] != 0
                    ? entry.seekPacked(packedKeys[index], channel)
                    : seekLongKey(entry, longKeys[index], channel)) {
                return entry.seekVersion(cut)
                        ? blockAddress + entry.valueStart - entry.blockStart
                        : BlockAccess.NULL_ROW_ADDRESS;
            }
        } while (bucket != table.findBucket(hashes[index]));
        return BlockAccess.NULL_ROW_ADDRESS;
    }
}
