package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Parses a copy of a block. Every block starts with the last cut that changed it, so a reader at that cut or a later
 * one needs none of its undo records. An int follows, whose meaning depends on the kind of block.
 */
abstract sealed class BlockCursor permits ChunkCursor, BucketCursor {
    static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final byte[] EMPTY = {};

    byte[] bytes = EMPTY;
    int blockStart;
    int position;

    static void writeHeader(ByteWriter block, long lastCut, int value) {
        block.writeLong(lastCut);
        block.writeInt(value);
    }

    static void setHeaderValue(ByteWriter block, int value) {
        block.setInt(Long.BYTES, value);
    }

    static long getLastCut(byte[] bytes, int blockStart) {
        return (long) LONGS.get(bytes, blockStart);
    }

    final long getLastCut() {
        return getLastCut(bytes, blockStart);
    }

    final int getHeaderValue() {
        return (int) INTS.get(bytes, blockStart + Long.BYTES);
    }

    final void setBlock(byte[] blockBytes, int start) {
        bytes = blockBytes;
        blockStart = start;
    }

    final void releaseBlock() {
        setBlock(EMPTY, 0);
    }

    final int readVarInt() {
        return (int) readVarLong();
    }

    /** The uncommon case does not receive this cursor, which would keep a local one out of registers. */
    final long readVarLong() {
        int offset = position;
        long value = bytes[offset];
        position = offset + 1;
        if (value < 0) {
            value = decodeVarLong(bytes, offset);
            position = offset + (Long.SIZE + 6 - Long.numberOfLeadingZeros(value)) / 7;
        }
        return value;
    }

    private static long decodeVarLong(byte[] bytes, int start) {
        long value = 0;
        for (int offset = start, shift = 0; ; offset++, shift += 7) {
            value |= (bytes[offset] & 0x7FL) << shift;
            if (bytes[offset] >= 0) {
                return value;
            }
        }
    }
}
