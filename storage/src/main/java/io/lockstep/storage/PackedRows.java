package io.lockstep.storage;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Many rows in one byte array: each is a varint length followed by its {@link RowCodec} bytes. */
public final class PackedRows {
    /** Decodes the {@link RowCodec} bytes of one row. */
    @FunctionalInterface
    public interface RowDecoder<T> {
        T decodeRow(byte[] bytes, int offset, int length);
    }

    /** The result of {@link #decodeLazily}. */
    public static final class LazyList<T> extends AbstractList<T> {
        private final byte[] packed;
        private final int[] offsetsAndLengths;
        private final RowDecoder<T> decoder;

        private LazyList(byte[] packed, int[] offsetsAndLengths, RowDecoder<T> decoder) {
            this.packed = packed;
            this.offsetsAndLengths = offsetsAndLengths;
            this.decoder = decoder;
        }

        public int getEncodedLength(int index) {
            return offsetsAndLengths[2 * index + 1];
        }

        /** See {@link PackedRows#chargeDecimalParsing}. */
        public void chargeDecimalParsing(int index) {
            PackedRows.chargeDecimalParsing(packed, offsetsAndLengths[2 * index], getEncodedLength(index));
        }

        /** Returns the same rows, as {@code otherDecoder} decodes them. */
        public <U> List<U> withDecoder(RowDecoder<U> otherDecoder) {
            return new LazyList<>(packed, offsetsAndLengths, otherDecoder);
        }

        public int getPackedLength() {
            return packed.length;
        }

        @Override
        public T get(int index) {
            return decoder.decodeRow(packed, offsetsAndLengths[2 * index], getEncodedLength(index));
        }

        @Override
        public int size() {
            return offsetsAndLengths.length / 2;
        }
    }

    private PackedRows() {}

    /** Charges the work meter for the decimals of one row, whose decoding takes more than linear time. */
    public static void chargeDecimalParsing(byte[] bytes, int offset, int length) {
        if (length <= Decimals.MAX_SHORT_LENGTH) {
            return;
        }
        for (int field = offset, end; field < offset + length; field = end) {
            end = RowCodec.skipField(bytes, field);
            if (end - field > Decimals.MAX_SHORT_LENGTH) {
                int start = RowCodec.payloadOffset(bytes, field);
                switch (RowCodec.typeAt(bytes, field)) {
                    case DECIMAL -> WorkMeter.chargeWork(Decimals.estimateWorkUnits(end - start));
                    case ARRAY -> chargeDecimalParsing(bytes, start, end - start);
                    default -> {}
                }
            }
        }
    }

    /** Returns a list that decodes a row whenever it is read, which spreads the work over the reader's time slices. */
    public static <T> List<T> decodeLazily(byte[] packed, RowDecoder<T> decoder) {
        IntArrayList offsetsAndLengths = new IntArrayList();
        for (ByteReader input = new ByteReader(packed); input.hasRemaining(); ) {
            int length = input.readVarInt();
            offsetsAndLengths.add(input.skip(length));
            offsetsAndLengths.add(length);
        }
        return new LazyList<>(packed, offsetsAndLengths.toIntArray(), decoder);
    }

    /** Returns the end of the last whole row in {@code [start, end)}, which starts with a row and may end within one. */
    public static int findEndOfCompleteRows(byte[] packed, int start, int end) {
        int rowsEnd = start;
        long length = 0;
        for (int offset = start, shift = 0; offset < end; ) {
            byte part = packed[offset++];
            length |= (part & 0x7FL) << shift;
            shift += 7;
            if (part >= 0) {
                if (Long.compareUnsigned(length, end - offset) > 0) {
                    break;
                }
                offset += (int) length;
                rowsEnd = offset;
                length = 0;
                shift = 0;
            }
        }
        return rowsEnd;
    }

    /** Like {@link #decodeLazily}, for copies of the rows' bytes. */
    public static List<byte[]> splitLazily(byte[] packed) {
        return decodeLazily(packed, (bytes, offset, length) -> Arrays.copyOfRange(bytes, offset, offset + length));
    }

    public static void append(ByteWriter output, @Nullable Object[] row) {
        int lengthOffset = startRow(output);
        RowCodec.write(output, row);
        finishRow(output, lengthOffset);
    }

    /** Starts a row whose fields the caller appends, and returns the argument for {@link #finishRow}. */
    public static int startRow(ByteWriter output) {
        output.writeByte(0);
        return output.size() - 1;
    }

    public static void finishRow(ByteWriter output, int lengthOffset) {
        int length = output.size() - lengthOffset - 1;
        if (length <= Byte.MAX_VALUE) {
            output.array()[lengthOffset] = (byte) length;
            return;
        }
        int rowOffset = lengthOffset + ByteWriter.countVarLongBytes(length);
        byte[] array = output.reserve(rowOffset + length - output.size());
        System.arraycopy(array, lengthOffset + 1, array, rowOffset, length);
        output.setSize(lengthOffset);
        output.writeVarInt(length);
        output.setSize(rowOffset + length);
    }

    public static List<@Nullable Object[]> decode(byte[] packed) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        ByteReader input = new ByteReader(packed);
        while (input.hasRemaining()) {
            int length = input.readVarInt();
            rows.add(RowCodec.decode(packed, input.skip(length), length));
        }
        return rows;
    }
}
