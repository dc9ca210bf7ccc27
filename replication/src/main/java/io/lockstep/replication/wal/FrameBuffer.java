package io.lockstep.replication.wal;

import io.lockstep.runtime.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The bytes of a frame. Large payloads are not copied into it: it refers to them. */
final class FrameBuffer {
    /** {@code bytes} precede the byte at {@code offset} in {@link #output}. */
    private record Reference(int offset, byte[] bytes) {}

    private final ByteWriter output = new ByteWriter();
    private final List<Reference> references = new ArrayList<>();
    private int referencedBytes;

    /** Returns the writer that appends to the frame. Its offsets skip the referenced payloads. */
    ByteWriter output() {
        return output;
    }

    int size() {
        return output.size() + referencedBytes;
    }

    void appendReference(byte[] payload) {
        references.add(new Reference(output.size(), payload));
        referencedBytes = Math.addExact(referencedBytes, payload.length);
    }

    /** Returns the frame from {@code fromOffset} on, which must precede all referenced payloads. */
    List<ByteBuffer> listParts(int fromOffset) {
        List<ByteBuffer> parts = new ArrayList<>(2 * references.size() + 1);
        int offset = fromOffset;
        for (Reference reference : references) {
            parts.add(ByteBuffer.wrap(output.array(), offset, reference.offset() - offset));
            parts.add(ByteBuffer.wrap(reference.bytes()));
            offset = reference.offset();
        }
        parts.add(ByteBuffer.wrap(output.array(), offset, output.size() - offset));
        return parts;
    }

    void clear(int maxCapacity) {
        output.resetAndTrim(maxCapacity);
        references.clear();
        referencedBytes = 0;
    }
}
