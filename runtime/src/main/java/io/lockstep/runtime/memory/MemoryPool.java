package io.lockstep.runtime.memory;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.Cancellable;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A named budget in bytes. It only counts: its users allocate the memory themselves. An empty pool grants a request of
 * any size, so that one item larger than the capacity still makes progress, alone. Thread-safe, and lock-free while no
 * request waits.
 */
public final class MemoryPool {
    private final String name;
    private final long capacityBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final MemoryReserve.@Nullable Member membership;

    /** In arrival order, and guarded by itself. */
    private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();

    private volatile int waiterCount;
    private volatile long awaitedBytes;

    public MemoryPool(String name, long capacityBytes) {
        this(name, capacityBytes, null);
    }

    MemoryPool(String name, long capacityBytes, MemoryReserve.@Nullable Member membership) {
        checkArgument(capacityBytes >= 0, "capacityBytes of pool %s is %s", name, capacityBytes);
        this.name = name;
        this.capacityBytes = capacityBytes;
        this.membership = membership;
    }

    /** Returns whether the pool's {@link MemoryReserve} allows {@code byteCount} more. Check it before {@link #forceReserve}. */
    public boolean fitsReserve(long byteCount) {
        return membership == null || membership.admitsGrowth(byteCount);
    }

    /** Returns whether {@code byteCount} exceeds the limit of the reserve while a transient pool is about to release much. */
    public boolean wouldOvercommitParent(long byteCount) {
        return membership != null && membership.mustAwaitTransientPool(byteCount);
    }

    /** Returns whether this pool already holds much, and {@code byteCount} more would exceed the hard limit of its reserve. */
    public boolean wouldExceedHardLimit(long byteCount) {
        return membership != null && membership.isLargeAndExceedsHardLimit(byteCount);
    }

    /** Returns {@link MemoryReserve#createOversizePool} of this pool's reserve, or an independent pool if it has none. */
    public MemoryPool createOversizeSibling(String siblingName, long siblingCapacityBytes, int copyCount) {
        return membership == null
                ? new MemoryPool(siblingName, siblingCapacityBytes)
                : membership.reserve().createOversizePool(siblingName, siblingCapacityBytes, copyCount);
    }

    /** Like {@link #createOversizeSibling}, for holders that release their memory without waiting for any pool. */
    public MemoryPool createTransientSibling(String siblingName, long siblingCapacityBytes, int copyCount) {
        return membership == null
                ? new MemoryPool(siblingName, siblingCapacityBytes)
                : membership
                        .reserve()
                        .createOversizePool(
                                siblingName, siblingCapacityBytes, MemoryReserve.Lifetime.TRANSIENT, copyCount);
    }

    /** Returns the size of the first waiting request, or 0. */
    long getAwaitedBytes() {
        return awaitedBytes;
    }

    /** Exports the capacity, the reserved bytes and the number of waiting requests, and returns this pool. */
    public MemoryPool registerMetrics(MeterRegistry metrics) {
        Gauge.builder("lockstep.memory.capacity.bytes", this::getCapacityBytes)
                .tag("pool", name)
                .register(metrics);
        Gauge.builder("lockstep.memory.reserved.bytes", this::getReservedBytes)
                .tag("pool", name)
                .register(metrics);
        Gauge.builder("lockstep.memory.waiters", () -> waiterCount)
                .tag("pool", name)
                .register(metrics);
        return this;
    }

