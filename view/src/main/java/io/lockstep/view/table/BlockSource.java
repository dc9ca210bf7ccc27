package io.lockstep.view.table;

import org.jspecify.annotations.Nullable;

/** Reads stored blocks. Thread-safe and blocking. */
@FunctionalInterface
public interface BlockSource {
    /** Returns null if there is no such block, which is normal once a later checkpoint has replaced it. */
    byte @Nullable [] readBlock(long diskId);

    /** Returns the block if that needs no wait for the device, and otherwise null. An event loop may call it. */
    default byte @Nullable [] readCachedBlock(long diskId) {
        return null;
    }
}
