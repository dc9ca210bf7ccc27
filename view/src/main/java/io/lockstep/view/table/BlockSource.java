package io.lockstep.view.table;

import org.jspecify.annotations.Nullable;

/** Reads stored blocks. Thread-safe and blocking. */
public interface BlockSource {
    /** Returns null if there is no such block, which is normal once a later checkpoint has replaced it. */
    byte @Nullable [] readBlock(long diskId);

    /** Returns the length of the block, or 0 if there is none. An event loop may call it. */
    int getBlockLength(long diskId);

    /** Returns the block if that needs no wait for the device, and otherwise null. An event loop may call it. */
    default byte @Nullable [] readCachedBlock(long diskId) {
        return null;
    }
}
