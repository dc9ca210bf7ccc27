package io.lockstep.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.agent.ClusterBootstrap;
import io.lockstep.controller.agent.ClusterMember;
import io.lockstep.controller.agent.ClusterMetrics;
import io.lockstep.controller.agent.DeadlockDetector;
import io.lockstep.controller.feed.ClusterIdentity;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.leader.LeaderAnnouncement;
import io.lockstep.controller.recovery.CatalogExchange;
import io.lockstep.controller.recovery.SchemaRecorder;
import io.lockstep.controller.recovery.SequenceCheckpoint;
import io.lockstep.controller.recovery.SurvivorDiscovery;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.PeerAdmission;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The controller module's presence on every node: its membership in the cluster and, while the placement says so, a
 * replica of the controller. Everything runs on lane 0.
 */
public final class ControllerHost {
    private static final long MEMBERSHIP_CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final long LOCK_WAIT_EXPIRY_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** Spans two {@link LeaderAnnouncement}s and a reconnection. */
    private static final long LISTENING_NANOS = MILLISECONDS.toNanos(1500);

    private final NodeRuntime runtime;
    private final ClusterBootstrap bootstrap;
    private final SurvivorDiscovery discovery;
    private final CreationMarker creationMarker;
    private final ControllerReplica replica;
    private final SchemaRecorder schemaRecorder;
    private final ClusterMember member;
    private final RpcEndpoint rpc;
    private final DeadlockDetector deadlocks;

    /** The controller's voters according to the best source before the metadata. */
    private List<Integer> knownVoters;

    private @Nullable CatalogExchange catalogExchange;

    private ControllerHost(
            NodeRuntime runtime,
            List<ReplicationHost> replicationHosts,
            ClusterBootstrap bootstrap,
            NodeDescriptor descriptor,
            Consumer<ControllerHost> onJoined)
            throws IOException {
        ClusterIdentity identity = ClusterIdentity.load(runtime.disk());
        if (identity != null && identity.nodeId() != runtime.nodeId()) {
            throw new IOException("the data directory belongs to node %d, not node %d"
                    .formatted(identity.nodeId(), runtime.nodeId()));
        }
        PeerAdmission admission = runtime.network().getAdmission();
        admission.configure(bootstrap.seedIds(), reason -> runtime.halt(new IllegalStateException(reason)));
        if (identity != null) {
            admission.adoptClusterId(identity.clusterId());
            // A forced recovery may continue from metadata that has older addresses.
            if (!bootstrap.acceptDataLoss()) {
                identity.restoreRegistrations(admission, descriptor.peerAddress());
            }
        }
        ReplicationHost replication = replicationHosts.getFirst();
        this.runtime = runtime;
        this.bootstrap = bootstrap;
        this.rpc = RpcEndpoint.bind(runtime.network(), Service.CONTROLLER.addressOn(runtime.nodeId()), this::onRequest);
        this.schemaRecorder = new SchemaRecorder(rpc.endpoint().loop(), runtime.disk());
        this.deadlocks = new DeadlockDetector(rpc.endpoint().loop());
        this.discovery = new SurvivorDiscovery(runtime, rpc, replicationHosts, bootstrap, descriptor, identity);
        this.creationMarker = new CreationMarker(runtime.disk(), rpc.endpoint().loop());
        if (identity != null) {
            creationMarker.retire();
        }
        this.replica = new ControllerReplica(runtime, replication, rpc, bootstrap, discovery, creationMarker);
        this.member = new ClusterMember(runtime, replicationHosts, descriptor, bootstrap.seedIds(), identity, () -> {
            replica.onNodeJoined(new ShardClient(runtime, Service.CONTROLLER.lane(), clusterView()));

            startSchemaRecorder(descriptor);
            followPlacement();
            clusterView().addMetadataListener(rpc.endpoint().loop(), this::followPlacement);
            ClusterMetrics.register(
                    runtime.metrics(), clusterView(), rpc.endpoint().loop());

            statusReporter()
                    .addCaughtUpCondition(new UpgradeReadiness(rpc.endpoint().loop(), clusterView())::isReady);
            onJoined.accept(this);
        });
        member.setIdentityListener(() -> {
            creationMarker.retire();
            followPlacement();
        });
        expireLockWaits();
        knownVoters = identity == null ? bootstrap.seedIds() : identity.controllerVoters();
        boolean hasLog = replication.listStoredGroupIds().contains(GroupPlacement.CONTROLLER_GROUP_ID);
        boolean isSoleVoter = knownVoters.equals(List.of(runtime.nodeId()));
        if (identity == null && !hasLog && knownVoters.contains(runtime.nodeId()) && !creationMarker.allowsCreation()) {
            LoggerFactory.getLogger(ControllerHost.class)
                    .info(
                            "Node {} is a seed without data, and waits for its cluster. To create a new cluster, put an empty file named {} in the data directory of one seed",
                            runtime.nodeId(),
                            CreationMarker.FILE_NAME);
        }
        // A sole voter would continue without a cluster that has grown beyond it.
        if (!bootstrap.acceptDataLoss() && identity != null && isSoleVoter) {
            rpc.endpoint().loop().schedule(LISTENING_NANOS, () -> startFromLocalKnowledge(hasLog));
        } else {
            startFromLocalKnowledge(hasLog);
        }
    }

