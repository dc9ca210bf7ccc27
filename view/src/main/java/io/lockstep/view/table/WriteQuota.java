package io.lockstep.view.table;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Bounds the bytes of the blocks that the writer of one replica edits or requests in one call. A change of a few bytes
 * can touch a block of many kilobytes, so the size of the input is no bound.
 */
final class WriteQuota {
    private final BlockSource source;
    private final Set<DiskBlock> missingBlocks = new LinkedHashSet<>();
    private BooleanSupplier mayRenew = () -> false;
    private long quotaBytes;
    private long remainingBytes;

    WriteQuota(BlockSource source) {
        this.source = source;
    }

    BlockSource getSource() {
        return source;
    }

    /** Allows {@code byteCount}, and as much again whenever that is used up and {@code renewalCondition} holds. */
    void reset(long byteCount, BooleanSupplier renewalCondition) {
        quotaBytes = byteCount;
        remainingBytes = byteCount;
        mayRenew = renewalCondition;
    }

    /** Once true, it stays so until {@link #reset}, so that no change overtakes a deferred one. */
    boolean isExhausted() {
        return remainingBytes <= 0;
    }

    void consume(long byteCount) {
        if (!isExhausted()) {
            remainingBytes -= byteCount;
            if (isExhausted() && mayRenew.getAsBoolean()) {
                remainingBytes = quotaBytes;
            }
        }
    }

    void requestBlock(DiskBlock evicted) {
        if (missingBlocks.add(evicted)) {
            consume(source.getBlockLength(evicted.diskId()));
        }
    }

    Set<DiskBlock> getMissingBlocks() {
        return missingBlocks;
    }
}
