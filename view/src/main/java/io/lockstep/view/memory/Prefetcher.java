package io.lockstep.view.memory;

import io.lockstep.runtime.memory.NativeMemory;

/**
 * Collects addresses and then loads them. Java has no prefetch instruction, and loads overlap only within the processor's window
 * of a few hundred instructions, so the loop that issues them does nothing else.
 */
public final class Prefetcher {

    public static final int CACHE_LINE_BYTES = 64;
    private static final int CAPACITY = 128;

    private final long[] addresses = new long[CAPACITY];
    private int count;

    @SuppressWarnings("UnusedVariable") // See Arena.prefetch.
    private int sink;

    public void addAddress(long address) {
        if (count == CAPACITY) {
            loadAll();
        }
        addresses[count++] = address;
    }

    /** Adds {@code lineCount} cache lines of a block from {@code offset} on, as far as they exist. */
    public void addLines(long handle, int offset, int lineCount) {
        long address = Arena.getAddress(handle);
        int lastOffset = Arena.getLength(handle) - 1;
        for (int line = 0; line < lineCount; line++) {
            addAddress(address + Math.max(0, Math.min(offset + line * CACHE_LINE_BYTES, lastOffset)));
        }
    }

    public void loadAll() {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += NativeMemory.getByte(addresses[i]);
        }
        sink += sum;
        count = 0;
    }
}
