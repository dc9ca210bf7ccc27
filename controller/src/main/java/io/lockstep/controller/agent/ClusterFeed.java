package io.lockstep.controller.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.feed.FeedMessage.Heartbeat;
import io.lockstep.controller.feed.FeedMessage.Update;
import io.lockstep.controller.feed.FeedPublisher;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.feed.RelayTree;
import io.lockstep.controller.state.MetadataDelta;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.CutCodec;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Network;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.PeerAdmission.Registration;
import io.lockstep.runtime.WriteStage;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Follows the controller's log into the {@link ClusterView}, relays it to child nodes, and sends heartbeats upward. */
final class ClusterFeed {
    static final long HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private static final long MIN_HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
    private static final long CATCH_UP_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    private record StatusKey(int nodeId, boolean isComplete) {}

    private final Endpoint endpoint;
    private final EventLoop loop;
    private final Network network;
    private final Timer cutTimer;
    private final MutableClusterView view;
    private final Supplier<NodeStatus> completeStatusSource;
    private final Function<Set<Long>, NodeStatus> buildStatusSource;
    private final FeedPublisher publisher;
    private final Upstream upstream;
    private final ServingLease lease;
    private final Map<StatusKey, NodeStatus> unsentStatuses = new LinkedHashMap<>();
    private final Set<Long> buildingDataflowIds = new HashSet<>();
    private Cancellable heartbeatTimer = Cancellable.NONE;
    private long schemaChangeNanos;
    private long nextCompleteStatusNanos;
    private long nextCatchUpNanos;

    ClusterFeed(
            Endpoint endpoint,
            NodeRuntime runtime,
            MutableClusterView view,
            Supplier<NodeStatus> completeStatusSource,
            Function<Set<Long>, NodeStatus> buildStatusSource) {
        this.endpoint = endpoint;
        this.loop = endpoint.loop();
        this.network = runtime.network();
        this.cutTimer = WriteStage.CUT.registerTimer(runtime.metrics());
        this.view = view;
        this.completeStatusSource = completeStatusSource;
        this.buildStatusSource = buildStatusSource;
        this.publisher =
                new FeedPublisher(endpoint, view.metadata(), view.latestCut(), view::findCut, view::viewBacklog);
        this.upstream = new Upstream(loop, network.getPeerHealth());
        this.lease = new ServingLease(endpoint, view, upstream);
        this.schemaChangeNanos = loop.nowNanos();
        this.nextCompleteStatusNanos = loop.nowNanos();
        this.nextCatchUpNanos = loop.nowNanos();
        registerAddresses(view.metadata().nodes().values(), view.metadata().version());
        updateParents();
        updateCommitReporting();
        scheduleHeartbeat(0);
    }

    ServingLease lease() {
        return lease;
    }

    void releaseLease() {
        view.releaseLease();
        scheduleHeartbeat(0);
    }

    void onFetchUpdate(int nodeId, FeedMessage.FetchUpdate request) {
        publisher.sendUpdate(nodeId, request.metadataVersion(), request.cutNumber(), Upstream.DISCONNECTED_NANOS);
    }

    void onHeartbeat(int nodeId, Heartbeat heartbeat) {
        heartbeat.statuses().forEach(this::enqueueStatus);
        publisher.answerHeartbeat(nodeId, heartbeat, upstream.getAgeNanos());
    }

    void onCompleteState(Address sender, ClusterMetadata metadata, Update update) {
        if (metadata.clusterId() == view.metadata().clusterId()
                && metadata.version() > view.metadata().version()) {
            registerAddresses(metadata.nodes().values(), metadata.version());
            publishMetadata(metadata, List.of());
        }
        onUpdate(sender, update);
    }

    void onUpdate(Address sender, Update update) {
        if (update.clusterId() != view.metadata().clusterId()) {
            return;
        }
        view.publishViewBacklog(update.viewBacklog());
        List<MetadataDelta> deltas =
                update.metadataVersion() > view.metadata().version() ? applyMetadata(update) : List.of();
        if (update.metadataVersion() <= view.metadata().version() && applyCuts(update)) {
            upstream.recordUpdate(sender, update.ageNanos());
            view.setConnected(upstream.isConnected());
        } else if (loop.nowNanos() >= nextCatchUpNanos) {
            nextCatchUpNanos = loop.nowNanos() + CATCH_UP_INTERVAL_NANOS;
            sendHeartbeat(sender, List.of());
        }
        lease.onFeedAdvanced();
        publisher.publish(view.metadata(), deltas, view.latestCut(), upstream.getAgeNanos());
    }

    /** Returns the deltas that were applied. */
    private List<MetadataDelta> applyMetadata(Update update) {
        ClusterMetadata metadata = view.metadata();
        List<MetadataDelta> applied = new ArrayList<>();
        for (MetadataDelta delta : update.deltas()) {
            if (delta.version() == metadata.version() + 1) {
                metadata = delta.applyTo(metadata);
                registerAddresses(delta.nodes(), delta.version());
                applied.add(delta);
            }
        }
        if (metadata.version() > view.metadata().version()) {
            publishMetadata(metadata, applied);
        }
        return applied;
    }

