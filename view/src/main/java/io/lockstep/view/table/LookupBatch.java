package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.IntMath;
import io.lockstep.runtime.codec.ByteWriter;

/**
 * Looks up several keys of a {@link LookupTable} for one reader. Each of {@link #loadSlots}, {@link #prefetchBuckets}
 * and {@link #findRows} handles all keys before the next starts, so that their cache misses overlap.
 */
public final class LookupBatch {
    /** Holds the current rows of most buckets. */
    private static final int FIRST_COPY_BYTES = 256;

    private static final int COPY_GROWTH_FACTOR = 4;
    private static final int RECENT_KEY_COUNT = 128;

    private final BlockAccess access;
    private final BucketCursor record = new BucketCursor();
    private final ByteWriter longKeys = new ByteWriter();

    /** Keys of at most eight bytes, left-aligned. Zero selects a range of {@link #longKeys} instead. */
    private final long[] packedKeys;

    private final int[] longKeyOffsets;
    private final int[] hashes;
    private final long[] slots;

    /** The index of the last key by hash, to find repeated keys. An element may be left over from an earlier batch. */
    private final byte[] recentKeyIndexes = new byte[RECENT_KEY_COUNT];

    private int[] rowOffsets = {};
    private int keyCount;
    private int memberCount;
    private int absentRowOffset;
    private int bucketCount;

    public LookupBatch(BlockAccess access, int capacity) {
        checkArgument(capacity <= Byte.MAX_VALUE, "capacity %s exceeds %s", capacity, Byte.MAX_VALUE);
        this.access = access;
        packedKeys = new long[capacity];
        longKeyOffsets = new int[capacity + 1];
        hashes = new int[capacity];
        slots = new long[capacity];
    }

    /** Starts a batch for a table of {@code members} lookups. {@link #getRowOffset} returns {@code absentOffset} for no row. */
    public void reset(int members, int absentOffset) {
        keyCount = 0;
        longKeys.reset();
        memberCount = members;
        absentRowOffset = absentOffset;
        if (rowOffsets.length < members * slots.length) {
            rowOffsets = new int[members * slots.length];
        }
    }

    /** Adds a result of {@link KeyCodec#packLong} and returns its index, which is usually the same for a repeated key. */
    public int addPackedKey(long key) {
        int hash = Keys.hashPacked(key);
        int recentIndex = recentKeyIndexes[hash & (RECENT_KEY_COUNT - 1)];
        if (packedKeys[recentIndex] == key && recentIndex < keyCount) {
            return recentIndex;
        }
        recentKeyIndexes[hash & (RECENT_KEY_COUNT - 1)] = (byte) keyCount;
        return finishKey(key, hash);
    }

    /** Returns where to append an encoded key before {@link #addWrittenKey}. */
    public ByteWriter getKeyWriter() {
        return longKeys;
    }

    /** Like {@link #addPackedKey}, for any key. It recognises only a repetition of the previous key. */
    public int addWrittenKey() {
        byte[] bytes = longKeys.array();
        int start = longKeyOffsets[keyCount];
        if (keyCount > 0
                && packedKeys[keyCount - 1] == 0
                && Keys.areEqual(bytes, longKeyOffsets[keyCount - 1], start, bytes, start, longKeys.size())) {
            longKeys.setSize(start);
            return keyCount - 1;
        }
        return finishKey(0, Keys.hash(bytes, start, longKeys.size()));
    }

    public void loadSlots(LookupTable table) {
        int count = table.getBucketCount();
        bucketCount = count;
        for (int i = 0; i < keyCount; i++) {
            slots[i] = LookupTable.findBucket(hashes[i], count);
        }
        table.blocks.replaceIdsBySlots(slots, keyCount);
    }

    public void prefetchBuckets() {
        for (int i = 0; i < keyCount; i++) {
            access.prefetch(slots[i], FIRST_COPY_BYTES);
        }
    }