    /**
     * Starts to join the cluster. Once the first metadata and cut have arrived, {@code onJoined} runs on lane 0 and
     * creates the node's other roles. Thread-safe.
     *
     * @param replicationHosts one per shard lane; the first also runs the controller's group
     */
    public static void start(
            NodeRuntime runtime,
            List<ReplicationHost> replicationHosts,
            ClusterBootstrap bootstrap,
            NodeDescriptor descriptor,
            Consumer<ControllerHost> onJoined) {
        runtime.loop(Service.CONTROLLER.lane()).execute(() -> {
            try {
                new ControllerHost(runtime, replicationHosts, bootstrap, descriptor, onJoined);
            } catch (IOException e) {
                runtime.halt(e);
            }
        });
    }

    /** See {@link ClusterMember#releaseLease}. */
    public void releaseLease() {
        member.releaseLease();
    }

    public ClusterView clusterView() {
        return member.clusterView();
    }

    /** Returns the progress of this node's projector and view replicas. Thread-safe. */
    public List<ReplicaProgress> listProgress() {
        return member.listProgress();
    }

    public StatusReporter statusReporter() {
        return member.statusReporter();
    }

    /** Returns whether the feed is connected and all conditions of the status reporter hold. Thread-safe. */
    public boolean isCaughtUp() {
        return member.isCaughtUp();
    }

    private void expireLockWaits() {
        deadlocks.removeExpiredWaits();
        rpc.endpoint().loop().schedule(LOCK_WAIT_EXPIRY_INTERVAL_NANOS, this::expireLockWaits);
    }

    private void startSchemaRecorder(NodeDescriptor descriptor) {
        catalogExchange = new CatalogExchange(rpc.endpoint(), clusterView(), schemaRecorder::saveSchema);
        if (descriptor.roles().contains(Role.SHARD)) {
            schemaRecorder.start(member, catalogExchange);
        }
    }

    /** The controller must run before any metadata can arrive. */
    private void startFromLocalKnowledge(boolean hasLog) {
        if (!member.hasJoined() && (hasLog || knownVoters.contains(runtime.nodeId()))) {
            startReplica(replica.pollUnansweredQueries());
        }
        scheduleMembershipCheck();
    }

    /** With an old disk or stale metadata this node may be a member without knowing it, and peers wait for its reply. */
    private void scheduleMembershipCheck() {
        rpc.endpoint().loop().schedule(MEMBERSHIP_CHECK_INTERVAL_NANOS, () -> {
            creationMarker.refresh();
            List<Integer> queryingIds = replica.pollUnansweredQueries();
            if (member.hasJoined() && clusterView().isConnected()) {
                followPlacement();
            } else if (!queryingIds.isEmpty()) {
                startReplica(queryingIds);
            }
            scheduleMembershipCheck();
        });
    }

