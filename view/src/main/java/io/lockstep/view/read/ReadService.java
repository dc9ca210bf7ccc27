package io.lockstep.view.read;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlException;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.memory.ViewHeap;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves reads of this node's replicas on every event loop, for local callers and for other nodes. */
public final class ReadService implements LocalViews {
    private static final String DATA_EXCEPTION_CLASS = "22";

    final ClusterView cluster;
    final ReadableReplicas replicas;
    final EpochReclaimer reclaimer;
    final ViewHeap heap;
    final TuningConfig tuning;
    private final Counter diskReadCounter;
    private final List<ReadServer> servers = new ArrayList<>();

    public ReadService(
            NodeRuntime runtime,
            ClusterView cluster,
            ReadableReplicas replicas,
            EpochReclaimer reclaimer,
            ViewHeap heap,
            TuningConfig tuning) {
        this.heap = heap;
        this.cluster = cluster;
        this.replicas = replicas;
        this.reclaimer = reclaimer;
        this.tuning = tuning;
        diskReadCounter = runtime.metrics().counter("lockstep.view.disk.reads");
        for (int index = 0; index < runtime.loopCount(); index++) {
            servers.add(new ReadServer(runtime.loop(index), this));
        }
        for (int lane = 0; lane < NodeRuntime.LANE_COUNT; lane++) {
            ReadServer server = getServer(lane);
            RpcEndpoint.bind(
                    runtime.network(),
                    Service.VIEW_READ.addressOn(runtime.nodeId(), lane),
                    (sender, request, responder) -> {
                        if (request instanceof ViewMessage.Read read) {
                            server.onRead(read, sender.nodeId() != runtime.nodeId(), responder);
                        }
                    });
        }
    }

    @Override
    public LocalRead prepare(int lane, ReadShape shape) {
        return getServer(lane).prepare(shape);
    }

    /** Calls {@link GuardedReader#read}, and offers the evicted blocks that it loaded to the cache, unless it is part of a scan. */
    @Nullable
    Page readPage(GuardedReader reader, ShapeReader.ReadableCut readable, ReadRequest request, ByteWriter output) {
        Page page;
        try {
            page = reader.read(readable.program(), readable.tables(), request, readable.cut(), output);
        } catch (SqlException failure) {
            recordFailure(readable, failure);
            throw failure;
        }
        if (page == null) {
            return null;
        }
        if (!request.isExactCut()) {
            readable.tables().recordRead(page.rowCount());
        }
        if (!reader.getLoadedBlocks().isEmpty()) {
            diskReadCounter.increment();
            if (page.next() == null && !readable.program().isAudit) {
                replicas.offerBlocks(reader.getLoadedBlocks());
            }
        }
        return page;
    }

    /** Stored errors are left out, because the replica knows exactly when they end. */
    private static void recordFailure(ShapeReader.ReadableCut readable, SqlException failure) {
        if (failure.error().sqlState().startsWith(DATA_EXCEPTION_CLASS)
                && readable.program().hasInfallibleShape
                && !readable.tables().mayHaveErrors()) {
            readable.tables().getReadFailures().recordFailure(readable.cut());
        }
    }

    private ReadServer getServer(int lane) {
        return servers.get(lane % servers.size());
    }
}
