package io.lockstep.view.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** Frees a replaced block once every reader that could have loaded its address has finished. */
public final class EpochReclaimer {
    private static final long IDLE = Long.MAX_VALUE;

    /** The retired blocks before {@code endSequence} were unreachable when {@code epoch} ended. */
    private record Batch(long epoch, long endSequence) {}

    private record DeferredTask(long epoch, Runnable task) {}

    private final Arena arena;
    private final ArrayDeque<DeferredTask> deferredTasks = new ArrayDeque<>();
    private final Queue<Guard> guards = new ConcurrentLinkedQueue<>();
    private final LongArrayList retiredAddresses = new LongArrayList();
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private final AtomicLong epoch = new AtomicLong();
    private long freedCount;

    public EpochReclaimer(Arena arena) {
        this.arena = arena;
    }

    public Arena getArena() {
        return arena;
    }

    /** Registers a reader. Thread-safe. */
    public Guard openGuard() {
        Guard guard = new Guard();
        guards.add(guard);
        return guard;
    }

    /** Takes a block whose address the writer has unpublished. */
    public void retire(long address) {
        retiredAddresses.add(address);
    }

    /** Runs {@code task} when the blocks retired so far are freed. */
    public void runAfterReaders(Runnable task) {
        deferredTasks.add(new DeferredTask(epoch.get(), task));
    }

    /** Ends the current epoch and frees what no reader can still use. Only the writer calls it. */
    public void reclaim() {
        if (retiredAddresses.isEmpty()) {
            return;
        }
        batches.add(new Batch(epoch.getAndIncrement(), freedCount + retiredAddresses.size()));
        long oldestEpoch = IDLE;
        for (Guard guard : guards) {
            oldestEpoch = Math.min(oldestEpoch, guard.paddedEpoch.get(Guard.EPOCH_INDEX));
        }
        int freeableCount = 0;
        while (!batches.isEmpty() && batches.getFirst().epoch() < oldestEpoch) {
            freeableCount = (int) (batches.removeFirst().endSequence() - freedCount);
        }
        for (int i = 0; i < freeableCount; i++) {
            arena.free(retiredAddresses.getLong(i));
        }
        retiredAddresses.removeElements(0, freeableCount);
        freedCount += freeableCount;
        while (!deferredTasks.isEmpty() && deferredTasks.getFirst().epoch() < oldestEpoch) {
            deferredTasks.removeFirst().task().run();
        }
    }

    /** Keeps the blocks that one reader finds between {@link #enter} and {@link #exit} from being reused. */
    public final class Guard implements AutoCloseable {
        /** The unused elements keep other data off the cache line of the epoch. */
        private static final int EPOCH_INDEX = 8;

        private final AtomicLongArray paddedEpoch = new AtomicLongArray(2 * EPOCH_INDEX);

        private Guard() {
            exit();
        }

        public void enter() {
            paddedEpoch.set(EPOCH_INDEX, epoch.get());
        }

        public void exit() {
            paddedEpoch.setRelease(EPOCH_INDEX, IDLE);
        }

        @Override
        public void close() {
            guards.remove(this);
        }
    }
}
