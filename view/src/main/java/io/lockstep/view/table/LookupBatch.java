package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.IntMath;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import org.jspecify.annotations.Nullable;

/**
 * Looks up several keys of a {@link LookupTable} for one reader. Each of {@link #loadSlots}, {@link #prefetchBuckets}
 * and {@link #tryFindRows} handles all keys before the next starts, so that their cache misses overlap.
 */
public final class LookupBatch {
    /** Holds the current rows of most buckets. */
    private static final int FIRST_COPY_BYTES = 256;

    private static final int COPY_GROWTH_FACTOR = 4;
    private static final int RECENT_KEY_COUNT = 128;

    /** The lookups of several rows stop once the buffer exceeds this size, since a hot bucket has a long history. */
    private static final int MAX_BUFFER_BYTES = 1 << 20;
    /** A longer copy of a bucket is replaced by the matching rows. */
    private static final int MAX_RETAINED_BUCKET_BYTES = 64 << 10;

    private final BlockAccess access;
    private final BucketCursor record = new BucketCursor();

    /** The distinct keys are either all results of {@link KeyCodec#packLong}, or all ranges of {@link #encodedKeys}. */
    private boolean isPacked;

    private final long[] packedKeys;
    private final ByteWriter encodedKeys = new ByteWriter();
    private final int[] encodedKeyOffsets;
    private final int[] hashes;
    private final long[] slots;
    private final int[] bucketOffsets;

    /** The index of each row's key, or {@link #nullKeyIndex} for a key that matches nothing. */
    private final int[] keyIndexes;

    private final int nullKeyIndex;

    /** The index of the last key by hash, to find repeated keys. An element may be left over from an earlier batch. */
    private final byte[] recentKeyIndexes = new byte[RECENT_KEY_COUNT];

    /** Indexed by {@code keyIndex * memberCount + member}. */
    private int[] rowOffsets = {};
    /** The end offset of each member's row, for the key that was searched last. */
    private int[] rowEnds = {};

    private int rowCount;
    private int keyCount;
    private int memberCount;
    private int absentRowOffset;
    private int bucketCount;

    public LookupBatch(BlockAccess access, int capacity) {
        checkArgument(capacity <= Byte.MAX_VALUE, "capacity %s exceeds %s", capacity, Byte.MAX_VALUE);
        this.access = access;
        packedKeys = new long[capacity];
        encodedKeyOffsets = new int[capacity + 1];
        hashes = new int[capacity];
        slots = new long[capacity];
        bucketOffsets = new int[capacity + 1];
        keyIndexes = new int[capacity];
        nullKeyIndex = capacity;
    }

    /** Takes the keys of {@code count} rows from the fields at {@code offsets}. Returns false if one is neither null nor a short integer. */
    public boolean trySetIntegerKeys(int[] offsets, int count) {
        byte[] bytes = access.getBytes();
        long[] keys = packedKeys;
        int[] keyHashes = hashes;
        int[] indexes = keyIndexes;
        byte[] recentIndexes = recentKeyIndexes;
        int distinctCount = 0;
        long previousKey = 0;
        for (int row = 0; row < count; row++) {
            long key = RowCodec.isLong(bytes, offsets[row])
                    ? KeyCodec.packLong(RowCodec.readLong(bytes, offsets[row]))
                    : 0;
            int index = nullKeyIndex;
            if (key != 0 && key == previousKey) {
                index = indexes[row - 1];
            } else if (key != 0) {
                int hash = Keys.hashPacked(key);
                index = recentIndexes[hash & (RECENT_KEY_COUNT - 1)];
                if (keys[index] != key || index >= distinctCount) {
                    index = distinctCount++;
                    recentIndexes[hash & (RECENT_KEY_COUNT - 1)] = (byte) index;
                    keys[index] = key;
                    keyHashes[index] = hash;
                }
            } else if (!RowCodec.isNull(bytes, offsets[row])) {
                return false;
            }
            indexes[row] = index;
            previousKey = key;
        }
        isPacked = true;
        rowCount = count;
        keyCount = distinctCount;
        return true;
    }

    /** Precedes the calls of {@link #addKey}. */
    public void clearKeys() {
        isPacked = false;
        rowCount = 0;
        keyCount = 0;
    }

    /** Adds the key of the next row. It recognises only a repetition of the previous key. */
    public void addKey(@Nullable Object[] values) {
        int start = encodedKeyOffsets[keyCount];
        encodedKeys.setSize(start);
        for (Object value : values) {
            if (value == null) {
                keyIndexes[rowCount++] = nullKeyIndex;
                return;
            }
            KeyCodec.writeValue(encodedKeys, value);
        }
        byte[] bytes = encodedKeys.array();
        if (keyCount == 0
                || !Keys.areEqual(bytes, encodedKeyOffsets[keyCount - 1], start, bytes, start, encodedKeys.size())) {
            hashes[keyCount++] = Keys.hash(bytes, start, encodedKeys.size());
            encodedKeyOffsets[keyCount] = encodedKeys.size();
        }
        keyIndexes[rowCount++] = keyCount - 1;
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
        access.prefetchSmallBlocks(slots, keyCount);
    }

