package io.lockstep.sql.executor;

import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;

/** One operator's share of a pool, at most half of it. Its first grant is free, so every operator makes progress. */
final class OperatorMemory {
    private static final long MAX_GRANT_BYTES = 256 << 10;

    private final MemoryPool pool;
    private final MemoryReservation grants;
    private final long grantBytes;
    private long usedBytes;

    OperatorMemory(MemoryPool pool) {
        this.pool = pool;
        this.grants = pool.createReservation();
        this.grantBytes = Math.min(MAX_GRANT_BYTES, pool.getCapacityBytes() / 8);
    }

    boolean tryGrow(long byteCount) {
        long missingBytes = usedBytes + byteCount - grants.getReservedBytes() - grantBytes;
        if (missingBytes > 0) {
            long requestBytes = Math.max(missingBytes, grantBytes);
            if (usedBytes == 0) {
                grants.forceGrow(requestBytes);
            } else if (grants.getReservedBytes() + requestBytes > pool.getCapacityBytes() / 2
                    || !grants.tryGrow(requestBytes)) {
                return false;
            }
        }
        usedBytes += byteCount;
        return true;
    }

    /** Reserves memory for {@code purpose}, which cannot spill. */
    void growOrThrow(long byteCount, String purpose) {
        if (!tryGrow(byteCount)) {
            throw createExhaustedError(purpose);
        }
    }

    SqlException createExhaustedError(String purpose) {
        return new SqlException(SqlState.OUT_OF_MEMORY, "out of query memory for " + purpose)
                .withDetail("It uses " + usedBytes + " bytes of " + pool + ".");
    }

    void release() {
        grants.release();
        usedBytes = 0;
    }
}
