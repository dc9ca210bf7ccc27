package io.lockstep.runtime.codec;

import io.lockstep.runtime.memory.LargeArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The format of {@code byte[]}: a zero and the bytes, or the number of an attachment, from 1. Attachments are numbered
 * because a reader may skip a field that has one.
 */
final class ByteArrayFormat implements Format {
    private static final int INLINE = 0;

    /** Writes the final prefix at once where it is known, so that payloads need not move for their own prefixes. */
    @Override
    public void write(ValueWriter output, @Nullable Object value) {
        if (value instanceof byte[] array && array.length < LargeArrays.MIN_BYTES) {
            output.bytes().writeVarInt(array.length + 2);
            writeInline(output.bytes(), array);
        } else {
            Format.super.write(output, value);
        }
    }

    @Override
    public void writeContent(ValueWriter output, Object value) {
        byte[] array = (byte[]) value;
        List<byte[]> attachments = output.bytes().attachments();
        if (attachments == null || array.length < LargeArrays.MIN_BYTES) {
            writeInline(output.bytes(), array);
        } else {
            attachments.add(array);
            output.bytes().writeVarInt(attachments.size());
        }
    }

    private static void writeInline(ByteWriter output, byte[] array) {
        output.writeByte(INLINE);
        output.writeBytes(array);
    }

    @Override
    public Object readContent(ByteReader input, int end) {
        int number = input.readVarInt();
        if (number == INLINE) {
            return input.readBytes(end - input.position());
        }
        if (number < 0 || number > input.attachments().size()) {
            throw new CodecException("attachment " + number + " is missing");
        }
        return input.attachments().get(number - 1);
    }
}
