package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Prefetcher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Looks up several keys of a {@link LookupTable} for one reader. Each step handles all keys before the next starts, so that their
 * cache misses overlap:
 *
 * <ol>
 *   <li>{@link #setKeys}
 *   <li>{@link #tryLocateSlots} or {@link #locateBuckets}, then {@link #addAddresses}
 *   <li>{@link #readSlots}, which finds encoded values in the {@link ValueSlots}
 *   <li>{@link #tryFindRows}, for the keys that are still <em>unresolved</em>
 *   <li>optionally {@link #setValue} for each of those
 * </ol>
 */
public final class LookupBatch {

    private static final int RECENT_KEY_COUNT = 128;

    /** The lookups of several rows stop once the buffer exceeds this size. */
    private static final int MAX_BUFFER_BYTES = 1 << 20;

    /** Of a longer copy of a bucket, only the matching row stays in the buffer. */
    private static final int MAX_RETAINED_BUCKET_BYTES = 1 << 10;

    private final BlockAccess access;
    private final EntryCursor entry = new EntryCursor();

    /** The index of each row's key, or {@link #nullKeyIndex} for a key that matches nothing. */
    private final int[] keyIndexes;

    private final int nullKeyIndex;

    /** The index of the last key by hash, to find repeated keys. An element may be left over from an earlier batch. */
    private final byte[] recentKeyIndexes = new byte[RECENT_KEY_COUNT];

    // Indexed by key.
    private final ByteWriter keys = new ByteWriter();
    private final int[] keyOffsets;
    private final long[] cacheHashes;
    private final long[] slotAddresses;
    private final long[] slotStates;
    private final long[] bucketCuts;
    private final int[] valueStarts;
    private final int[] valueEnds;

    // Indexed by unresolved key.
    private final int[] unresolvedKeys;
    private final int[] bucketHashes;
    private final long[] bucketSlots;

    /** Indexed by {@code keyIndex * memberCount + member}. */
    private int[] rowOffsets = {};

    private @Nullable ValueSlots slots;
    private int slotBytes;
    private int rowCount;
    private int keyCount;
    private int unresolvedCount;
    private int memberCount;
    private int bucketCount;
    private int foundBytes;
    private boolean hasNullKey;
    private boolean hasEmptyValue;

    public LookupBatch(BlockAccess access, int capacity) {
        checkArgument(capacity <= Byte.MAX_VALUE, "capacity %s exceeds %s", capacity, Byte.MAX_VALUE);
        this.access = access;
        nullKeyIndex = capacity;
        keyIndexes = new int[capacity];
        keyOffsets = new int[capacity + 1];
        cacheHashes = new long[capacity];
        slotAddresses = new long[capacity];
        slotStates = new long[capacity];
        bucketCuts = new long[capacity];
        valueStarts = new int[capacity + 1];
        valueEnds = new int[capacity + 1];
        unresolvedKeys = new int[capacity];
        bucketHashes = new int[capacity];
        bucketSlots = new long[capacity];
    }

    /** Takes the keys of {@code count} rows from the buffer. {@code fieldOffsets[i][row]} locates field i of {@code fieldCount}. */
    public void setKeys(int[][] fieldOffsets, int fieldCount, int count) {
        rowCount = count;
        if (fieldCount != 1 || !trySetIntegerKeys(fieldOffsets[0])) {
            keys.resetAndTrim();
            keyCount = 0;
            hasNullKey = false;
            for (int row = 0; row < count; row++) {
                keyIndexes[row] = addKey(fieldOffsets, fieldCount, row);
            }
        }
        markAllUnresolved();
    }

    /** Like {@link #setKeys}, for one row whose key is already encoded. */
    public void setEncodedKey(byte[] key) {
        keys.resetAndTrim();
        keys.writeBytes(key);
        rowCount = 1;
        keyCount = 1;
        hasNullKey = false;
        keyIndexes[0] = 0;
        keyOffsets[1] = key.length;
        cacheHashes[0] = Keys.hashForCache(key, 0, key.length);
        markAllUnresolved();
    }

    /** Gives {@code count} rows the key of the first. */
    public void repeatFirstKey(int count) {
        rowCount = count;
        Arrays.fill(keyIndexes, 1, count, keyIndexes[0]);
    }

    /** Returns the number of distinct keys that are not null, or slightly more. */
    public int getKeyCount() {
        return keyCount;
    }

    public void markAllUnresolved() {
        slotBytes = 0;
        hasEmptyValue = false;
        unresolvedCount = keyCount;
        for (int i = 0; i < keyCount; i++) {
            unresolvedKeys[i] = i;
        }
    }

    /** Returns false if {@code table} has no slots for {@code format} yet. */
    public boolean tryLocateSlots(LookupTable table, Object format, Object encoder) {
        ValueSlots found = table.encodings.findSlots(format, encoder);
        DirectMappedCache.Slots memory = found == null ? null : found.cache.useSlots();
        if (memory == null) {
            return false;
        }
        slots = found;
        slotBytes = memory.slotBytes();
        for (int i = 0; i < keyCount; i++) {
            slotAddresses[i] = memory.getAddress(cacheHashes[i]);
        }

        return true;
    }

    /** Resolves the keys whose located slots have their value at {@code cut}, appends those values to the buffer, and fetches the buckets of the others. */
    public void readSlots(LookupTable table, long cut, Prefetcher prefetcher) {
        if (slotBytes == 0) {
            return;
        }
        byte[] target = access.reserve(keyCount * slotBytes);
        byte[] keyBytes = keys.array();
        ValueSlots valueSlots = requireNonNull(slots);
        int size = access.getSize();
        int missCount = 0;
        for (int i = 0; i < keyCount; i++) {
            long state = ValueSlots.getState(slotAddresses[i]);
            int length = valueSlots.tryCopyValue(
                    slotAddresses[i], slotBytes, state, keyBytes, keyOffsets[i], keyOffsets[i + 1], cut, target, size);
            if (length >= 0) {
                valueStarts[i] = size;
                size += length;
                hasEmptyValue |= length == 0;
                valueEnds[i] = size;
            } else {
                slotStates[i] = state;
                unresolvedKeys[missCount++] = i;
            }
        }
        unresolvedCount = missCount;
        access.setSize(size);
        if (missCount > 0) {
            locateBuckets(table);
            addBucketAddresses(prefetcher);
            prefetcher.loadAll();
        }
    }

    public void locateBuckets(LookupTable table) {
        bucketCount = table.getBucketCount();
        for (int i = 0; i < unresolvedCount; i++) {
            int key = unresolvedKeys[i];
            bucketHashes[i] = Keys.hash(keys.array(), keyOffsets[key], keyOffsets[key + 1]);
            bucketSlots[i] = LookupTable.findBucket(bucketHashes[i], bucketCount);
        }
        table.blocks.replaceIdsBySlots(bucketSlots, unresolvedCount);
    }

    /** Adds the memory of the located slots or buckets. */
    public void addAddresses(Prefetcher prefetcher) {
        if (slotBytes == 0) {
            addBucketAddresses(prefetcher);
            return;
        }
        for (int i = 0; i < keyCount; i++) {
            prefetcher.addAddress(slotAddresses[i]);
            prefetcher.addAddress(slotAddresses[i] + ValueSlots.MIN_SLOT_BYTES - 1);
        }
    }

    /**
     * Appends the rows that the unresolved keys have at {@code cut} to the buffer. {@code absentOffset}, which is in the buffer, stands
     * for no row. Returns false if the rows are too large to look up together.
     */
    public boolean tryFindRows(LookupTable table, long cut, int absentOffset) {
        memberCount = table.memberCount;
        rowOffsets = Ints.ensureCapacity(rowOffsets, (nullKeyIndex + 1) * memberCount, 0);
        foundBytes = 0;
        for (int i = 0; i < unresolvedCount; i++) {
            if (rowCount > 1 && access.getSize() > MAX_BUFFER_BYTES) {
                return false;
            }
            int bucket = LookupTable.findBucket(bucketHashes[i], bucketCount);
            searchBucket(table, bucket, bucketSlots[i], unresolvedKeys[i], cut, absentOffset);
            // A split may have moved the key.
            for (int next;
                    (next = LookupTable.findBucket(bucketHashes[i], table.getBucketCount())) != bucket;
                    bucket = next) {
                searchBucket(table, next, table.blocks.getSlot(next), unresolvedKeys[i], cut, absentOffset);
            }
        }
        if (hasNullKey) {
            Arrays.fill(rowOffsets, nullKeyIndex * memberCount, (nullKeyIndex + 1) * memberCount, absentOffset);
            unresolvedKeys[unresolvedCount++] = nullKeyIndex;
        }
        return true;
    }

    /** After {@link #tryFindRows}, this includes the null key. */
    public int getUnresolvedCount() {
        return unresolvedCount;
    }

    /** Returns the size of the rows that {@link #tryFindRows} has found. */
    public int getFoundBytes() {
        return foundBytes;
    }

    public int getUnresolvedRowOffset(int index, int member) {
        return rowOffsets[unresolvedKeys[index] * memberCount + member];
    }

    /** Stores the offset of each row's match in one member from {@code target[start]} on, if all keys are unresolved. Returns the lowest one. */
    public int copyRowOffsets(int member, int[] target, int start) {
        int lowestOffset = Integer.MAX_VALUE;
        for (int row = 0; row < rowCount; row++) {
            target[start + row] = rowOffsets[keyIndexes[row] * memberCount + member];
            lowestOffset = Math.min(lowestOffset, target[start + row]);
        }
        return lowestOffset;
    }

    /** Makes a range of the buffer the value that an unresolved key has at {@code cut}, and caches it if it is the current one. */
    public void setValue(int index, int start, int end, long cut) {
        int key = unresolvedKeys[index];
        valueStarts[key] = start;
        valueEnds[key] = end;
        hasEmptyValue |= start == end;
        if (slotBytes > 0 && key != nullKeyIndex && bucketCuts[key] <= cut && !access.hasMissed()) {
            requireNonNull(slots)
                    .tryFill(
                            slotAddresses[key],
                            slotBytes,
                            slotStates[key],
                            keys.array(),
                            keyOffsets[key],
                            keyOffsets[key + 1],
                            bucketCuts[key],
                            access.getBytes(),
                            start,
                            end - start);
        }
    }

    public boolean hasEmptyValue() {
        return hasEmptyValue;
    }

    public boolean isValueEmpty(int row) {
        return valueStarts[keyIndexes[row]] == valueEnds[keyIndexes[row]];
    }

    /** Sets the first {@code count} {@code starts} and {@code ends} to the range of the value of each of {@code rows}. */
    public void locateValues(int[] rows, int count, int[] starts, int[] ends) {
        for (int i = 0; i < count; i++) {
            int key = keyIndexes[rows[i]];
            starts[i] = valueStarts[key];
            ends[i] = valueEnds[key];
        }
    }

    private void addBucketAddresses(Prefetcher prefetcher) {
        for (int i = 0; i < unresolvedCount; i++) {
            if (bucketSlots[i] > 0) {
                LookupTable.addBucketLines(bucketSlots[i], prefetcher);
            }
        }
    }

    private void searchBucket(LookupTable table, int bucket, long slot, int key, long cut, int absentOffset) {
        int start = access.getSize();
        access.appendEntries(table.blocks, bucket, slot, cut);
        bucketCuts[key] = access.getLastCut();
        byte[] bytes = access.getBytes();
        entry.open(bytes, start, access.getSize());
        boolean isFound = entry.findKey(keys.array(), keyOffsets[key], keyOffsets[key + 1]);
        int rowLength = isFound ? entry.rowEnd - entry.rowStart : 0;
        int offset = isFound ? entry.rowStart : start;
        if (access.getSize() - start > MAX_RETAINED_BUCKET_BYTES) {
            System.arraycopy(bytes, offset, bytes, start, rowLength);
            access.setSize(start + rowLength);
            offset = start;
        }
        foundBytes += rowLength;
        for (int member = 0; member < memberCount; member++) {
            int length = isFound ? LookupTable.getMemberRowLength(bytes, offset) : -1;
            offset += LookupTable.MEMBER_HEADER_BYTES;
            rowOffsets[key * memberCount + member] = length < 0 ? absentOffset : offset;
            offset += Math.max(length, 0);
        }
    }

    /** Returns false if a key is neither null nor a short, non-negative integer, which is its own {@link Keys#hashForCache}. */
    private boolean trySetIntegerKeys(int[] offsets) {
        byte[] bytes = access.getBytes();
        long[] values = cacheHashes;
        int count = 0;
        hasNullKey = false;
        for (int row = 0; row < rowCount; row++) {
            int index = nullKeyIndex;
            if (RowCodec.isLong(bytes, offsets[row])) {
                long value = RowCodec.readLong(bytes, offsets[row]);
                index = recentKeyIndexes[(int) value & (RECENT_KEY_COUNT - 1)];
                if (values[index] != value || index >= count) {
                    index = count++;
                    recentKeyIndexes[(int) value & (RECENT_KEY_COUNT - 1)] = (byte) index;
                    values[index] = value;
                }
            } else if (RowCodec.isNull(bytes, offsets[row])) {
                hasNullKey = true;
            } else {
                return false;
            }
            keyIndexes[row] = index;
        }
        keyCount = count;
        keys.reset();
        long allBits = 0;
        for (int i = 0; i < count; i++) {
            allBits |= values[i];
            KeyCodec.writeLong(keys, values[i]);
            keyOffsets[i + 1] = keys.size();
        }
        return Long.numberOfLeadingZeros(allBits) >= Byte.SIZE;
    }

    private int addKey(int[][] fieldOffsets, int fieldCount, int row) {
        int start = keyOffsets[keyCount];
        keys.setSize(start);
        for (int i = 0; i < fieldCount; i++) {
            if (RowCodec.isNull(access.getBytes(), fieldOffsets[i][row])) {
                hasNullKey = true;
                return nullKeyIndex;
            }
            KeyCodec.writeField(keys, access.getBytes(), fieldOffsets[i][row]);
        }
        byte[] bytes = keys.array();
        long hash = Keys.hashForCache(bytes, start, keys.size());
        int index = recentKeyIndexes[(int) hash & (RECENT_KEY_COUNT - 1)];
        if (index >= keyCount
                || !Keys.areEqual(bytes, keyOffsets[index], keyOffsets[index + 1], bytes, start, keys.size())) {
            index = keyCount++;
            recentKeyIndexes[(int) hash & (RECENT_KEY_COUNT - 1)] = (byte) index;
            cacheHashes[index] = hash;
            keyOffsets[keyCount] = keys.size();
        }
        return index;
    }
}
