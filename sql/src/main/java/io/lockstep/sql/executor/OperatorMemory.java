package io.lockstep.sql.executor;

import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlException;

/**
 * One operator's share of a pool, at most half of it. Its first grant is free, so every operator makes progress. What it
 * can neither fit nor spill is counted in the execution's {@link WideRowMemory}.
 */
final class OperatorMemory {
    private static final long MAX_GRANT_BYTES = 256 << 10;

    private final ExecutionTask task;
    private final MemoryPool pool;
    private final MemoryReservation grants;
    private final long grantBytes;
    private long usedBytes;
    private long excessBytes;

    OperatorMemory(ExecutionTask task, MemoryPool pool) {
        this.task = task;
        this.pool = pool;
        this.grants = pool.createReservation();
        this.grantBytes = Math.min(MAX_GRANT_BYTES, pool.getCapacityBytes() / 8);
    }

    /** Like {@link #tryGrowWithinPool}, except that it accepts the first request whatever its size. */
    boolean tryGrow(long byteCount) {
        if (usedBytes + excessBytes > 0) {
            return tryGrowWithinPool(byteCount);
        }
        growOrThrow(byteCount, "one row");
        return true;
    }

    boolean tryGrowWithinPool(long byteCount) {
        long missingBytes = usedBytes + byteCount - grants.getReservedBytes() - grantBytes;
        if (missingBytes > 0) {
            long requestBytes = Math.max(missingBytes, grantBytes);
            if (grants.getReservedBytes() + requestBytes > pool.getCapacityBytes() / 2
                    || !grants.tryGrow(requestBytes)) {
                return false;
            }
        }
        setUsedBytes(usedBytes + byteCount);
        return true;
    }

    /** Reserves memory for {@code purpose}, which cannot spill. */
    void growOrThrow(long byteCount, String purpose) {
        if (tryGrowWithinPool(byteCount)) {
            return;
        }
        if (!task.tryAddExcess(byteCount)) {
            throw SqlException.outOfMemory(pool, usedBytes + excessBytes + byteCount, purpose);
        }
        excessBytes += byteCount;
    }

    boolean exceedsPool() {
        return excessBytes > 0;
    }

    void release() {
        task.removeExcess(excessBytes);
        excessBytes = 0;
        grants.release();
        setUsedBytes(0);
    }

    private void setUsedBytes(long byteCount) {
        task.addUnreservedBytes(Math.min(byteCount, grantBytes) - Math.min(usedBytes, grantBytes));
        usedBytes = byteCount;
    }
}
