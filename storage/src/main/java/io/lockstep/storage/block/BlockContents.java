package io.lockstep.storage.block;

import io.lockstep.runtime.codec.ByteWriter;

/** Supplies blocks to a write, directly into its buffer. */
@FunctionalInterface
public interface BlockContents {

    void appendBlock(long id, ByteWriter output);

    /** Returns the length of the block if {@link #appendBlock} supplies its compressed form, and otherwise 0. */
    default int getUncompressedLength(long id) {
        return 0;
    }
}
