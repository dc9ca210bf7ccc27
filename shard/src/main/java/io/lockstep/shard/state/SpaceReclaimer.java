package io.lockstep.shard.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.concurrent.Executors;

/** Frees the space of deleted rows while the disk is almost full, when no writes arrive that would cause a compaction. */
public final class SpaceReclaimer {
    private static final long INTERVAL_NANOS = SECONDS.toNanos(10);

    private final EventLoop loop;
    private final ShardStore store;
    private final StateWriter writer;
    private boolean isScheduled;

    public SpaceReclaimer(EventLoop loop, ShardStore store, StateWriter writer) {
        this.loop = loop;
        this.store = store;
        this.writer = writer;
    }

    /** Starts a pass, unless one is running or has just ended. */
    public void reclaimSpace() {
        if (isScheduled) {
            return;
        }
        isScheduled = true;
        // This also lets the log delete its segments.
        writer.writeDirtyShards();
        writer.submit(
                Executors.callable(store.data()::reclaimSpaceOnFullDisk, true),
                _ -> loop.schedule(INTERVAL_NANOS, () -> isScheduled = false));
    }
}
