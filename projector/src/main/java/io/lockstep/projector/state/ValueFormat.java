package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;

/** Converts the non-empty values of a {@link StateTable} whose form in memory differs from the stored one. */
public interface ValueFormat {
    /** {@code output} is empty. */
    void decode(ByteReader stored, ByteWriter output);

    void encode(byte[] page, int valueOffset, int valueLength, ByteWriter output);
}
