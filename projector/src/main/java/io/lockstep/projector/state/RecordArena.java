package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the records of one stage by appending them to a page. A record's address is its page id and its offset, and
 * is never 0. Pages grow with the stage, so that hundreds of small stages take little memory.
 */
final class RecordArena {
    static final int ADDRESS_BITS = 35;

    private static final int OFFSET_BITS = 13;
    private static final int MIN_PAGE_BYTES = 1 << 10;

    /** A larger record has a page of its own. */
    private static final int MAX_SHARED_RECORD_BYTES = PagePool.PAGE_BYTES / 8;

    private final StageState owner;
    private final StateCache cache;
    private final IntArrayList freePageIds = new IntArrayList();
    private RecordPage[] pages = new RecordPage[4];

    /** The bytes of {@link #pages}, which saves a lookup one cache miss. */
    private byte[][] pageBytes = new byte[pages.length][];

    private int lastPageId;
    private @Nullable RecordPage openPage;
    private long totalBytes;

    RecordArena(StageState owner, StateCache cache) {
        this.owner = owner;
        this.cache = cache;
    }

    static long toAddress(RecordPage page, int offset) {
        return ((long) page.id << OFFSET_BITS) | (offset / RecordHeader.ALIGNMENT);
    }

    static int getOffset(long address) {
        return ((int) address & ((1 << OFFSET_BITS) - 1)) * RecordHeader.ALIGNMENT;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    byte[] getBytes(long address) {
        return pageBytes[(int) (address >>> OFFSET_BITS)];
    }

    /** Returns the address of {@code size} uninitialized bytes. */
    long allocate(int size) {
        RecordPage page = size > MAX_SHARED_RECORD_BYTES ? addPage(size) : openPage;
        if (page == null || page.endOffset + size > page.bytes.length) {
            page = addPage(Math.clamp(
                    Long.highestOneBit(Math.max(totalBytes / 2, 4L * size)), MIN_PAGE_BYTES, PagePool.PAGE_BYTES));
            RecordPage closedPage = openPage;
            openPage = page;
            if (closedPage != null) {
                reportIfSparse(closedPage);
            }
        }
        long address = toAddress(page, page.endOffset);
        page.endOffset += size;
        page.liveBytes += size;
        return address;
    }

    void free(long address) {
        RecordPage page = pages[(int) (address >>> OFFSET_BITS)];
        RecordHeader.setTableIndex(page.bytes, getOffset(address), RecordHeader.NO_TABLE);
        page.liveBytes -= RecordHeader.getSize(page.bytes, getOffset(address));
        if (page.liveBytes == 0 && !page.equals(openPage)) {
            removePage(page);
        } else {
            reportIfSparse(page);
        }
    }

    /** Stops allocating from {@code page}. */
    void closePage(RecordPage page) {
        if (page.equals(openPage)) {
            openPage = null;
        }
    }

    void removePage(RecordPage page) {
        closePage(page);
        pages[page.id] = null;
        pageBytes[page.id] = null;
        freePageIds.push(page.id);
        totalBytes -= page.bytes.length;
        cache.removePage(page);
    }

    void removeAllPages() {
        Arrays.stream(pages).filter(Objects::nonNull).toList().forEach(this::removePage);
    }

    private void reportIfSparse(RecordPage page) {
        if (page.liveBytes < page.endOffset / 2 && !page.equals(openPage)) {
            cache.addSparsePage(page);
        }
    }

    private RecordPage addPage(int size) {
        int id = freePageIds.isEmpty() ? ++lastPageId : freePageIds.popInt();
        checkState(id < 1 << (ADDRESS_BITS - OFFSET_BITS), "a stage cannot address page %s", id);
        if (id == pages.length) {
            pages = Arrays.copyOf(pages, 2 * id);
            pageBytes = Arrays.copyOf(pageBytes, 2 * id);
        }
        var page = new RecordPage(owner, id, cache.pagePool().allocate(size));
        pages[id] = page;
        pageBytes[id] = page.bytes;
        totalBytes += size;
        cache.addPage(page);
        return page;
    }
}
