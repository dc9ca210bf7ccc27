package io.lockstep.runtime.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/** Accesses memory by address, in native byte order. Nothing checks that an address lies in an open {@link NativeRegion}. */
public final class NativeMemory {
    /** The compiler removes the checks of a constant segment that spans the address space. */
    @SuppressWarnings("restricted")
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final VarHandle LONGS = JAVA_LONG.varHandle();

    private NativeMemory() {}

    public static byte getByte(long address) {
        return MEMORY.get(JAVA_BYTE, address);
    }

    public static int getInt(long address) {
        return MEMORY.get(JAVA_INT_UNALIGNED, address);
    }

    public static void setInt(long address, int value) {
        MEMORY.set(JAVA_INT_UNALIGNED, address, value);
    }

    public static long getLong(long address) {
        return MEMORY.get(JAVA_LONG_UNALIGNED, address);
    }

    public static void setLong(long address, long value) {
        MEMORY.set(JAVA_LONG_UNALIGNED, address, value);
    }

    public static long getLongAcquire(long address) {
        return (long) LONGS.getAcquire(MEMORY, address);
    }

    public static void setLongRelease(long address, long value) {
        LONGS.setRelease(MEMORY, address, value);
    }

    public static boolean compareAndSetLong(long address, long expected, long value) {
        return LONGS.compareAndSet(MEMORY, address, expected, value);
    }

    public static void clear(long address, long length) {
        MEMORY.asSlice(address, length).fill((byte) 0);
    }

    public static void copy(long sourceAddress, long targetAddress, long length) {
        MemorySegment.copy(MEMORY, sourceAddress, MEMORY, targetAddress, length);
    }

    public static void copyToArray(long address, byte[] target, int offset, int length) {
        MemorySegment.copy(MEMORY, JAVA_BYTE, address, target, offset, length);
    }

    public static void copyFromArray(byte[] source, int offset, long address, int length) {
        MemorySegment.copy(source, offset, MEMORY, JAVA_BYTE, address, length);
    }
}
