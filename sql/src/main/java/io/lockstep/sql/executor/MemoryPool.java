package io.lockstep.sql.executor;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** The memory budget of the sorts, hash tables and subquery results of many executions. Thread-safe. */
public final class MemoryPool {
    private static final long MAX_GRANT_BYTES = 256 << 10;

    private final long capacityBytes;
    private final long grantBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    public MemoryPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        this.grantBytes = Math.min(MAX_GRANT_BYTES, capacityBytes / 8);
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    Reservation createReservation() {
        return new Reservation();
    }

    /** One operator's share, at most half of the pool. Its first grant is free, so every operator makes progress. */
    final class Reservation {
        private long usedBytes;
        private long grantedBytes;

        boolean tryGrow(long byteCount) {
            long missingBytes = usedBytes + byteCount - grantedBytes - grantBytes;
            if (missingBytes > 0) {
                long requestBytes = Math.max(missingBytes, grantBytes);
                boolean fits = reservedBytes.addAndGet(requestBytes) <= capacityBytes
                        && grantedBytes + requestBytes <= capacityBytes / 2;
                if (!fits && usedBytes > 0) {
                    reservedBytes.addAndGet(-requestBytes);
                    return false;
                }
                grantedBytes += requestBytes;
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
                    .withDetail("It uses " + usedBytes + " bytes of a shared budget of " + capacityBytes + " bytes.");
        }

        void release() {
            reservedBytes.addAndGet(-grantedBytes);
            grantedBytes = 0;
            usedBytes = 0;
        }
    }
}
