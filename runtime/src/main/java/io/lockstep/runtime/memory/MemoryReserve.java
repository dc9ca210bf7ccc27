package io.lockstep.runtime.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Limits the sum of several pools, because a small node cannot set aside the largest item of every kind. A statement holds
 * one pool while it waits for another, so a strict limit would deadlock. Instead a large request waits while the sum would
 * exceed 1.5 times the reserve, except for one at a time after requests have been blocked for half a second. A pool that uses at most
 * an eighth of its capacity is never restricted. Thread-safe. See journal/large-values.md.
 */
public final class MemoryReserve {
    private static final long OVERCOMMIT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** What the holders of a pool may wait for before they release their memory. */
    public enum Lifetime {
        /** No pool, so every request can wait for them without deadlock. */
        TRANSIENT,
        /** Transient pools. */
        REQUEST,
        /** Their client, and so for any time. */
        SESSION
    }

    private record Member(MemoryPool pool, Lifetime lifetime) {}

    private final MemoryPool total;

    private final List<Member> members = new CopyOnWriteArrayList<>();

    // Guarded by this.
    private boolean wasBlocked;
    private boolean mayOvercommit;

    public MemoryReserve(long capacityBytes, MeterRegistry metrics) {
        total = new MemoryPool("reserve", capacityBytes).registerMetrics(metrics);
    }

    public MemoryPool createPool(String name, long capacityBytes, Lifetime lifetime) {
        MemoryPool pool = new MemoryPool(name, capacityBytes, this);
        members.add(new Member(pool, lifetime));
        return pool;
    }

    /** Starts the timer without which a request beyond the limit could wait forever. Call it on {@code loop}. */
    public void startOvercommitTimer(EventLoop loop) {
        loop.schedule(OVERCOMMIT_INTERVAL_NANOS, () -> {
            updateOvercommit();
            startOvercommitTimer(loop);
        });
    }

    void updateOvercommit() {
        boolean isBlocked = hasBlockedRequest();
        synchronized (this) {
            mayOvercommit = wasBlocked && isBlocked;
            wasBlocked = isBlocked;
        }
        grantWaiters();
    }

    /** Adds {@code byteCount} to {@code pool} if both the pool and the sum have room. */
    boolean tryAdd(MemoryPool pool, long byteCount) {
        if (!pool.isLargeAfterAdding(byteCount)) {
            return pool.tryAddWithinCapacity(byteCount);
        }
        synchronized (this) {
            if (pool.isLargeAfterAdding(0) && byteCount > total.getAvailableBytes()) {
                return false;
            }
            boolean isOvercommit = exceedsLimit(byteCount);
            if (!admitsGrowth(pool, byteCount) || !pool.tryAddWithinCapacity(byteCount)) {
                return false;
            }
            mayOvercommit &= !isOvercommit;
            return true;
        }
    }

    boolean admitsGrowth(MemoryPool pool, long byteCount) {
        if (!pool.isLargeAfterAdding(byteCount)) {
            return true;
        }
        if (members.contains(new Member(pool, Lifetime.SESSION))) {
            return admitsSessionGrowth(pool, byteCount);
        }
        synchronized (this) {
            return !exceedsLimit(byteCount) || (mayOvercommit && !mustAwaitTransientPool(pool, byteCount));
        }
    }

    boolean mustAwaitTransientPool(MemoryPool pool, long byteCount) {
        return pool.isLargeAfterAdding(byteCount)
                && exceedsLimit(byteCount)
                && listPools(Lifetime.TRANSIENT).anyMatch(other -> other.isLargeAfterAdding(0));
    }

    /** Nothing can wait for this memory, so it must leave room for the requests that would release it. */
    private boolean admitsSessionGrowth(MemoryPool pool, long byteCount) {
        long heldBytes = listPools(Lifetime.SESSION)
                .mapToLong(MemoryPool::getReservedBytes)
                .sum();
        long capacityBytes = total.getCapacityBytes();
        return heldBytes - pool.getReservedBytes() <= capacityBytes / 8
                || heldBytes + byteCount
                        <= (exceedsLimit(byteCount) || hasBlockedRequest() ? capacityBytes / 2 : capacityBytes);
    }

    /** Returns whether a request waits because of the sum. */
    boolean hasBlockedRequest() {
        return members.stream().map(Member::pool).anyMatch(pool -> {
            long byteCount = pool.getAwaitedBytes();
            return byteCount > 0 && pool.isLargeAfterAdding(byteCount) && exceedsLimit(byteCount);
        });
    }

    void recordGrowth(long byteCount) {
        total.forceReserve(byteCount);
    }

    void recordRelease(long byteCount) {
        total.release(byteCount);
        grantWaiters();
    }

    private void grantWaiters() {
        for (Member member : members) {
            member.pool().grantWaiters();
        }
    }

    private boolean exceedsLimit(long byteCount) {
        return total.getReservedBytes() + byteCount > total.getCapacityBytes() * 3 / 2;
    }

    private Stream<MemoryPool> listPools(Lifetime lifetime) {
        return members.stream().filter(member -> member.lifetime() == lifetime).map(Member::pool);
    }
}
