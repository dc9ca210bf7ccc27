package io.lockstep.replication.wal;

import io.lockstep.replication.LogEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The newest entries of one group, in memory. It always includes those that are not on disk yet. */
final class EntryCache {
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    /** Evicting a quarter of a large cache at once stalled the event loop for over 100 ms. */
    private static final int MAX_EVICTED_ENTRY_COUNT = 1024;

    private final List<LogEntry> entries = new ArrayList<>();
    /** Parallel to {@link #entries}, so that an eviction need not load each old entry from memory. */
    private final IntArrayList sizes = new IntArrayList();

    private final LongConsumer sizeChangeListener;
    private long sizeBytes;

    EntryCache(LongConsumer sizeChangeListener) {
        this.sizeChangeListener = sizeChangeListener;
    }

    /** Returns {@link Long#MAX_VALUE} if the cache is empty. */
    long firstIndex() {
        return entries.isEmpty() ? Long.MAX_VALUE : entries.getFirst().index();
    }

    List<LogEntry> copyEntries(long fromIndex, int count) {
        int offset = toOffset(fromIndex);
        return count == 1 ? List.of(entries.get(offset)) : List.copyOf(entries.subList(offset, offset + count));
    }

    void add(LogEntry entry) {
        entries.add(entry);
        int entryBytes = entry.payload().length + ENTRY_OVERHEAD_BYTES;
        sizes.add(entryBytes);
        changeSize(entryBytes);
    }

    void removeFrom(long index) {
        removeRange(toOffset(index), entries.size());
    }

    void removeUpTo(long index) {
        removeRange(0, toOffset(index + 1));
    }

    /** Evicts up to a quarter of the bytes, but keeps {@code exemptBytes} and the entries after {@code maxIndex}. */
    void shrink(long exemptBytes, long maxIndex) {
        long excessBytes = Math.min(sizeBytes / 4, sizeBytes - exemptBytes);
        int maxCount = Math.min(toOffset(maxIndex + 1), MAX_EVICTED_ENTRY_COUNT);
        int count = 0;
        while (excessBytes > 0 && count < maxCount) {
            excessBytes -= sizes.getInt(count++);
        }
        removeRange(0, count);
    }

    private int toOffset(long index) {
        return Math.clamp(index - firstIndex(), 0, entries.size());
    }

    private void removeRange(int fromOffset, int toOffset) {
        long removedBytes = 0;
        for (int offset = fromOffset; offset < toOffset; offset++) {
            removedBytes += sizes.getInt(offset);
        }
        changeSize(-removedBytes);
        entries.subList(fromOffset, toOffset).clear();
        sizes.removeElements(fromOffset, toOffset);
    }

    private void changeSize(long byteCount) {
        sizeBytes += byteCount;
        sizeChangeListener.accept(byteCount);
    }
}
