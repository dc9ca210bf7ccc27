package io.lockstep.runtime.codec;

import org.jspecify.annotations.Nullable;

/**
 * Encodes the values of one reference type, as the length of the content plus one (zero for null) and then the content.
 * So a reader can skip a value without knowing its type.
 *
 * <p>Implementations that contain other formats are records, whose fields the JIT treats as constants.
 */
interface Format {
    void writeContent(ValueWriter output, Object value);

    /** Reads content that ends at the offset {@code end}. What it leaves unread, a later release has added. */
    Object readContent(ByteReader input, int end);

    default void write(ValueWriter output, @Nullable Object value) {
        if (value == null) {
            output.writeNull();
        } else {
            long mark = output.beginContent();
            writeContent(output, value);
            output.endContent(mark);
        }
    }

    default @Nullable Object read(ByteReader input) {
        int prefix = input.readVarInt();
        if (prefix == 0) {
            return null;
        }
        int end = input.getOffsetAfter(prefix - 1);
        Object value = readContent(input, end);
        input.skip(end - input.position());
        return value;
    }

    static void skipValue(ByteReader input) {
        int prefix = input.readVarInt();
        input.skip(prefix == 0 ? 0 : prefix - 1);
    }
}