    /**
     * Appends the rows that the keys have at {@code cut} to the buffer. {@code absentOffset}, which is in the buffer, stands
     * for no row. Returns false if the rows are too large to look up together.
     */
    public boolean tryFindRows(LookupTable table, long cut, int absentOffset) {
        memberCount = table.memberCount;
        absentRowOffset = absentOffset;
        if (rowOffsets.length < (nullKeyIndex + 1) * memberCount) {
            rowOffsets = new int[(nullKeyIndex + 1) * memberCount];
            rowEnds = new int[memberCount];
        }
        access.appendResidentBlocks(slots, keyCount, FIRST_COPY_BYTES, bucketOffsets);
        for (int i = readCurrentBuckets(0, cut); i < keyCount; i = readCurrentBuckets(i + 1, cut)) {
            if (rowCount > 1 && access.getSize() > MAX_BUFFER_BYTES) {
                return false;
            }
            searchBucket(table, LookupTable.findBucket(hashes[i], bucketCount), slots[i], i, cut);
        }
        if (table.getBucketCount() != bucketCount) {
            findMovedKeys(table, cut);
        }
        return true;
    }

    /** Stores the offset of each row's match in one member from {@code target[start]} on, and returns the lowest one. */
    public int copyRowOffsets(int member, int[] target, int start) {
        int[] offsets = rowOffsets;
        int[] indexes = keyIndexes;
        offsets[nullKeyIndex * memberCount + member] = absentRowOffset;
        int lowestOffset = Integer.MAX_VALUE;
        for (int row = 0; row < rowCount; row++) {
            target[start + row] = offsets[indexes[row] * memberCount + member];
            lowestOffset = Math.min(lowestOffset, target[start + row]);
        }
        return lowestOffset;
    }

    /** Reads the copied buckets from {@code firstKeyIndex} on. Returns the index of the first that needs more than its copy, or the key count. */
    private int readCurrentBuckets(int firstKeyIndex, long cut) {
        byte[] bytes = access.getBytes();
        int[] starts = bucketOffsets;
        for (int i = firstKeyIndex; i < keyCount; i++) {
            if (starts[i] == starts[i + 1]
                    || BlockCursor.getLastCut(bytes, starts[i]) > cut
                    || !tryReadCurrentRows(bytes, starts[i], starts[i + 1], i)) {
                return i;
            }
        }
        return keyCount;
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
            if (tryReadCurrentRows(access.getBytes(), start, access.getSize(), keyIndex)
                    && tryUndoChanges(keyIndex, cut, start, end)) {
                if (access.getSize() - start > MAX_RETAINED_BUCKET_BYTES) {
                    replaceBucketByRows(keyIndex, start);
                }
                return;
            }
            checkState(end > access.getSize(), "a record of bucket %s exceeds its length of %s", bucket, end - start);
            access.truncate(start);
        }
    }

    /** Keeps the other keys and the undo records, each of which repeats its key, from counting as part of the row. */
    private void replaceBucketByRows(int keyIndex, int bucketStart) {
        var rows = new ByteWriter();
        for (int member = 0; member < memberCount; member++) {
            int index = keyIndex * memberCount + member;
            int offset = rowOffsets[index];
            if (offset != absentRowOffset) {
                rowOffsets[index] = bucketStart + rows.size();
                rows.writeBytes(access.getBytes(), offset, rowEnds[member] - offset);
            }
        }
        access.truncate(bucketStart);
        access.appendBytes(rows.toByteArray());
    }

    /** Returns false if the current rows extend beyond {@code copiedEnd}. */
    private boolean tryReadCurrentRows(byte[] bytes, int start, int copiedEnd, int keyIndex) {
        // A local cursor stays in registers.
        var current = new BucketCursor();
        current.open(bytes, start);
        int undoStart = current.getUndoStart();
        if (undoStart > copiedEnd) {
            return false;
        }
        long packedKey = packedKeys[keyIndex];
        boolean isFound = false;
        while (!isFound && current.nextRecord(undoStart)) {
            isFound = isKey(bytes, current.keyStart, current.keyEnd, packedKey, keyIndex);
        }
        int member = 0;
        do {
            setRowOffset(keyIndex, member, isFound ? current.skipRow() : BucketCursor.ABSENT);
            rowEnds[member] = current.position;
        } while (++member < memberCount);
        return true;
    }

    /** Returns false if the copied prefix of the bucket is too short. */
    private boolean tryUndoChanges(int keyIndex, long cut, int start, int end) {
        int copiedEnd = access.getSize();
        record.open(access.getBytes(), start);
        record.moveBefore(record.getUndoStart());
        while (record.nextRecord(copiedEnd == end ? end : copiedEnd - BucketCursor.MAX_RECORD_HEADER_BYTES)) {
            if (record.recordEnd > copiedEnd) {
                return false;
            }
            if (record.readVarLong() <= cut) {
                return true;
            }
            if (isKey(record.bytes, record.keyStart, record.keyEnd, packedKeys[keyIndex], keyIndex)) {
                int member = record.readVarInt();
                setRowOffset(keyIndex, member, record.skipRow());
                rowEnds[member] = record.position;
            }
        }
        return copiedEnd == end;
    }

    /** No encoded key is a prefix of another, so equal padded prefixes mean equal keys. */
    private boolean isKey(byte[] bytes, int from, int to, long packedKey, int keyIndex) {
        return isPacked
                ? Keys.getPrefix(bytes, from, to) == packedKey
                : Keys.areEqual(
                        bytes,
                        from,
                        to,
                        encodedKeys.array(),
                        encodedKeyOffsets[keyIndex],
                        encodedKeyOffsets[keyIndex + 1]);
    }

    private void setRowOffset(int keyIndex, int member, int offset) {
        rowOffsets[keyIndex * memberCount + member] = offset == BucketCursor.ABSENT ? absentRowOffset : offset;
    }
}
