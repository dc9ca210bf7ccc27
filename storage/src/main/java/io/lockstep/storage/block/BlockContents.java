package io.lockstep.storage.block;

import io.lockstep.runtime.codec.ByteWriter;

/** Supplies blocks to a write, directly into its buffer. */
@FunctionalInterface
public interface BlockContents {

    void appendBlock(long id, ByteWriter output);

    /** Returns false for a block that is likely to be replaced soon, and so is not worth compressing. */
    default boolean isCold(long id) {
        return true;
    }
}
