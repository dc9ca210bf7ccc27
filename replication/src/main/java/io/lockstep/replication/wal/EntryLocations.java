package io.lockstep.replication.wal;

import java.util.ArrayList;
import java.util.List;

/**
 * The location and the length of each entry in a range of indexes. They are kept in small chunks, so that neither
 * growth nor discarding a prefix copies them: all groups of a log do both at the same time, on its event loop.
 */
final class EntryLocations {
    private static final int SEGMENT_ID = 0;
    private static final int OFFSET = 1;
    private static final int LENGTH = 2;
    private static final int FIELD_COUNT = 3;
    private static final int CHUNK_ENTRY_COUNT = 256;

    private final List<int[]> chunks = new ArrayList<>();

    // Chunk n holds the indexes from n * CHUNK_ENTRY_COUNT on.
    private long lastChunkNumber = -1;
    private int[] lastChunk = {};

    long getLocation(long index) {
        int[] chunk = getChunk(index);
        return WalFormat.toLocation(chunk[toOffset(index) + SEGMENT_ID], chunk[toOffset(index) + OFFSET]);
    }

    int getLength(long index) {
        return getChunk(index)[toOffset(index) + LENGTH];
    }

    /** Unless this is empty, {@code index} must be in the range or follow it directly. */
    void put(long index, long location, int length) {
        if (index / CHUNK_ENTRY_COUNT > lastChunkNumber) {
            lastChunkNumber = index / CHUNK_ENTRY_COUNT;
            lastChunk = new int[CHUNK_ENTRY_COUNT * FIELD_COUNT];
            chunks.add(lastChunk);
        }
        int[] chunk = getChunk(index);
        chunk[toOffset(index) + SEGMENT_ID] = WalFormat.getSegmentId(location);
        chunk[toOffset(index) + OFFSET] = WalFormat.getOffset(location);
        chunk[toOffset(index) + LENGTH] = length;
    }

    void discardBefore(long index) {
        int keptCount = Math.clamp(lastChunkNumber + 1 - index / CHUNK_ENTRY_COUNT, 0, chunks.size());
        chunks.subList(0, chunks.size() - keptCount).clear();
        if (keptCount == 0) {
            lastChunkNumber = -1;
        }
    }

    void clear() {
        discardBefore(Long.MAX_VALUE);
    }

    private int[] getChunk(long index) {
        int distanceFromLast = (int) (lastChunkNumber - index / CHUNK_ENTRY_COUNT);
        return distanceFromLast == 0 ? lastChunk : chunks.get(chunks.size() - 1 - distanceFromLast);
    }

    private static int toOffset(long index) {
        return (int) (index % CHUNK_ENTRY_COUNT) * FIELD_COUNT;
    }
}
