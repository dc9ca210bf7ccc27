package io.lockstep.projector.operator;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;

/** Multiset elements that sort by a key and carry a row: the key, the row, and the length of the key. */
public final class SortedElements {
    private SortedElements() {}

    /** Completes an element of which {@code output} holds the key. */
    public static void appendRow(ByteWriter output, byte[] row, int offset, int length) {
        int keyLength = output.size();
        output.writeBytes(row, offset, length);
        output.writeInt(keyLength);
    }

    /** Writes to the empty {@code output} the element whose key and row are one field. */
    public static void encodeField(ByteWriter output, byte[] row, int fieldOffset) {
        KeyCodec.writeField(output, row, fieldOffset);
        appendRow(output, row, fieldOffset, RowCodec.skipField(row, fieldOffset) - fieldOffset);
    }

    /** Returns the offset of the row in {@code element}, which is also the length of its key. */
    public static int getRowOffset(ByteWriter element) {
        return new ByteReader(element.array(), element.size() - Integer.BYTES, Integer.BYTES).readInt();
    }

    public static int getRowLength(ByteWriter element) {
        return element.size() - Integer.BYTES - getRowOffset(element);
    }
}
