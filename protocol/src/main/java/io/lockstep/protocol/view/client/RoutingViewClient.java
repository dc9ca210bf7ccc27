package io.lockstep.protocol.view.client;

import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.EncodedShape;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ViewClient;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.rpc.SharedCallQueues;
import io.lockstep.sql.SqlException;
import io.lockstep.storage.ByteKey;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads from the local replica when it can answer, and otherwise from the best reachable one. */
public final class RoutingViewClient implements ViewClient {

    /** What the clients of all loops of a node share: the batches of forwarded reads, and the reads that wait alone. Thread-safe. */
    public static final class NodeState {
        final SharedCallQueues queues = new SharedCallQueues();
        final Set<Long> awaitedDataflowIds = ConcurrentHashMap.newKeySet();
    }

    private final int lane;
    private final LocalViews localViews;
    private final ReplicaRouter router;
    private final SharedReads sharedReads;
    private final CutPins pins;

    public RoutingViewClient(NodeRuntime runtime, int lane, ClusterView cluster, LocalViews localViews) {
        this(runtime, lane, cluster, localViews, new NodeState());
    }

    public RoutingViewClient(
            NodeRuntime runtime, int lane, ClusterView cluster, LocalViews localViews, NodeState nodeState) {
        this.lane = lane;
        this.localViews = localViews;
        RpcEndpoint rpc = RpcEndpoint.bindClient(runtime.network(), lane);
        router = new ReplicaRouter(rpc, cluster, runtime.network().getPeerHealth(), nodeState);
        sharedReads = new SharedReads(router);
        pins = new CutPins(rpc.endpoint());
    }

    @Override
    public PreparedRead prepare(EncodedShape shape) {
        return new RoutedShape(shape);
    }

    @Override
    public long getPreferredCut() {
        return router.getPreferredCut();
    }

    @Override
    public Cancellable pinCut(long cut) {
        return pins.add(
                cut,
                () -> router.cluster.metadata().nodes().values().stream()
                        .filter(node -> node.hasRole(Role.VIEW))
                        .map(ClusterNode::nodeId)
                        .toList());
    }

    private final class RoutedShape implements PreparedRead {
        private final long dataflowId;
        private final LocalViews.LocalRead localRead;
        private final ByteKey encodedShape;

        RoutedShape(EncodedShape encoded) {
            dataflowId = encoded.shape().dataflowId();
            localRead = (encoded.isSmall() ? localViews : LocalViews.NONE).prepare(lane, encoded.shape());
            encodedShape = encoded.bytes();
        }

        @Override
        public @Nullable Page tryRead(ReadRequest request, CutPreference preference, ByteWriter output) {
            Page page = localRead.tryRead(request, preference, false, output);
            return page != null ? page : tryFallbacks(request, preference, output);
        }

        private @Nullable Page tryFallbacks(ReadRequest request, CutPreference preference, ByteWriter output) {
            Page shared = sharedReads.findResult(createQuery(request, preference));
            if (shared != null) {
                output.writeBytes(shared.rows());
                return new Page(shared.cut(), shared.rowCount(), new byte[0], null);
            }
            if (router.shouldRefuse(dataflowId, request)) {
                throw new SqlException(ReadErrors.TOO_MANY_FORWARDED_READS);
            }
            return router.acceptsLag(dataflowId) ? localRead.tryRead(request, preference, true, output) : null;
        }

        @Override
        public @Nullable LoopFuture<Boolean> awaitLocalCut(ReadRequest request, long timeoutNanos) {
            return router.isStableElsewhere(request)
                    ? null
                    : localRead.awaitCut(request, router.acceptsLag(dataflowId), timeoutNanos);
        }

        @Override
        public LoopFuture<Page> read(
                ReadRequest request, CutPreference preference, long timeoutNanos, LagPolicy lagPolicy) {
            return sharedReads.read(createQuery(request, preference), timeoutNanos, lagPolicy);
        }

        @Override
        public Cancellable pinCut(ReadRequest request) {
            return pins.add(request.cut(), () -> {
                Dataflow dataflow = router.cluster.metadata().dataflows().get(dataflowId);
                return dataflow == null
                        ? List.of()
                        : router
                                .listCandidates(dataflow.viewNodeIds().get(request.partition()), router.loop.nowNanos())
                                .stream()
                                .map(link -> link.nodeId)
                                .toList();
            });
        }

        private ViewQuery createQuery(ReadRequest request, CutPreference preference) {
            return ViewQuery.of(dataflowId, encodedShape, request, preference, router.hasLaggingIndex());
        }
    }
}
