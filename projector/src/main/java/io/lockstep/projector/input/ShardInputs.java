package io.lockstep.projector.input;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.shard.ChangeStreamClient;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;

/**
 * One event loop's access to the shards. All stages that keep up on the same shards share one {@link CutReader}, so each log
 * entry is received and decoded once.
 */
public final class ShardInputs {
    private static final long MIN_WINDOW_BYTES = 2 << 20;
    private static final long MAX_WINDOW_BYTES = 16 << 20;
    /** Every lagging stage may have a reader of its own, with a window of entries and one of cuts. */
    private static final int WINDOWS_PER_BUDGET = 16;

    private final long maxWindowBytes;
    private final ClusterView cluster;
    private final Runnable onProgress;
    private final ChangeStreamClient changeStreams;
    private final ShardScanner scanner;
    private final ControllerClient controller;
    private final List<CutReader> readers = new ArrayList<>();

    /** Runs {@code onProgress} whenever an input that was unavailable may have arrived. */
    public ShardInputs(NodeRuntime runtime, int lane, ClusterView cluster, long memoryBytes, Runnable onProgress) {
        maxWindowBytes = Math.clamp(memoryBytes / WINDOWS_PER_BUDGET, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        this.cluster = cluster;
        this.onProgress = onProgress;
        changeStreams = new ChangeStreamClient(runtime, lane, cluster, onProgress);
        scanner = new ShardScanner(runtime, lane, cluster);
        controller = new ControllerClient(runtime, lane, cluster);
    }

    long maxWindowBytes() {
        return maxWindowBytes;
    }

    ClusterView cluster() {
        return cluster;
    }

    ChangeStreamClient changeStreams() {
        return changeStreams;
    }

    ShardScanner scanner() {
        return scanner;
    }

    ControllerClient controller() {
        return controller;
    }

    void notifyProgress() {
        onProgress.run();
    }

    /** Returns the oldest reader that can serve {@code cutNumber}, so that consumers converge on one reader. */
    CutReader findOrOpenReader(ShardSet shards, long cutNumber) {
        for (CutReader reader : readers) {
            if (reader.canServe(shards, cutNumber)) {
                return reader;
            }
        }
        readers.add(new CutReader(shards, cutNumber, this));
        return readers.getLast();
    }

    void detachConsumer(CutReader reader, CutCursor consumer) {
        if (reader.removeConsumer(consumer)) {
            readers.remove(reader);
        }
    }
}
