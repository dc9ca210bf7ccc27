package io.lockstep.projector.operator;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.RowCodec;
import java.nio.ByteBuffer;

/** Multiset elements that sort by a key and carry a row: the key, the row, and the length of the key. */
public final class SortedElements {
    private SortedElements() {}

    public static byte[] encode(byte[] sortKey, Object[] row) {
        ByteWriter output = new ByteWriter(sortKey.length + (int) Values.estimateRowBytes(row));
        output.writeBytes(sortKey);
        RowCodec.write(output, row);
        output.writeInt(sortKey.length);
        return output.toByteArray();
    }

    public static Object[] decodeRow(byte[] element) {
        int rowEnd = element.length - Integer.BYTES;
        int keyLength = ByteBuffer.wrap(element).getInt(rowEnd);
        return RowCodec.decode(element, keyLength, rowEnd - keyLength);
    }
}