    /** Copies the rows that the keys have at {@code cut} into the buffer of the {@link BlockAccess}. */
    public void findRows(LookupTable table, long cut) {
        for (int i = 0; i < keyCount; i++) {
            searchBucket(table, LookupTable.findBucket(hashes[i], bucketCount), slots[i], i, cut);
        }
        if (table.getBucketCount() != bucketCount) {
            findMovedKeys(table, cut);
        }
    }

    public int getRowOffset(int keyIndex, int member) {
        return rowOffsets[keyIndex * memberCount + member];
    }

    private int finishKey(long packedKey, int hash) {
        packedKeys[keyCount] = packedKey;
        hashes[keyCount] = hash;
        longKeyOffsets[keyCount + 1] = longKeys.size();
        return keyCount++;
    }

    private void findMovedKeys(LookupTable table, long cut) {
        for (int i = 0; i < keyCount; i++) {
            int searchedBucket = LookupTable.findBucket(hashes[i], bucketCount);
            int bucket = LookupTable.findBucket(hashes[i], table.getBucketCount());
            while (bucket != searchedBucket) {
                searchBucket(table, bucket, table.blocks.getSlot(bucket), i, cut);
                searchedBucket = bucket;
                bucket = LookupTable.findBucket(hashes[i], table.getBucketCount());
            }
        }
    }

    /** Copies ever longer prefixes of a bucket until one has the current rows and the undo records after {@code cut}. */
    private void searchBucket(LookupTable table, int bucket, long slot, int keyIndex, long cut) {
        int start = access.getSize();
        for (int maxBytes = FIRST_COPY_BYTES; ; maxBytes = IntMath.saturatedMultiply(maxBytes, COPY_GROWTH_FACTOR)) {
            int end = start + access.appendBlock(table.blocks, bucket, slot, maxBytes);
            record.open(access.getBytes(), start);
            int undoStart = record.getUndoStart();
            if (undoStart <= access.getSize()) {
                readCurrentRows(keyIndex, undoStart);
                if (record.getLastCut() <= cut || tryUndoChanges(keyIndex, cut, undoStart, end)) {
                    return;
                }
            }
            checkState(end > access.getSize(), "a record of bucket %s exceeds its length of %s", bucket, end - start);
            access.truncate(start);
        }
    }

    private void readCurrentRows(int keyIndex, int undoStart) {
        boolean isFound = false;
        while (!isFound && record.nextRecord(undoStart)) {
            isFound = hasKey(keyIndex);
        }
        for (int member = 0; member < memberCount; member++) {
            setRowOffset(keyIndex, member, isFound ? record.skipRow() : BucketCursor.ABSENT);
        }
    }

    /** Returns false if the copied prefix of the bucket is too short. */
    private boolean tryUndoChanges(int keyIndex, long cut, int undoStart, int end) {
        int copiedEnd = access.getSize();
        record.moveBefore(undoStart);
        while (record.nextRecord(copiedEnd == end ? end : copiedEnd - BucketCursor.MAX_RECORD_HEADER_BYTES)) {
            if (record.recordEnd > copiedEnd) {
                return false;
            }
            if (record.readVarLong() <= cut) {
                return true;
            }
            if (hasKey(keyIndex)) {
                setRowOffset(keyIndex, record.readVarInt(), record.skipRow());
            }
        }
        return copiedEnd == end;
    }

    /** No encoded key is a prefix of another, so equal padded prefixes mean equal keys. */
    private boolean hasKey(int keyIndex) {
        long packedKey = packedKeys[keyIndex];
        return packedKey != 0
                ? Keys.getPrefix(record.bytes, record.keyStart, record.keyEnd) == packedKey
                : record.hasKey(longKeys.array(), longKeyOffsets[keyIndex], longKeyOffsets[keyIndex + 1]);
    }

    private void setRowOffset(int keyIndex, int member, int offset) {
        rowOffsets[keyIndex * memberCount + member] = offset == BucketCursor.ABSENT ? absentRowOffset : offset;
    }
}
