package io.lockstep.view.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Frees a replaced block once every reader that could have loaded its handle has finished. */
public final class EpochReclaimer {
    private static final long IDLE = Long.MAX_VALUE;

    // A finished checkpoint or a dropped view retires very many blocks, so one call frees only a part of a long
    // backlog.
    private static final int MIN_FREES_PER_CALL = 4096;
    private static final int BACKLOG_DIVISOR = 32;

    /** The retired blocks before {@code endSequence} were unreachable when {@code epoch} ended. */
    private record Batch(long epoch, long endSequence) {}

    private record DeferredTask(long epoch, Runnable task) {}

    private final Arena arena;
    private final ArrayDeque<DeferredTask> deferredTasks = new ArrayDeque<>();
    private final Queue<Guard> guards = new ConcurrentLinkedQueue<>();
    private final LongArrayList retiredHandles = new LongArrayList();
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private final AtomicLong epoch = new AtomicLong();
    private long unreachableCount;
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

    /** Takes a block whose handle the writer has unpublished. */
    public void retire(long handle) {
        retiredHandles.add(handle);
    }

    /** Runs {@code task} when the blocks retired so far are freed. */
    public void runAfterReaders(Runnable task) {
        deferredTasks.add(new DeferredTask(epoch.get(), task));
    }

    /** Ends the current epoch and frees what no reader can still use. Only the writer calls it. */
    public void reclaim() {
        if (retiredHandles.isEmpty() && deferredTasks.isEmpty()) {
            return;
        }
        batches.add(new Batch(epoch.getAndIncrement(), freedCount + retiredHandles.size()));
        long oldestEpoch = IDLE;
        for (Guard guard : guards) {
            oldestEpoch = Math.min(oldestEpoch, guard.enteredEpoch.get());
        }

        while (!batches.isEmpty() && batches.getFirst().epoch() < oldestEpoch) {
            unreachableCount = batches.removeFirst().endSequence();
        }
        int end = (int) (unreachableCount - freedCount);
        int start = Math.max(0, end - Math.max(MIN_FREES_PER_CALL, end / BACKLOG_DIVISOR));
        arena.freeAll(retiredHandles.elements(), start, end);
        retiredHandles.removeElements(start, end);
        freedCount += end - start;
        while (!deferredTasks.isEmpty() && deferredTasks.getFirst().epoch() < oldestEpoch) {
            deferredTasks.removeFirst().task().run();
        }
    }

    /** Keeps the blocks that one reader finds between {@link #enter} and {@link #exit} from being reused. */
    public final class Guard implements AutoCloseable {
        private final PaddedLong enteredEpoch = new PaddedLong();

        private Guard() {
            exit();
        }

        public void enter() {
            enteredEpoch.set(epoch.get());
        }

        public void exit() {
            enteredEpoch.setRelease(IDLE);
        }

        @Override
        public void close() {
            guards.remove(this);
        }
    }
}
