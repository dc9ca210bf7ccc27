package io.lockstep.runtime.memory;

import io.lockstep.runtime.os.CLibrary;

/** Requests transparent huge pages with madvise(2). Memory keeps ordinary pages where the system offers none. */
final class HugePages {
    static final long PAGE_BYTES = 2 << 20;
    private static final int PROT_NONE = 0;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 0x1;
    private static final int MAP_PRIVATE = 0x2;
    private static final int MAP_FIXED = 0x10;
    private static final int MAP_ANONYMOUS = 0x20;
    private static final long MAP_FAILED = -1;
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

    /** Allocates the pages of the shared memory file {@code descriptor} now, without changing its contents. */
    static void populateFile(int descriptor, long sizeBytes) {
        long reserved = CLibrary.callFunction("mmap", 0, 2 * PAGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (reserved == MAP_FAILED) {
            return;
        }
        long address = (reserved + PAGE_BYTES - 1) & -PAGE_BYTES;
        for (long offset = 0; offset + PAGE_BYTES <= sizeBytes; offset += PAGE_BYTES) {
            if (CLibrary.callFunction(
                            "mmap", address, PAGE_BYTES, PROT_READ_WRITE, MAP_SHARED | MAP_FIXED, descriptor, offset)
                    == MAP_FAILED) {
                break;
            }
            // Collapsing needs Linux 6.1, a free huge page, and one present page in the range.
            if (!(tryAdvise(address, 1, MADV_POPULATE_WRITE) && tryAdvise(address, PAGE_BYTES, MADV_COLLAPSE))) {
                tryAdvise(address, PAGE_BYTES, MADV_POPULATE_WRITE);
            }
        }
        CLibrary.callFunction("munmap", reserved, 2 * PAGE_BYTES);
    }

    private static boolean tryAdvise(long address, long sizeBytes, int advice) {
        return CLibrary.IS_LINUX && (int) CLibrary.callFunction("madvise", address, sizeBytes, advice) == 0;
    }
}
