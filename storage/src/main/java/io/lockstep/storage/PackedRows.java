package io.lockstep.storage;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Many rows in one byte array: each is a varint length followed by its {@link RowCodec} bytes. */
public final class PackedRows {
    private PackedRows() {}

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
