package io.lockstep.replication.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.lockstep.replication.LogEntry;
import io.lockstep.runtime.memory.LargeArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest entries of one group, in memory. It always includes those that are not on disk yet. It is a ring buffer
 * addressed by log index, so that an eviction neither moves the remaining entries nor loads the evicted ones.
 */
final class EntryCache {
    private static final int ENTRY_OVERHEAD_BYTES = 64;
    private static final int MIN_CAPACITY = 16;

    /** Bounds the time for which one eviction from all groups occupies the event loop. */
    private static final int MAX_EVICTED_ENTRY_COUNT = 128;

    private final LargeArrays largeArrays;
    private final LongConsumer sizeChangeListener;
    private @Nullable LogEntry[] entries = new LogEntry[MIN_CAPACITY];
    private int[] sizes = new int[MIN_CAPACITY];
    private long startIndex;
    private long endIndex;

    private long sizeBytes;
    private int largeEntryCount;

    EntryCache(LargeArrays largeArrays, LongConsumer sizeChangeListener) {
        this.largeArrays = largeArrays;
        this.sizeChangeListener = sizeChangeListener;
    }

    /** Returns {@link Long#MAX_VALUE} if the cache is empty. */
    long firstIndex() {
        return startIndex == endIndex ? Long.MAX_VALUE : startIndex;
    }

    List<LogEntry> copyEntries(long fromIndex, int count) {
        LogEntry[] copies = new LogEntry[count];
        for (int offset = 0; offset < count; offset++) {
            copies[offset] = requireNonNull(entries[toSlot(fromIndex + offset)]);
        }
        return Arrays.asList(copies);
    }

    /** Adds {@code entry}, which must follow the last cached one if there is any. */
    void add(LogEntry entry) {
        if (startIndex == endIndex) {
            startIndex = entry.index();
        } else if (endIndex - startIndex == entries.length) {
            resize(2 * entries.length);
        }
        int slot = toSlot(entry.index());
        entries[slot] = entry;
        sizes[slot] = entry.payload().length + ENTRY_OVERHEAD_BYTES;
        endIndex = entry.index() + 1;
        changeSize(sizes[slot]);
        if (sizes[slot] >= LargeArrays.MIN_BYTES) {
            largeEntryCount++;
            largeArrays.retain(entry.payload());
        }
    }

    void removeFrom(long index) {
        while (endIndex > Math.max(index, startIndex)) {
            clearSlot(--endIndex);
        }
    }

    void removeUpTo(long index) {
        while (startIndex <= index && startIndex < endIndex) {
            clearSlot(startIndex++);
        }
    }

    /** Evicts up to a quarter of the bytes, but keeps {@code exemptBytes} and the entries after {@code maxIndex}. */
    void shrink(long exemptBytes, long maxIndex) {
        long targetBytes = Math.max(exemptBytes, sizeBytes - sizeBytes / 4);
        // Eviction must keep up with a group that appends more than the limit between two fsyncs.
        long maxCount = Math.max(MAX_EVICTED_ENTRY_COUNT, endIndex - maxIndex);
        long lastEvictableIndex = Longs.min(maxIndex, endIndex - 1, startIndex + maxCount - 1);
        while (sizeBytes > targetBytes && startIndex <= lastEvictableIndex) {
            clearSlot(startIndex++);
        }

        if (entries.length > MIN_CAPACITY && endIndex - startIndex < entries.length / 8) {
            resize(entries.length / 2);
        }
    }

    /** Evicts the entries up to {@code maxIndex} as long as a large one remains. */
    void evictLargeEntries(long maxIndex) {
        while (largeEntryCount > 0 && startIndex <= maxIndex) {
            clearSlot(startIndex++);
        }
    }

    private void clearSlot(long index) {
        if (sizes[toSlot(index)] >= LargeArrays.MIN_BYTES) {
            largeEntryCount--;
            largeArrays.release(requireNonNull(entries[toSlot(index)]).payload());
        }
        entries[toSlot(index)] = null;
        changeSize(-sizes[toSlot(index)]);
    }

    private void resize(int capacity) {
        @Nullable LogEntry[] oldEntries = entries;
        int[] oldSizes = sizes;
        entries = new LogEntry[capacity];
        sizes = new int[capacity];
        for (long index = startIndex; index < endIndex; index++) {
            int oldSlot = (int) index & (oldEntries.length - 1);
            entries[toSlot(index)] = oldEntries[oldSlot];
            sizes[toSlot(index)] = oldSizes[oldSlot];
        }
    }

    private int toSlot(long index) {
        return (int) index & (entries.length - 1);
    }

    private void changeSize(long byteCount) {
        sizeBytes += byteCount;
        sizeChangeListener.accept(byteCount);
    }
}
