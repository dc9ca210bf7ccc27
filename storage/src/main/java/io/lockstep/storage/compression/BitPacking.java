package io.lockstep.storage.compression;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Stores unsigned integers as a byte with their common width in bits, and then those bits, least significant first. */
final class BitPacking {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A wider value may span more than eight bytes, so it takes exactly eight. */
    private static final int MAX_PACKED_WIDTH = Long.SIZE - Byte.SIZE;

    private BitPacking() {}

    static int computeWidth(long unsignedMaximum) {
        int width = Long.SIZE - Long.numberOfLeadingZeros(unsignedMaximum);
        return width > MAX_PACKED_WIDTH ? Long.SIZE : width;
    }

    static void writeValues(long[] values, int count, int width, ByteWriter output) {
        output.writeByte(width);
        int byteCount = Math.ceilDiv(count * width, Byte.SIZE);
        byte[] bytes = output.reserve(byteCount + Long.BYTES);
        int position = output.size();
        long word = 0;
        for (int i = 0, bitCount = 0; i < count; i++) {
            word |= values[i] << bitCount;
            bitCount += width;
            LONGS.set(bytes, position, word);
            position += bitCount >> 3;
            word = width == Long.SIZE ? 0 : word >>> (bitCount & ~7);
            bitCount &= 7;
        }
        output.setSize(output.size() + byteCount);
    }

    static long[] readValues(ByteReader input, int count) {
        int width = input.readByte();
        long[] values = new long[count];
        int byteCount = Math.ceilDiv(count * width, Byte.SIZE);
        int start = input.skip(byteCount);
        byte[] bytes = input.array();
        if (start + byteCount + Long.BYTES > bytes.length) {
            bytes = Arrays.copyOfRange(bytes, start, start + byteCount + Long.BYTES);
            start = 0;
        }
        long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
        for (int i = 0, bit = 0; i < count; i++, bit += width) {
            values[i] = ((long) LONGS.get(bytes, start + (bit >> 3)) >>> (bit & 7)) & mask;
        }
        return values;
    }
}
