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

    final long getLastCut() {
        return (long) LONGS.get(bytes, blockStart);
    }

    final int getHeaderValue() {
        return (int) INTS.get(bytes, blockStart + Long.BYTES);
    }

    @SuppressWarnings("ReferenceEquality")
    final void setBlock(byte[] blockBytes, int start) {
        // Storing a reference costs a collector barrier.
        if (bytes != blockBytes) {
            bytes = blockBytes;
        }
        blockStart = start;
    }

    final int readVarInt() {
        int value = bytes[position];
        if (value < 0) {
            return (int) readVarLong();
        }
        position++;
        return value;
    }

    final long readVarLong() {
        int offset = position;
        long next = bytes[offset++];
        long value = next & 0x7F;
        for (int shift = 7; next < 0; shift += 7) {
            next = bytes[offset++];
            value |= (next & 0x7F) << shift;
        }
        position = offset;
        return value;
    }
}