    public String getName() {
        return name;
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    public long getAvailableBytes() {
        return Math.max(0, capacityBytes - reservedBytes.get());
    }

    /** Returns whether a request is waiting, in which case holders that can spill or evict should do so. */
    public boolean hasWaiters() {
        return waiterCount > 0;
    }

    /** Like {@link #hasWaiters}, for a transient pool, for which requests of its siblings may wait too. */
    public boolean isAwaited() {
        return hasWaiters() || (membership != null && membership.blocksRequest());
    }

    /** Returns an empty reservation. */
    public MemoryReservation createReservation() {
        return new MemoryReservation(this, 0);
    }

    /** Reserves {@code byteCount} if the pool has room or is empty, and no earlier request is waiting. */
    public boolean tryReserve(long byteCount) {
        return byteCount == 0 || (waiterCount == 0 && tryAdd(byteCount));
    }

    /** Counts memory that is already allocated, even beyond the capacity. Later requests then fail or wait. */
    public void forceReserve(long byteCount) {
        checkByteCount(byteCount);
        reservedBytes.addAndGet(byteCount);
        countInReserve(byteCount);
    }

    public void release(long byteCount) {
        checkByteCount(byteCount);
        long remainingBytes = reservedBytes.addAndGet(-byteCount);
        checkState(remainingBytes >= 0, "pool %s released %s bytes more than it reserved", name, -remainingBytes);
        if (membership == null) {
            grantWaiters();
        } else {
            membership.recordRelease(byteCount);
        }
    }

    /**
     * Waits in arrival order for {@code byteCount}, then passes the reservation to {@code onReserved} in a later task
     * of {@code loop}. To avoid deadlock, the caller must not hold memory of this pool that it releases only after
     * this request is granted.
     *
     * @return cancels the request, if called on {@code loop} before {@code onReserved} has run
     */
    public Cancellable reserveWhenAvailable(long byteCount, Executor loop, Consumer<MemoryReservation> onReserved) {
        checkByteCount(byteCount);
        Waiter waiter = new Waiter(byteCount, loop, onReserved);
        synchronized (waiters) {
            waiters.add(waiter);
            publishWaiters();
        }
        grantWaiters();
        return waiter;
    }

    @Override
    public String toString() {
        return "memory pool \"" + name + "\" (" + reservedBytes + " of " + capacityBytes + " bytes reserved"
                + (membership == null ? "" : membership.describeUsage()) + ")";
    }

    private boolean tryAdd(long byteCount) {
        checkByteCount(byteCount);
        return membership == null ? tryAddWithinCapacity(byteCount) : membership.tryAdd(byteCount);
    }

    boolean tryAddWithinCapacity(long byteCount) {
        while (true) {
            long currentBytes = reservedBytes.get();
            if (currentBytes > 0 && byteCount > capacityBytes - currentBytes) {
                return false;
            }
            if (reservedBytes.compareAndSet(currentBytes, currentBytes + byteCount)) {
                countInReserve(byteCount);
                return true;
            }
        }
    }

    private void countInReserve(long byteCount) {
        if (membership != null) {
            membership.recordGrowth(byteCount);
        }
    }

    private void publishWaiters() {
        waiterCount = waiters.size();
        awaitedBytes = waiters.isEmpty() ? 0 : waiters.getFirst().byteCount;
    }

    void grantWaiters() {
        if (waiterCount == 0) {
            return;
        }
        List<Waiter> granted = new ArrayList<>();
        synchronized (waiters) {
            while (!waiters.isEmpty() && tryAdd(waiters.getFirst().byteCount)) {
                granted.add(waiters.removeFirst());
            }
            publishWaiters();
        }
        granted.forEach(waiter -> waiter.loop.execute(waiter::deliverReservation));
    }

    private void checkByteCount(long byteCount) {
        checkArgument(byteCount >= 0, "byteCount for pool %s is %s", name, byteCount);
    }

    private final class Waiter implements Cancellable {
        private final long byteCount;
        private final Executor loop;
        private final Consumer<MemoryReservation> onReserved;

        /** Used only on {@code loop}. */
        private boolean isCancelled;

        Waiter(long byteCount, Executor loop, Consumer<MemoryReservation> onReserved) {
            this.byteCount = byteCount;
            this.loop = loop;
            this.onReserved = onReserved;
        }

        void deliverReservation() {
            if (isCancelled) {
                release(byteCount);
            } else {
                onReserved.accept(new MemoryReservation(MemoryPool.this, byteCount));
            }
        }

        @Override
        public void cancel() {
            isCancelled = true;
            synchronized (waiters) {
                waiters.remove(this);
                publishWaiters();
            }
            grantWaiters();
        }
    }
}
