package io.lockstep.view.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** Frees a replaced block once every reader that could have loaded its handle has finished. */
public final class EpochReclaimer {
    private static final long IDLE = Long.MAX_VALUE;

    // A finished checkpoint or a dropped view retires very many blocks, so one call frees only a part of a long
    // backlog.
    private static final int MIN_FREES_PER_CALL = 4096;
    private static final int BACKLOG_DIVISOR = 32;

    private final Arena arena;
    private final List<Guard> guards = new CopyOnWriteArrayList<>();
    private final LongArrayList retiredHandles = new LongArrayList();

    /** Pairs of an ended epoch and the number of blocks that had been retired by then, oldest first. */
    private final LongArrayList batches = new LongArrayList();

    private final AtomicLong epoch = new AtomicLong();
    private long unreachableCount;
    private long freedCount;

    /** No reader of an earlier epoch is running. */
    private volatile long oldestActiveEpoch;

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

    /** Returns the epoch to pass to {@link #hasEpochEnded} for something that has just become unreachable. Thread-safe. */
    public long getEpoch() {
        return epoch.get();
    }

    /** Returns whether all readers that were running in {@code pastEpoch} have finished. Thread-safe. */
    public boolean hasEpochEnded(long pastEpoch) {
        return pastEpoch < oldestActiveEpoch;
    }

    /** Ends the current epoch and frees what no reader can still use. Only the writer calls it. */
    public void reclaim() {
        if (retiredHandles.isEmpty()) {
            return;
        }
        long oldestEpoch = epoch.incrementAndGet();
        batches.add(oldestEpoch - 1);
        batches.add(freedCount + retiredHandles.size());
        for (Guard guard : guards) {
            oldestEpoch = Math.min(oldestEpoch, guard.enteredEpoch.get());
        }

        oldestActiveEpoch = oldestEpoch;
        int endedLength = 0;
        for (; endedLength < batches.size() && batches.getLong(endedLength) < oldestEpoch; endedLength += 2) {
            unreachableCount = batches.getLong(endedLength + 1);
        }
        batches.removeElements(0, endedLength);
        int end = (int) (unreachableCount - freedCount);
        int start = Math.max(0, end - Math.max(MIN_FREES_PER_CALL, end / BACKLOG_DIVISOR));
        arena.freeAll(retiredHandles.elements(), start, end);
        retiredHandles.removeElements(start, end);
        freedCount += end - start;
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
