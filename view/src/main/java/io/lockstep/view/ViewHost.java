package io.lockstep.view;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.view.read.ReadService;
import io.lockstep.view.replica.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** The view role of one node: one writer on its own lane, and readers on every event loop. Thread-safe. */
public final class ViewHost implements LocalViews {
    private final ReadService readService;
    private volatile @Nullable ViewWriter writer;

    /** Starts the replicas that are placed on this node. */
    public ViewHost(
            NodeRuntime runtime,
            ClusterView cluster,
            StatusReporter reporter,
            StateStoreFactory stores,
            long memoryBudgetBytes,
            TuningConfig tuning) {
        EventLoop loop = runtime.loop(Service.VIEW.lane());
        var memory = new MemoryBudget(memoryBudgetBytes);
        var published = new PublishedReplicas(
                (tables, cause) -> loop.execute(() -> requireNonNull(writer).onCorruption(tables, cause)));
        readService = new ReadService(runtime, cluster, published, memory.getReclaimer(), tuning);
        loop.execute(() -> {
            var started = new ViewWriter(runtime, cluster, stores, memory, published, readService::onCutPublished);
            reporter.addProgressSource(started::listProgress);
            writer = started;
        });
    }

    public boolean isCaughtUp() {
        ViewWriter current = writer;
        return current != null && current.isCaughtUp();
    }

    @Override
    public LocalRead prepare(int lane, ReadShape shape) {
        return readService.prepare(lane, shape);
    }
}
