package io.lockstep.projector.sort;

import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.BackgroundScheduler;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** Changes in memory, in pages of about {@link #PAGE_BYTES}. One thread adds them, and then another may sort them. */
final class ChangePages {
    static final int PAGE_BYTES = 32 << 10;

    /** The sort key and the position of a change. */
    private static final int SORT_BYTES_PER_CHANGE = 2 * Long.BYTES;

    /** The last byte of a sort key counts the remaining bytes of the index key, up to one more than this. */
    private static final int KEY_BYTES_PER_PASS = Long.BYTES - 1;

    private final List<byte[]> pages = new ArrayList<>();
    private final ByteWriter openPage = new ByteWriter();
    private int changeCount;
    private long closedBytes;

    void add(EncodedChange change) {
        change.writeTo(openPage, /* includesViewPartition= */ true);
        finishChange();
    }

    /** Copies the current change of {@code reader}. */
    void add(ChangeReader reader) {
        openPage.appendBytes(reader.payload(), reader.changeOffset(), reader.changeLength());
        finishChange();
    }

    /** Returns the heap that the changes need during a sort. */
    long estimateHeapBytes() {
        return closedBytes + openPage.size() + (long) SORT_BYTES_PER_CHANGE * changeCount;
    }

    List<byte[]> finishPages() {
        if (openPage.size() > 0) {
            closePage();
        }
        return pages;
    }

    /** Returns new pages with the changes in key order. Those with equal keys keep their order. */
    List<byte[]> sortPages() {
        long[] positions = new long[changeCount];
        finishPages();
        for (int page = 0, index = 0; page < pages.size(); page++) {
            for (var reader = new ChangeReader(pages.get(page)); reader.next(); ) {
                positions[index++] = ((long) page << Integer.SIZE) | reader.changeOffset();
            }
        }
        sortRange(new long[changeCount], positions, 0, changeCount, 0);
        var sorted = new ChangePages();
        for (int index = 0; index < changeCount; index++) {
            BackgroundScheduler.yieldIfDue(index);
            sorted.add(readChange(positions[index]));
        }
        return sorted.finishPages();
    }

    /** Sorts a range of {@code positions} whose keys are equal in their first {@code depth} bytes. */
    private void sortRange(long[] sortKeys, long[] positions, int from, int to, int depth) {
        for (int index = from; index < to; index++) {
            BackgroundScheduler.yieldIfDue(index);
            sortKeys[index] = computeSortKey(readChange(positions[index]), depth);
        }
        LongArrays.radixSort(sortKeys, positions, from, to);
        for (int start = from, end = from + 1; end <= to; end++) {
            if (end == to || sortKeys[end] != sortKeys[start]) {
                if (end - start > 1 && (byte) sortKeys[start] > KEY_BYTES_PER_PASS) {
                    sortRange(sortKeys, positions, start, end, depth + KEY_BYTES_PER_PASS);
                }
                start = end;
            }
        }
    }

    private static long computeSortKey(ChangeReader change, int depth) {
        int remainingBytes = change.keyLength() - depth;
        long sortKey = 0;
        for (int i = 0; i < KEY_BYTES_PER_PASS; i++) {
            sortKey |= i < remainingBytes ? Byte.toUnsignedLong(change.payload()[change.keyOffset() + depth + i]) : 0;
            sortKey <<= Byte.SIZE;
        }
        return (sortKey | Math.min(remainingBytes, KEY_BYTES_PER_PASS + 1)) ^ Long.MIN_VALUE;
    }

    private ChangeReader readChange(long position) {
        byte[] page = pages.get((int) (position >>> Integer.SIZE));
        var reader = new ChangeReader(page, (int) position, page.length);
        reader.next();
        return reader;
    }

    private void finishChange() {
        changeCount++;
        if (openPage.size() >= PAGE_BYTES) {
            closePage();
        }
    }

    private void closePage() {
        closedBytes += openPage.size();
        pages.add(openPage.toByteArray());
        openPage.reset();
    }
}
