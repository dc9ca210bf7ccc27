package io.lockstep.projector.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Accesses numbers in byte arrays, in native byte order: for memory only, never for the store. */
public final class ByteArrays {
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private ByteArrays() {}

    static int getChar(byte[] array, int offset) {
        return (char) CHARS.get(array, offset);
    }

    static void setChar(byte[] array, int offset, int value) {
        CHARS.set(array, offset, (char) value);
    }

    static int getInt(byte[] array, int offset) {
        return (int) INTS.get(array, offset);
    }

    static void setInt(byte[] array, int offset, int value) {
        INTS.set(array, offset, value);
    }

    public static long getLong(byte[] array, int offset) {
        return (long) LONGS.get(array, offset);
    }

    public static void setLong(byte[] array, int offset, long value) {
        LONGS.set(array, offset, value);
    }
}
