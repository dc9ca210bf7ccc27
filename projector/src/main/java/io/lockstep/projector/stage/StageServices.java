package io.lockstep.projector.stage;

import io.lockstep.projector.output.StreamPublisher;
import io.lockstep.projector.state.StateCache;
import io.lockstep.projector.state.StoreWriter;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.runtime.Disk;
import io.lockstep.storage.StateStore;
import java.util.function.LongSupplier;

/** What all stages of an event loop share. {@code outputRetentionBytes} limits the stored output of each stage. */
public record StageServices(
        ClusterView cluster,
        ControllerClient controller,
        StateStore store,
        StoreWriter writer,
        StateCache cache,
        StreamPublisher publisher,
        StageScheduler scheduler,
        long outputRetentionBytes,
        int maxValueBytes,
        Disk disk,
        LongSupplier usableDiskBytes) {}
