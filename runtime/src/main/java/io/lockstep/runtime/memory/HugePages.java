package io.lockstep.runtime.memory;

import io.lockstep.runtime.os.CLibrary;

/** Requests transparent huge pages with madvise(2). Memory keeps ordinary pages where the system offers none. */
final class HugePages {
    static final long PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MADV_COLLAPSE = 25;

    private HugePages() {}

    /** Makes the first access to each whole page of an aligned range allocate a huge page. */
    static void adviseRange(long address, long sizeBytes) {
        if (sizeBytes >= PAGE_BYTES) {
            tryAdvise(address, sizeBytes & -PAGE_BYTES, MADV_HUGEPAGE);
        }
    }

    /** Allocates the pages of an aligned range now, without changing its contents. */
    static void populateRange(long startAddress, long endAddress) {
        for (long address = startAddress; address < endAddress; address += PAGE_BYTES) {
            // Collapsing needs Linux 6.1 and a free huge page.
            if (!tryAdvise(address, PAGE_BYTES, MADV_COLLAPSE)) {
                tryAdvise(address, PAGE_BYTES, MADV_POPULATE_WRITE);
            }
        }
    }

    private static boolean tryAdvise(long address, long sizeBytes, int advice) {
        return CLibrary.IS_LINUX && (int) CLibrary.callFunction("madvise", address, sizeBytes, advice) == 0;
    }
}
