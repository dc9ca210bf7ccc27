package io.lockstep.runtime.memory;

import static com.google.common.base.Preconditions.checkArgument;

/** The bytes that one owner holds in a {@link MemoryPool}. One thread uses it at a time. */
public final class MemoryReservation {
    private final MemoryPool pool;
    private long reservedBytes;

    MemoryReservation(MemoryPool pool, long reservedBytes) {
        this.pool = pool;
        this.reservedBytes = reservedBytes;
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Adds {@code byteCount} under the rule of {@link MemoryPool#tryReserve}. */
    public boolean tryGrow(long byteCount) {
        if (!pool.tryReserve(byteCount)) {
            return false;
        }
        reservedBytes += byteCount;
        return true;
    }

    /** Adds {@code byteCount} that is already allocated, even beyond the pool's capacity. */
    public void forceGrow(long byteCount) {
        pool.forceReserve(byteCount);
        reservedBytes += byteCount;
    }

    public void shrink(long byteCount) {
        checkArgument(byteCount <= reservedBytes, "byteCount %s exceeds reservedBytes %s", byteCount, reservedBytes);
        reservedBytes -= byteCount;
        pool.release(byteCount);
    }

    /** Sets the reserved amount to {@code byteCount}, even beyond the pool's capacity. */
    public void forceResize(long byteCount) {
        if (byteCount > reservedBytes) {
            forceGrow(byteCount - reservedBytes);
        } else if (byteCount < reservedBytes) {
            shrink(reservedBytes - byteCount);
        }
    }

    /** Returns everything to the pool. The reservation may grow again. */
    public void release() {
        forceResize(0);
    }
}
