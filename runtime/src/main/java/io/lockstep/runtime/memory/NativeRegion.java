package io.lockstep.runtime.memory;

import io.lockstep.runtime.system.CLibrary;
import java.lang.ref.Cleaner;

/**
 * Uninitialised memory from the C library, in transparent huge pages where Linux offers them. The JDK's allocators
 * touch their memory before it can be advised, and ZGC's heap is shared memory, which usually gets no huge pages. A
 * region is freed when it is closed or becomes unreachable.
 */
public final class NativeRegion implements AutoCloseable {
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final long MIN_ALIGNMENT = 64;
    private static final int MADV_HUGEPAGE = 14;
    private static final Cleaner CLEANER = Cleaner.create();

    private final long address;
    private final long sizeBytes;
    private final Cleaner.Cleanable release;

    public NativeRegion(long sizeBytes) {
        long alignment = sizeBytes >= HUGE_PAGE_BYTES ? HUGE_PAGE_BYTES : MIN_ALIGNMENT;
        long start = CLibrary.callFunction("aligned_alloc", alignment, Math.ceilDiv(sizeBytes, alignment) * alignment);
        if (start == 0) {
            throw new OutOfMemoryError("cannot allocate " + sizeBytes + " bytes of native memory");
        }
        if (CLibrary.IS_LINUX && sizeBytes >= HUGE_PAGE_BYTES) {
            // If the kernel rejects the advice, the region keeps ordinary pages.
            CLibrary.callFunction("madvise", start, sizeBytes & -HUGE_PAGE_BYTES, MADV_HUGEPAGE);
        }
        this.address = start;
        this.sizeBytes = sizeBytes;
        release = CLEANER.register(this, () -> CLibrary.callFunction("free", start));
    }

    public long getAddress() {
        return address;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public void close() {
        release.clean();
    }
}
