package io.lockstep.projector.operator;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;

/**
 * The last value of each key, in the order of their last changes, in one buffer. Operators hold changes back in it, so that
 * a key that changes many times in a step is passed on once. {@link #remove} and {@link #removeOldest} set the current
 * entry, which is valid until the next {@link #add}.
 */
public final class RecentChanges {
    private static final int NO_ENTRY = -1;
    private static final int REMOVED = -2;
    private static final int MIN_CAPACITY = 16;
    private static final int MAX_RETAINED_CAPACITY = 256;

    /** Receives a key as a range of an array. */
    public interface KeyVisitor {
        void visit(byte[] array, int offset, int length);
    }

    /** The key and then the value of each entry. */
    private final ByteWriter bytes = new ByteWriter();

    /** The start of each entry, and then the end of the last. */
    private int[] offsets = new int[MIN_CAPACITY + 1];

    private int[] keyLengths = new int[MIN_CAPACITY];

    /** The next entry in the same hash bucket, {@link #NO_ENTRY} or {@link #REMOVED}. */
    private int[] successors = new int[MIN_CAPACITY];

    private int[] buckets = createBuckets(MIN_CAPACITY);
    private int entryCount;
    private int liveCount;
    private int liveBytes;
    private int oldestEntry;
    private int currentEntry;

    public int size() {
        return liveCount;
    }

    /** Returns the total length of all keys and values. */
    public int getContentBytes() {
        return liveBytes;
    }

    /** Adds an absent key, and returns the writer for its value. {@link #finishEntry} must follow. */
    public ByteWriter add(byte[] key, int keyOffset, int keyLength) {
        if (entryCount == keyLengths.length || liveBytes < bytes.size() / 4) {
            compactEntries();
        }
        keyLengths[entryCount] = keyLength;
        bytes.appendBytes(key, keyOffset, keyLength);
        return bytes;
    }

    public void finishEntry() {
        offsets[entryCount + 1] = bytes.size();
        liveBytes += bytes.size() - offsets[entryCount];
        liveCount++;
        linkEntry(entryCount++);
    }

    /** Returns whether the key was present. */
    public boolean remove(byte[] key, int keyOffset, int keyLength) {
        int bucket = getBucket(key, keyOffset, keyLength);
        for (int entry = buckets[bucket], previous = NO_ENTRY;
                entry != NO_ENTRY;
                previous = entry, entry = successors[entry]) {
            if (Arrays.equals(
                    array(),
                    offsets[entry],
                    offsets[entry] + keyLengths[entry],
                    key,
                    keyOffset,
                    keyOffset + keyLength)) {
                if (previous == NO_ENTRY) {
                    buckets[bucket] = successors[entry];
                } else {
                    successors[previous] = successors[entry];
                }
                successors[entry] = REMOVED;
                liveBytes -= offsets[entry + 1] - offsets[entry];
                liveCount--;
                currentEntry = entry;
                return true;
            }
        }
        return false;
    }

    public void forEachKey(KeyVisitor visitor) {
        for (int entry = oldestEntry; entry < entryCount; entry++) {
            if (successors[entry] != REMOVED) {
                visitor.visit(array(), offsets[entry], keyLengths[entry]);
            }
        }
    }

    public void removeOldest() {
        checkState(liveCount > 0, "no change is held");
        while (successors[oldestEntry] == REMOVED) {
            oldestEntry++;
        }
        remove(array(), offsets[oldestEntry], keyLengths[oldestEntry]);
    }

    public byte[] array() {
        return bytes.array();
    }

    public int keyOffset() {
        return offsets[currentEntry];
    }

    public int keyLength() {
        return keyLengths[currentEntry];
    }

    public int valueOffset() {
        return keyOffset() + keyLength();
    }

    public int valueLength() {
        return offsets[currentEntry + 1] - valueOffset();
    }

    /** Frees the memory that a large step needed, once all entries have been removed. */
    public void trim() {
        checkState(liveCount == 0, "%s changes are still held", liveCount);
        bytes.resetAndTrim();
        entryCount = 0;
        oldestEntry = 0;
        if (keyLengths.length > MAX_RETAINED_CAPACITY) {
            setCapacity(MAX_RETAINED_CAPACITY);
        }
    }

    private void compactEntries() {
        int keptCount = 0;
        int endOffset = 0;
        for (int entry = oldestEntry; entry < entryCount; entry++) {
            if (successors[entry] != REMOVED) {
                int length = offsets[entry + 1] - offsets[entry];
                buckets[getBucket(array(), offsets[entry], keyLengths[entry])] = NO_ENTRY;
                System.arraycopy(array(), offsets[entry], array(), endOffset, length);
                keyLengths[keptCount] = keyLengths[entry];
                offsets[keptCount++] = endOffset;
                endOffset += length;
            }
        }
        offsets[keptCount] = endOffset;
        bytes.setSize(endOffset);
        entryCount = keptCount;
        oldestEntry = 0;
        if (entryCount > keyLengths.length / 2) {
            setCapacity(2 * keyLengths.length);
        }
        for (int entry = 0; entry < entryCount; entry++) {
            linkEntry(entry);
        }
    }

    private void setCapacity(int capacity) {
        offsets = Arrays.copyOf(offsets, capacity + 1);
        keyLengths = Arrays.copyOf(keyLengths, capacity);
        successors = new int[capacity];
        buckets = createBuckets(capacity);
    }

    private void linkEntry(int entry) {
        int bucket = getBucket(array(), offsets[entry], keyLengths[entry]);
        successors[entry] = buckets[bucket];
        buckets[bucket] = entry;
    }

    private int getBucket(byte[] key, int keyOffset, int keyLength) {
        return (int) KeyCodec.hash(key, keyOffset, keyLength) & (buckets.length - 1);
    }

    private static int[] createBuckets(int capacity) {
        int[] created = new int[capacity];
        Arrays.fill(created, NO_ENTRY);
        return created;
    }
}
