package io.lockstep.projector.state;

import java.util.ArrayDeque;

/** Recycles the arrays of full-sized pages, so that eviction and checkpoints allocate nothing in a steady state. */
final class PagePool {
    static final int PAGE_BYTES = 64 << 10;

    private final ArrayDeque<byte[]> freePages = new ArrayDeque<>();
    private final long maxPageCount;

    PagePool(long maxFreeBytes) {
        maxPageCount = maxFreeBytes / PAGE_BYTES;
    }

    /** Returns an array of {@code size} bytes with any content. */
    byte[] allocate(int size) {
        return size == PAGE_BYTES && !freePages.isEmpty() ? freePages.pop() : new byte[size];
    }

    void release(byte[] page) {
        if (page.length == PAGE_BYTES && freePages.size() < maxPageCount) {
            freePages.push(page);
        }
    }
}
