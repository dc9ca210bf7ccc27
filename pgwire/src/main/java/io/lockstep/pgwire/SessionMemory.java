package io.lockstep.pgwire;

import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlException;

/**
 * What one session holds in the node's pool for sessions: large messages, statements, parameters, queued writes and
 * results. A session cannot wait for it, because it already holds the data, so a request that does not fit fails its
 * statement. Use it on the session's loop.
 */
public final class SessionMemory {
    /** What a session may hold without touching the shared pool, which keeps that off the path of short statements. */
    private static final long UNRESERVED_BYTES = 16 << 10;

    /** Larger sessions leave an eighth of the pool to the others. */
    private static final long MAX_SMALL_SESSION_BYTES = 1 << 20;

    private final MemoryPool pool;
    private final MemoryReservation reservation;
    private long usedBytes;
    private boolean isClosed;

    public SessionMemory(MemoryPool pool) {
        this.pool = pool;
        this.reservation = pool.createReservation();
    }

    public Allocation createAllocation(String purpose) {
        return new Allocation(purpose);
    }

    public boolean tryReserve(long byteCount) {
        long missingBytes = usedBytes + byteCount - UNRESERVED_BYTES - reservation.getReservedBytes();
        if (missingBytes > 0 && !hasRoom(missingBytes, usedBytes + byteCount)) {
            return false;
        }
        forceReserve(byteCount);
        return true;
    }

    /** Returns whether {@code byteCount} more would fill half of the pool or exceed the reserve, in which case buffers should be flushed. */
    public boolean isScarce(long byteCount) {
        return pool.getReservedBytes() + byteCount > pool.getCapacityBytes() / 2 || !pool.fitsReserve(byteCount);
    }

    /** Returns whether data that could not be refused has taken the pool far beyond its capacity, and this session has a part in it. */
    boolean isOvercommitted() {
        return reservation.getReservedBytes() > 0 && pool.getReservedBytes() > pool.getCapacityBytes() / 2 * 3;
    }

    /** Reserves {@code byteCount}, or throws 53200. */
    public void reserve(long byteCount, String purpose) {
        if (!tryReserve(byteCount)) {
            throw createExhaustedError(byteCount, purpose);
        }
    }

    /** Throws 53200 unless there is room for {@code byteCount}, which the output buffer is about to reserve. */
    public void checkRoom(long byteCount, String purpose) {
        reserve(byteCount, purpose);
        release(byteCount);
    }

    /**
     * Reserves {@code byteCount} for an object that other sessions may keep after this one, or throws 53200.
     *
     * @param sharedBytes the size of all such objects that this session uses
     */
    public MemoryReservation reserveShared(long byteCount, long sharedBytes, String purpose) {
        if (!hasRoom(byteCount, usedBytes + sharedBytes + byteCount)) {
            throw createExhaustedError(byteCount, purpose);
        }
        MemoryReservation shared = pool.createReservation();
        shared.forceGrow(byteCount);
        return shared;
    }

    public void release(long byteCount) {
        forceReserve(-byteCount);
    }

    void forceReserve(long byteCount) {
        usedBytes += byteCount;
        reservation.forceResize(isClosed ? 0 : Math.max(0, usedBytes - UNRESERVED_BYTES));
    }

    SqlException createExhaustedError(long byteCount, String purpose) {
        return SqlException.outOfMemory(pool, byteCount, purpose);
    }

    void close() {
        isClosed = true;
        reservation.release();
    }

    private boolean hasRoom(long byteCount, long sessionBytes) {
        long headroomBytes = sessionBytes > MAX_SMALL_SESSION_BYTES ? pool.getCapacityBytes() / 8 : 0;
        return byteCount + headroomBytes <= pool.getAvailableBytes()
                && (headroomBytes == 0 || pool.fitsReserve(byteCount));
    }

    /** The memory of one buffer whose size changes. */
    public final class Allocation {
        private final String purpose;
        private long sizeBytes;

        private Allocation(String purpose) {
            this.purpose = purpose;
        }

        /** Sets the size, or throws 53200. */
        public void resize(long newSizeBytes) {
            if (newSizeBytes > sizeBytes) {
                reserve(newSizeBytes - sizeBytes, purpose);
            } else {
                forceReserve(newSizeBytes - sizeBytes);
            }
            sizeBytes = newSizeBytes;
        }

        /** Sets the size of data that cannot be refused, even beyond the pool's capacity. */
        public void forceResize(long newSizeBytes) {
            if (newSizeBytes != sizeBytes) {
                forceReserve(newSizeBytes - sizeBytes);
                sizeBytes = newSizeBytes;
            }
        }

        public void release() {
            forceResize(0);
        }
    }
}
