package io.lockstep.view;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.view.memory.ViewHeap;
import io.lockstep.view.memory.ViewMemory;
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
            ReplicaAdmission admission,
            ViewMemory sizes,
            TuningConfig tuning) {
        EventLoop loop = runtime.loop(Service.VIEW.lane());
        var memory = new MemoryBudget(sizes);
        var heap = new ViewHeap(sizes.heapBytes(), runtime);
        var published = new PublishedReplicas(
                heap.offeredBlocks,
                (tables, cause) -> loop.execute(() -> requireNonNull(writer).onCorruption(tables, cause)));
        readService = new ReadService(runtime, cluster, published, memory.getReclaimer(), heap, tuning);
        loop.execute(() -> {
            var started = new ViewWriter(runtime, cluster, memory, heap, admission, published);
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
