package io.lockstep.runtime.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Limits the sum of several pools, because a small node cannot set aside the largest item of every kind. Work holds one pool
 * while it waits for another, so a strict limit would deadlock. Instead a large request waits at a limit, and one at a time
 * is granted anyway after a delay. Thread-safe. See journal/design/memory-reserve.md.
 *
 * <ul>
 * <li>The soft limit is 1.5 times the capacity, and applies to the pools of {@link #createPool}.
 * <li>The hard limit is twice the capacity. It includes the pools of {@link #createOversizePool} and room for sessions to
 *     grow. The delay grows with the amount by which a request would exceed it.
 * </ul>
 */
public final class MemoryReserve {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(250);
    private static final int SOFT_LIMIT_TICKS = 2;
    private static final int HARD_LIMIT_TICKS = 12;

    /** The delay of a request that would exceed the hard limit by the whole capacity. */
    private static final int TICKS_PER_EXCESS_CAPACITY = 80;

    /** What the holders of a pool may wait for before they release their memory. */
    public enum Lifetime {
        /** No pool, so every request can wait for them without deadlock. */
        TRANSIENT,
        /** Transient pools. */
        REQUEST,
        /** Their client, and so for any time. */
        SESSION
    }

    private final MemoryPool total;
    private final List<Member> members = new CopyOnWriteArrayList<>();

    // For how long some request has waited at each limit since the last one that exceeded it. Guarded by this.
    private int softLimitTicks;
    private int hardLimitTicks;

    public MemoryReserve(long capacityBytes, MeterRegistry metrics) {
        total = new MemoryPool("reserve", capacityBytes).registerMetrics(metrics);
    }

    /** Returns a pool that draws on the reserve. It is never restricted within an eighth of its capacity. */
    public MemoryPool createPool(String name, long capacityBytes, Lifetime lifetime) {
        return addMember(new Member(name, capacityBytes, lifetime, 0));
    }

    /**
     * Returns a pool with memory of its own, which one item can exceed. Such an item counts here {@code copyCount} times,
     * for the copies that its holder makes.
     */
    public MemoryPool createOversizePool(String name, long capacityBytes, int copyCount) {
        return createOversizePool(name, capacityBytes, Lifetime.REQUEST, copyCount);
    }

    MemoryPool createOversizePool(String name, long capacityBytes, Lifetime lifetime, int copyCount) {
        return addMember(new Member(name, capacityBytes, lifetime, copyCount));
    }

    /** Starts the timer without which a request beyond a limit could wait forever. Call it on {@code loop}. */
    public void startOvercommitTimer(EventLoop loop) {
        loop.schedule(TICK_NANOS, () -> {
            tick();
            startOvercommitTimer(loop);
        });
    }

    void tick() {
        synchronized (this) {
            softLimitTicks = hasBlockedRequest() ? softLimitTicks + 1 : 0;
            hardLimitTicks = hasWaiterBeyond(Member::exceedsHardLimit) ? hardLimitTicks + 1 : 0;
            for (Member member : members) {
                member.waitTicks = member.pool.hasWaiters() ? member.waitTicks + 1 : 0;
            }
        }
        grantWaiters();
    }

    private MemoryPool addMember(Member member) {
        members.add(member);
        return member.pool;
    }

    private boolean hasBlockedRequest() {
        return hasWaiterBeyond(Member::exceedsLimit);
    }

    private boolean hasWaiterBeyond(BiPredicate<Member, Long> exceedsLimit) {
        return members.stream().anyMatch(member -> {
            long byteCount = member.pool.getAwaitedBytes();
            return byteCount > 0
                    && member.lifetime != Lifetime.SESSION
                    && member.isLargeAfterAdding(byteCount)
                    && exceedsLimit.test(member, byteCount);
        });
    }

    private boolean hasLargeTransientPool() {
        return listMembers(Lifetime.TRANSIENT).anyMatch(member -> member.isLargeAfterAdding(0));
    }

    private void grantWaiters() {
        for (Member member : members) {
            member.pool.grantWaiters();
        }
    }

    private Stream<Member> listMembers(Lifetime lifetime) {
        return members.stream().filter(member -> member.lifetime == lifetime);
    }

    /** The rules for one pool. */
    final class Member {
        private final MemoryPool pool;
        private final Lifetime lifetime;

        /** 0 for a pool that draws on the reserve. */
        private final int copyCount;

        /** For how long the first waiting request has waited. Guarded by the reserve. */
        private long waitTicks;

        private Member(String name, long capacityBytes, Lifetime lifetime, int copyCount) {
            this.pool = new MemoryPool(name, capacityBytes, this);
            this.lifetime = lifetime;
            this.copyCount = copyCount;
        }

        MemoryReserve reserve() {
            return MemoryReserve.this;
        }

        String describeUsage() {
            return "; the pools that share the reserve of " + total.getCapacityBytes() + " bytes hold "
                    + total.getReservedBytes();
        }

        /** Adds {@code byteCount} to the pool if both it and the reserve have room. */
        boolean tryAdd(long byteCount) {
            if (!isLargeAfterAdding(byteCount)) {
                return pool.tryAddWithinCapacity(byteCount);
            }
            synchronized (MemoryReserve.this) {
                if (copyCount == 0 && isLargeAfterAdding(0) && byteCount > total.getAvailableBytes()) {
                    return false;
                }
                boolean exceedsLimit = exceedsLimit(byteCount);
                boolean exceedsHardLimit = exceedsHardLimit(byteCount);
                if (!admitsGrowth(byteCount) || !pool.tryAddWithinCapacity(byteCount)) {
                    return false;
                }
                waitTicks = 0;
                softLimitTicks = exceedsLimit ? 0 : softLimitTicks;
                hardLimitTicks = exceedsHardLimit ? 0 : hardLimitTicks;
                return true;
            }
        }

        boolean admitsGrowth(long byteCount) {
            if (!isLargeAfterAdding(byteCount)) {
                return true;
            }
            if (lifetime == Lifetime.SESSION) {
                return admitsSessionGrowth(byteCount);
            }
            synchronized (MemoryReserve.this) {
                boolean hasWaited = exceedsHardLimit(byteCount)
                        ? hardLimitTicks >= HARD_LIMIT_TICKS
                                && waitTicks * total.getCapacityBytes()
                                        >= TICKS_PER_EXCESS_CAPACITY * computeHardExcessBytes(byteCount)
                        : softLimitTicks >= SOFT_LIMIT_TICKS;
                return !exceedsLimit(byteCount) || (hasWaited && !hasLargeTransientPool());
            }
        }

        boolean mustAwaitTransientPool(long byteCount) {
            return isLargeAfterAdding(byteCount) && exceedsLimit(byteCount) && hasLargeTransientPool();
        }

        boolean isLargeAndExceedsHardLimit(long byteCount) {
            return isLargeAfterAdding(0) && exceedsHardLimit(byteCount);
        }

        /** Returns whether a request of any pool is blocked by a sum of which this pool is a large part. */
        boolean blocksRequest() {
            return isLargeAfterAdding(0) && hasBlockedRequest();
        }

        void recordGrowth(long byteCount) {
            if (copyCount == 0) {
                total.forceReserve(byteCount);
            }
        }

        void recordRelease(long byteCount) {
            if (copyCount == 0) {
                total.release(byteCount);
            }
            grantWaiters();
        }

        /** Nothing can wait for this memory, so it must leave room for the requests that would release it. */
        private boolean admitsSessionGrowth(long byteCount) {
            LongSummaryStatistics others = listMembers(Lifetime.SESSION)
                    .filter(member -> !member.equals(this))
                    .mapToLong(member -> member.pool.getReservedBytes())
                    .summaryStatistics();
            long capacityBytes = total.getCapacityBytes();
            if (others.getSum() <= capacityBytes / 8) {
                return true;
            }
            // Under pressure, a statement that fills one pool still needs room for a row in another.
            long limitBytes = exceedsLimit(byteCount) || hasBlockedRequest()
                    ? Math.clamp(others.getMax() + capacityBytes / 4, capacityBytes / 2, capacityBytes)
                    : capacityBytes;
            return others.getSum() + pool.getReservedBytes() + byteCount <= limitBytes;
        }

        private boolean isLargeAfterAdding(long byteCount) {
            long capacityBytes = pool.getCapacityBytes();
            return pool.getReservedBytes() + byteCount > (copyCount == 0 ? capacityBytes / 8 : capacityBytes - 1);
        }

        private boolean exceedsLimit(long byteCount) {
            return exceedsHardLimit(byteCount)
                    || (copyCount == 0 && total.getReservedBytes() + byteCount > total.getCapacityBytes() * 3 / 2);
        }

        private boolean exceedsHardLimit(long byteCount) {
            return computeHardExcessBytes(byteCount) > 0;
        }

        private long computeHardExcessBytes(long byteCount) {
            long heapBytes = estimateHeapBytes(byteCount) - estimateHeapBytes(0);
            // Sessions cannot wait for this limit, so some of their memory counts before they take it.
            long sessionRoomBytes = total.getCapacityBytes() / 4;
            for (Member member : members) {
                heapBytes += member.estimateHeapBytes(0);
                sessionRoomBytes -= member.lifetime == Lifetime.SESSION ? member.pool.getReservedBytes() : 0;
            }
            return heapBytes + Math.max(0, sessionRoomBytes) - 2 * total.getCapacityBytes();
        }

        /** A larger item than the reserve has many rows, which are not all copied at once. */
        private long estimateHeapBytes(long addedBytes) {
            long byteCount = pool.getReservedBytes() + addedBytes;
            if (copyCount == 0) {
                return byteCount;
            }
            return isLargeAfterAdding(addedBytes) ? Math.min(copyCount * byteCount, total.getCapacityBytes()) : 0;
        }
    }
}