    /** {@code queryingIds} are the nodes that have taken this one for a member. */
    private void startReplica(List<Integer> queryingIds) {
        List<Integer> voters =
                member.hasJoined() ? clusterView().metadata().controller().voters() : knownVoters;
        if (member.hasJoined() || replica.isStarted() || !bootstrap.acceptDataLoss()) {
            replica.start(
                    voters,
                    Stream.concat(voters.stream(), queryingIds.stream())
                            .distinct()
                            .toList());
            return;
        }
        discovery.discoverSurvivors(List.of(), survivors -> {
            List<Integer> holderIds = survivors.listHolderIds(GroupPlacement.CONTROLLER_GROUP_ID);
            member.addContactIds(holderIds);
            replica.start(voters, holderIds);
        });
    }

    private void prepareJoin(FeedMessage.Join join) {
        NodeDescriptor node = join.descriptor();
        if (join.clusterId() != 0) {
            discovery.addNode(node.nodeId());
        }
        ClusterMetadata metadata = findMetadata();
        ClusterNode registered = metadata == null ? null : metadata.nodes().get(node.nodeId());
        // The replies must reach a replacement before the metadata has its address.
        if (registered != null
                && !registered.isLive()
                && !registered.descriptor().peerAddress().equals(node.peerAddress())) {
            runtime.network().redirectPeer(node.nodeId(), node.peerAddress());
        }
    }

    private void onAnnouncement(LeaderAnnouncement announcement) {
        announcement.hosts().forEach(member::addContact);
        if (!bootstrap.acceptDataLoss()) {
            knownVoters = announcement.voterIds();
        }
    }

    private @Nullable ClusterMetadata findMetadata() {
        return member.hasJoined() ? clusterView().metadata() : replica.findMetadata();
    }

    private void followPlacement() {
        GroupPlacement placement = clusterView().metadata().controller();
        if (placement.hostNodeIds().contains(runtime.nodeId())) {
            replica.start(placement.voters(), placement.hostNodeIds());
        } else if (member.isIdentityStored()) {
            // Otherwise a restart would find an empty log and the old voters, and could recreate their group.
            replica.stop();
        }
    }

    private void onRequest(Address sender, Message request, Consumer<Message> responder) {
        if (request instanceof SurvivorDiscovery.InventoryRequest inventoryRequest) {
            discovery.answerRequest(
                    sender.nodeId(),
                    inventoryRequest,
                    findMetadata(),
                    schemaRecorder.findSchema(),
                    member.hasJoined(),
                    responder);
            return;
        }
        if (request instanceof LeaderAnnouncement announcement) {
            onAnnouncement(announcement);
            return;
        }
        if (request instanceof ControllerMessage.ReportLockWait report) {
            responder.accept(deadlocks.handleReport(report));
            return;
        }
        if (request instanceof SequenceCheckpoint checkpoint) {
            schemaRecorder.recordCheckpoint(checkpoint);
            return;
        }
        if (request instanceof CatalogExchange.CatalogRequest catalogRequest) {
            if (catalogExchange != null) {
                catalogExchange.answerRequest(sender, catalogRequest);
            }
            return;
        }
        if (request instanceof CatalogExchange.CatalogResponse response) {
            if (catalogExchange != null) {
                catalogExchange.onResponse(response);
            }
            return;
        }
        if (request instanceof FeedMessage.Join join) {
            prepareJoin(join);
        }
        if (replica.handleAsLeader(sender, request, responder)) {
            return;
        }
        responder.accept(ControllerMessage.NOT_LEADER);
        ClusterMetadata metadata = findMetadata();
        if (request instanceof FeedMessage.Join && metadata != null) {
            ClusterNode leader = metadata.nodes().get(metadata.controller().leaderId());
            if (leader != null) {
                rpc.endpoint().send(sender, new FeedMessage.Redirect(leader.descriptor()));
            }
        }
    }
}
