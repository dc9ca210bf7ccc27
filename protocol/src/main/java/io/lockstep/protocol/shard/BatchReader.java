package io.lockstep.protocol.shard;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the message of a {@link BatchWriter}. */
abstract class BatchReader<T> {
    final ByteReader input;
    private final @Nullable List<byte[]> attachments;
    private final @Nullable List<T> objects;
    private int attachmentIndex;
    private int objectIndex;

    BatchReader(byte[] entries, @Nullable List<byte[]> attachments, @Nullable List<T> objects) {
        this.input = new ByteReader(entries);
        this.attachments = attachments;
        this.objects = objects;
    }

    public final boolean hasNext() {
        return input.hasRemaining();
    }

    /** Reads an array whose {@code length} the caller has read. */
    final byte[] readArray(int length) {
        return length < BatchWriter.MIN_ATTACHMENT_BYTES
                ? input.readBytes(length)
                : requireNonNull(attachments).get(attachmentIndex++);
    }

    final T readObject() {
        return requireNonNull(objects).get(objectIndex++);
    }
}
