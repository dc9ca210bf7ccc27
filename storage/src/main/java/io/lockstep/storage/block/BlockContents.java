package io.lockstep.storage.block;

import io.lockstep.runtime.codec.ByteWriter;

/** Supplies blocks to a write, directly into its buffer. */
@FunctionalInterface
public interface BlockContents {

    void appendBlock(long id, ByteWriter output);
}
