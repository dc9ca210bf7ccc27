package io.lockstep.storage;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Many rows in one byte array: each is a varint length followed by its {@link RowCodec} bytes. */
public final class PackedRows {
    /** Decodes the {@link RowCodec} bytes of one row. */
    @FunctionalInterface
    public interface RowDecoder<T> {
        T decodeRow(byte[] bytes, int offset, int length);
    }

    private PackedRows() {}

    /** Returns a list that decodes a row whenever it is read, which spreads the work over the reader's time slices. */
    public static <T> List<T> decodeLazily(byte[] packed, RowDecoder<T> decoder) {
        IntStream.Builder builder = IntStream.builder();
        for (ByteReader input = new ByteReader(packed); input.hasRemaining(); ) {
            int length = input.readVarInt();
            builder.add(input.skip(length)).add(length);
        }
        int[] offsetsAndLengths = builder.build().toArray();
        return new AbstractList<>() {
            @Override
            public T get(int index) {
                return decoder.decodeRow(packed, offsetsAndLengths[2 * index], offsetsAndLengths[2 * index + 1]);
            }

            @Override
            public int size() {
                return offsetsAndLengths.length / 2;
            }
        };
    }

    public static void append(ByteWriter output, @Nullable Object[] row) {
        int lengthOffset = output.size();
        output.writeByte(0);
        RowCodec.write(output, row);
        int length = output.size() - lengthOffset - 1;
        if (length <= Byte.MAX_VALUE) {
            output.array()[lengthOffset] = (byte) length;
            return;
        }
        byte[] encoded = Arrays.copyOfRange(output.array(), lengthOffset + 1, output.size());
        output.setSize(lengthOffset);
        output.writeLengthPrefixed(encoded);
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
