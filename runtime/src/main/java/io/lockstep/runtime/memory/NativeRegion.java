package io.lockstep.runtime.memory;

import io.lockstep.runtime.os.CLibrary;
import java.lang.ref.Cleaner;

/**
 * Uninitialised memory from the C library, in transparent huge pages where Linux offers them. The JDK's allocators
 * touch their memory before it can be advised, and ZGC's heap is shared memory, which usually gets no huge pages. A
 * region is freed when it is closed or becomes unreachable.
 */
public final class NativeRegion implements AutoCloseable {

    private static final long MIN_ALIGNMENT = 64;
    private static final Cleaner CLEANER = Cleaner.create();

    private final long address;
    private final long sizeBytes;
    private final Cleaner.Cleanable release;

    public NativeRegion(long sizeBytes) {
        long alignment = sizeBytes >= HugePages.PAGE_BYTES ? HugePages.PAGE_BYTES : MIN_ALIGNMENT;
        long start = CLibrary.callFunction("aligned_alloc", alignment, Math.ceilDiv(sizeBytes, alignment) * alignment);
        if (start == 0) {
            throw new OutOfMemoryError("cannot allocate " + sizeBytes + " bytes of native memory");
        }
        HugePages.adviseRange(start, sizeBytes);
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