    private void publishMetadata(ClusterMetadata metadata, List<MetadataDelta> deltas) {
        ClusterMetadata previous = view.metadata();
        view.publishMetadata(metadata);
        updateCommitReporting();
        List<Long> addedIds = deltas.stream()
                .flatMap(delta -> delta.dataflows().stream())
                .filter(dataflow -> !previous.dataflows().containsKey(dataflow.id())
                        && !dataflow.definition().isChangeFeed())
                .map(Dataflow::id)
                .toList();
        buildingDataflowIds.addAll(addedIds);
        buildingDataflowIds.removeIf(id -> {
            Dataflow dataflow = metadata.dataflows().get(id);
            return dataflow == null || dataflow.state() != Dataflow.State.BUILDING;
        });
        boolean schemaChanged =
                metadata.catalog().version() != previous.catalog().version() || !addedIds.isEmpty();
        if (schemaChanged) {
            schemaChangeNanos = loop.nowNanos();
        }
        boolean treeChanged =
                metadata.controller().leaderId() != previous.controller().leaderId()
                        || !metadata.nodes().equals(previous.nodes());
        if ((treeChanged && updateParents()) || schemaChanged) {
            scheduleHeartbeat(0);
        }
    }

    /** Returns false if cuts are missing between the latest one and those of {@code update}. */
    private boolean applyCuts(Update update) {
        Cut base = update.baseCut() != null ? update.baseCut() : view.findCut(update.baseCutNumber());
        if (base == null) {
            return update.baseCutNumber() < view.latestCut().number();
        }
        publishIfNew(base);
        CutCodec.decode(base, update.cuts()).forEach(this::publishIfNew);
        return true;
    }

    private void publishIfNew(Cut cut) {
        if (cut.number() > view.latestCut().number()) {
            view.cutArrivals().recordArrival(cut.number(), loop.nowNanos());
            view.publishCut(cut);
            if (WriteStage.isSampled(cut.number())
                    && view.metadata().controller().leaderId()
                            == endpoint.address().nodeId()) {
                cutTimer.record(loop.wallClockMicros() - cut.timeMicros(), MICROSECONDS);
            }
        }
    }

    private void registerAddresses(Collection<ClusterNode> nodes, long metadataVersion) {
        for (ClusterNode node : nodes) {
            String address = node.descriptor().peerAddress();
            network.setPeerAddress(node.nodeId(), address);
            if (node.nodeId() != endpoint.address().nodeId() || node.incarnation() == view.incarnation()) {
                network.getAdmission().recordRegistration(node.nodeId(), new Registration(address, metadataVersion));
            }
        }
    }

    private boolean updateParents() {
        return upstream.setParents(
                new RelayTree(view.metadata()).listParents(endpoint.address().nodeId()));
    }

    private void updateCommitReporting() {
        ClusterMetadata metadata = view.metadata();
        upstream.setReportsCommits(
                metadata.listShardHostIds().contains(endpoint.address().nodeId()));
    }

    private void scheduleHeartbeat(long delayNanos) {
        heartbeatTimer.cancel();
        heartbeatTimer = loop.schedule(delayNanos, this::sendHeartbeats);
    }

    private void enqueueStatus(NodeStatus status) {
        unsentStatuses.put(new StatusKey(status.nodeId(), status.isComplete()), status);
    }

    /** The frequent heartbeats after a schema change must not grow with the number of views. */
    private NodeStatus createStatus() {
        if (loop.nowNanos() - nextCompleteStatusNanos < 0) {
            return buildStatusSource.apply(buildingDataflowIds);
        }
        nextCompleteStatusNanos = loop.nowNanos() + HEARTBEAT_INTERVAL_NANOS / 2;
        return completeStatusSource.get();
    }

    private void sendHeartbeats() {
        if (upstream.mayRelayOwnStatus()) {
            enqueueStatus(createStatus());
        } else {
            List<NodeStatus> ownStatus = List.of(createStatus());
            listControllerAddresses().forEach(address -> sendHeartbeat(address, ownStatus));
        }
        List<NodeStatus> statuses = List.copyOf(unsentStatuses.values());
        unsentStatuses.clear();
        Address healthyParent = upstream.findHealthyParent();
        Set<Address> destinations = new LinkedHashSet<>(upstream.parentAddresses());
        if (healthyParent == null) {
            destinations.addAll(listControllerAddresses());
        }
        for (Address destination : destinations) {
            sendHeartbeat(
                    destination, healthyParent == null || destination.equals(healthyParent) ? statuses : List.of());
        }
        view.setConnected(upstream.isConnected());
        // DDL waits for statuses, so they are frequent just after a schema change and then back off.
        long delayNanos = (loop.nowNanos() - schemaChangeNanos) / 3;
        scheduleHeartbeat(Math.clamp(delayNanos, MIN_HEARTBEAT_INTERVAL_NANOS, HEARTBEAT_INTERVAL_NANOS));
    }

    private List<Address> listControllerAddresses() {
        return view.metadata().controller().hostNodeIds().stream()
                .map(Service.CONTROLLER::addressOn)
                .toList();
    }

    private void sendHeartbeat(Address destination, List<NodeStatus> statuses) {
        boolean treeChild = upstream.parentAddresses().contains(destination);
        endpoint.send(
                destination,
                new Heartbeat(view.metadata().version(), view.latestCut().number(), treeChild, statuses));
    }
}
