package io.lockstep.view.table;

import org.jspecify.annotations.Nullable;

/** Reads stored blocks. Thread-safe and blocking. */
@FunctionalInterface
public interface BlockSource {
    /** Returns null if there is no such block, which is normal once a later checkpoint has replaced it. */
    byte @Nullable [] readBlock(long diskId);
}
