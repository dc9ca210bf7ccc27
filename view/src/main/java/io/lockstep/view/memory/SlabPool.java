package io.lockstep.view.memory;

import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.runtime.memory.NativeRegion;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * Supplies the slabs of an {@link Arena}. The first access to a huge page can take 10 ms in a virtual machine, so a
 * growing arena has spare slabs that another thread has already accessed. Thread-safe.
 */
final class SlabPool {
    /** One for each {@link Arena.Pool}. */
    static final int MAX_SPARE_COUNT = 2;

    /** Smaller slabs have no huge pages, and their page faults are short. */
    static final int MIN_SPARE_BYTES = 2 << 20;

    private static final int PAGE_BYTES = 4096;

    private final Queue<NativeRegion> spares = new ArrayBlockingQueue<>(MAX_SPARE_COUNT);
    private final int slabBytes;

    SlabPool(int slabBytes) {
        this.slabBytes = slabBytes;
    }

    int getSlabBytes() {
        return slabBytes;
    }

    int getSpareCount() {
        return spares.size();
    }

    NativeRegion takeSlab(long sizeBytes) {
        NativeRegion spare = sizeBytes == slabBytes ? spares.poll() : null;
        return spare != null ? spare : new NativeRegion(sizeBytes);
    }

    /** Blocks while the kernel provides the pages. */
    void addSpare() {
        var slab = new NativeRegion(slabBytes);
        for (int offset = 0; offset < slabBytes; offset += PAGE_BYTES) {
            NativeMemory.setInt(slab.getAddress() + offset, 0);
        }
        if (!spares.offer(slab)) {
            slab.close();
        }
    }
}
