package io.lockstep.protocol.view;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.storage.ByteKey;

/** A {@link ReadShape} with its form in messages. */
public record EncodedShape(ReadShape shape, ByteKey bytes) {
    /** An event loop neither decodes nor compiles a larger shape. */
    public static final int MAX_SMALL_BYTES = 32 << 10;

    private static final Codec<ReadShape> CODEC = Codec.of(ReadShape.class);

    /** Takes time in proportion to the statement's size, so call it where the statement is planned. */
    public static EncodedShape of(ReadShape shape) {
        return new EncodedShape(shape, new ByteKey(CODEC.encode(shape)));
    }

    public static ReadShape decodeShape(byte[] bytes) {
        return CODEC.decode(bytes);
    }

    public boolean isSmall() {
        return bytes.bytes().length <= MAX_SMALL_BYTES;
    }
}
