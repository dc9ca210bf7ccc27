package io.lockstep.replication.wal;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LargeArrays;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest bytes of the log, in reused pages and addressed by their location. It is both the buffer of the frames
 * that are not on disk yet and the cache of recent entries, so an entry costs no object. A record lies within one page,
 * except that a large payload is not copied: its array is a page of its own.
 */
final class LogTail {
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int MIN_PAGE_COUNT = 16;
    private static final int MAX_SPARE_PAGE_COUNT = 4;

    /** @param buffer the owner of {@code array}, or null if that is a large payload */
    private record Page(
            long startLocation,
            byte[] array,
            int size,
            @Nullable ByteWriter buffer) {}

    private final LargeArrays largeArrays;
    private final long capacityBytes;
    private final int pageBytes;
    private final List<Page> closedPages = new ArrayList<>();
    private final ArrayDeque<ByteWriter> spareBuffers = new ArrayDeque<>();

    private ByteWriter openPage = new ByteWriter();
    private long openPageLocation;
    private long closedBytes;
    private int largePayloadCount;

    LogTail(LargeArrays largeArrays, long capacityBytes, long startLocation) {
        this.largeArrays = largeArrays;
        this.capacityBytes = capacityBytes;
        this.pageBytes = (int) Math.min(capacityBytes / MIN_PAGE_COUNT, MAX_PAGE_BYTES);
        this.openPageLocation = startLocation;
    }

    long startLocation() {
        return closedPages.isEmpty() ? openPageLocation : closedPages.getFirst().startLocation();
    }

    long endLocation() {
        return openPageLocation + openPage.size();
    }

    boolean contains(long location) {
        return location >= openPageLocation || location >= startLocation();
    }

    /** Returns the writer that appends at {@link #endLocation}, for a record of about {@code recordBytes}. */
    ByteWriter reserve(int recordBytes) {
        if (recordBytes > openPage.array().length - openPage.size()) {
            moveTo(endLocation());
        }
        return openPage;
    }

    void appendLargePayload(byte[] payload) {
        long location = endLocation();
        moveTo(location + payload.length);
        addPage(new Page(location, payload, payload.length, null));
        largePayloadCount++;
        largeArrays.retain(payload);
    }

    /** Continues in an empty page at {@code location}. */
    void moveTo(long location) {
        if (openPage.size() > 0) {
            addPage(new Page(openPageLocation, openPage.array(), openPage.size(), openPage));
            openPage = spareBuffers.isEmpty() ? new ByteWriter(pageBytes) : spareBuffers.pop();
        }
        openPageLocation = location;
    }

    /** Returns the array that holds {@code location}. Its bytes are valid until the next {@link #evictPages}. */
    byte[] getArray(long location) {
        return location >= openPageLocation
                ? openPage.array()
                : closedPages.get(findPageIndex(location)).array();
    }

    /** Returns the offset of {@code location} in {@link #getArray}. */
    int getOffset(long location) {
        long pageLocation = location >= openPageLocation
                ? openPageLocation
                : closedPages.get(findPageIndex(location)).startLocation();
        return (int) (location - pageLocation);
    }

    /** Returns the bytes from {@code fromLocation} on, without copying them. Later appends do not change them. */
    List<ByteBuffer> listParts(long fromLocation) {
        List<ByteBuffer> parts = new ArrayList<>(2);
        if (fromLocation < openPageLocation) {
            for (Page page : closedPages.subList(findPageIndex(fromLocation), closedPages.size())) {
                parts.add(wrapPage(page.array(), page.size(), fromLocation - page.startLocation()));
            }
        }
        parts.add(wrapPage(openPage.array(), openPage.size(), fromLocation - openPageLocation));
        return parts;
    }

    /**
     * Drops the oldest pages while the tail exceeds its capacity, or holds large payloads whose memory other work waits
     * for. It keeps everything from {@code durableLocation} on.
     */
    void evictPages(long durableLocation) {
        boolean evictsLargePayloads =
                largePayloadCount > 0 && largeArrays.getPool().isAwaited();
        while (closedBytes > capacityBytes || (evictsLargePayloads && largePayloadCount > 0)) {
            Page page = closedPages.getFirst();
            if (page.startLocation() + page.size() > durableLocation) {
                return;
            }
            closedPages.removeFirst();
            closedBytes -= page.array().length;
            if (page.buffer() == null) {
                largePayloadCount--;
                largeArrays.release(page.array());
            } else if (page.array().length == pageBytes && spareBuffers.size() < MAX_SPARE_PAGE_COUNT) {
                page.buffer().reset();
                spareBuffers.push(page.buffer());
            }
        }
    }

    private void addPage(Page page) {
        closedPages.add(page);
        closedBytes += page.array().length;
    }

    /** Searches backward, because nearly all reads are of the newest pages. */
    private int findPageIndex(long location) {
        int index = closedPages.size() - 1;
        while (closedPages.get(index).startLocation() > location) {
            index--;
        }
        return index;
    }

    private static ByteBuffer wrapPage(byte[] array, int size, long skippedBytes) {
        int offset = (int) Math.max(0, skippedBytes);
        return ByteBuffer.wrap(array, offset, size - offset);
    }
}
