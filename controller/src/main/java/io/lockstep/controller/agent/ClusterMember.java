package io.lockstep.controller.agent;

import static java.util.Objects.requireNonNull;

import io.lockstep.controller.feed.ClusterIdentity;
import io.lockstep.controller.feed.CommitList;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.feed.NodeSpeed;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.StatusReporter;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.PeerAdmission;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers this process with the controller, and then runs its feed and its status reporting. */
public final class ClusterMember {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterMember.class);
    private static final int JOIN_ATTEMPTS_PER_WARNING = 50;

    private record Session(MutableClusterView view, ClusterFeed feed, NodeReporter reporter, LinkDelayProbe links) {}

    private final NodeRuntime runtime;
    private final List<ReplicationHost> replicationHosts;
    private final NodeDescriptor descriptor;
    private final Runnable onJoined;
    private final Endpoint endpoint;
    private final MetadataDecoder decoder;
    private final long incarnation;
    private final Set<Integer> contactNodeIds;
    private volatile @Nullable Session session;
    private @Nullable ClusterIdentity storedIdentity;
    private Runnable identityListener = () -> {};
    private boolean savingIdentity;
    private int joinAttemptCount;
    private long predecessor;

    /** Must be called on lane 0, where {@code onJoined} later runs. */
    public ClusterMember(
            NodeRuntime runtime,
            List<ReplicationHost> replicationHosts,
            NodeDescriptor descriptor,
            List<Integer> contactIds,
            @Nullable ClusterIdentity storedIdentity,
            Runnable onJoined) {
        this.runtime = runtime;
        this.replicationHosts = replicationHosts;
        this.descriptor = descriptor;
        this.storedIdentity = storedIdentity;
        this.onJoined = onJoined;
        this.contactNodeIds = new TreeSet<>(contactIds);
        Address address = Service.CLUSTER_FEED.addressOn(runtime.nodeId());
        this.endpoint =
                RpcEndpoint.bind(runtime.network(), address, this::onMessage).endpoint();
        this.decoder = new MetadataDecoder(endpoint.loop());
        this.incarnation = endpoint.loop().random().nextLong();
        if (storedIdentity != null) {
            storedIdentity.controllerHosts().forEach(this::addContact);
        }
        endpoint.loop().execute(this::tick);
    }

    public ClusterView clusterView() {
        return getSession().view();
    }

    public List<ReplicaProgress> listProgress() {
        return getSession().reporter().listProgress();
    }

    public StatusReporter statusReporter() {
        return getSession().reporter();
    }

    /** Returns whether the identity file names the controller's current placement. */
    public boolean isIdentityStored() {
        return createIdentity().matches(storedIdentity);
    }

    /** Runs {@code listener} on lane 0 after each write of the identity file. */
    public void setIdentityListener(Runnable listener) {
        identityListener = listener;
    }

    /** Sets the source of {@link NodeStatus#unstoredCutCount}, which is called on lane 0. */
    public void setUnstoredCutCounter(LongSupplier counter) {
        getSession().reporter().setUnstoredCutCounter(counter);
    }

    /** Stops serving for good, and reports it, so that no schema change waits for this process. Must be called on lane 0. */
    public void releaseLease() {
        getSession().feed().releaseLease();
    }

    /** Also sends joins to {@code nodeIds}, whose addresses the network knows. */
    public void addContactIds(List<Integer> nodeIds) {
        contactNodeIds.addAll(nodeIds);
    }

    public boolean hasJoined() {
        return session != null;
    }

    /** Returns whether the feed is connected, the node has a lease, and every registered role has caught up. Thread-safe. */
    public boolean isCaughtUp() {
        Session current = session;
        return current != null
                && current.view().isStatusConfirmed(endpoint.loop().nowNanos())
                && current.reporter().isCaughtUp();
    }

    /** Passes whether all shard replicas of this node have applied {@code cut}. The call and {@code onResult} run on lane 0. */
    public void checkApplied(Cut cut, Consumer<Boolean> onResult) {
        getSession().reporter().checkApplied(cut, onResult);
    }

    private Session getSession() {
        return requireNonNull(session, "the node has not joined its cluster yet");
    }

    private void tick() {
        endpoint.loop().schedule(ClusterFeed.HEARTBEAT_INTERVAL_NANOS, this::tick);
        Session current = session;
        if (current != null) {
            ClusterMetadata metadata = current.view().metadata();
            ClusterNode registered = metadata.nodes().get(runtime.nodeId());
            if (registered != null && registered.incarnation() != incarnation) {
                runtime.halt(new IllegalStateException(PeerAdmission.describeReplacement(
                        runtime.nodeId(), registered.descriptor().peerAddress())));
                return;
            }
            saveIdentity();
        }
        if (isCaughtUp()) {
            replicationHosts.forEach(ReplicationHost::finishRecovery);
        }
        if (current != null
                && current.view().isConnected()
                && isRegistered(current.view().metadata())) {
            joinAttemptCount = 0;
        } else {
            sendJoin();
        }
    }

    private void sendJoin() {
        if (++joinAttemptCount % JOIN_ATTEMPTS_PER_WARNING == 0) {
            LOG.warn(
                    "Waiting for a controller leader through nodes {}; a new cluster needs all its initial nodes",
                    contactNodeIds);
        } else if (session != null) {
            // Heartbeats normally restore contact. A join, which costs the complete metadata, is the last resort.
            return;
        }
        contactNodeIds.forEach(this::sendJoinTo);
    }

    private void sendJoinTo(int nodeId) {
        long clusterId = storedIdentity == null ? 0 : storedIdentity.clusterId();
        endpoint.send(
                Service.CONTROLLER.addressOn(nodeId),
                new FeedMessage.Join(
                        descriptor,
                        incarnation,
                        clusterId,
                        predecessor,
                        storedIdentity == null ? 0 : storedIdentity.historyNumber()));
    }

    /** Also sends joins to {@code contact}. */
    public void addContact(NodeDescriptor contact) {
        if (contactNodeIds.add(contact.nodeId())) {
            runtime.network().setPeerAddress(contact.nodeId(), contact.peerAddress());
        }
    }

    private boolean isRegistered(ClusterMetadata metadata) {
        ClusterNode node = metadata.nodes().get(runtime.nodeId());
        return node != null && node.incarnation() == incarnation;
    }

    private void onMessage(Address sender, Message message, Consumer<Message> responder) {
        Session current = session;
        if (message instanceof FeedMessage.Redirect(NodeDescriptor leader)) {
            addContact(leader);
        } else if (message instanceof FeedMessage.JoinRefused refusal && refusal.incarnation() == incarnation) {
            runtime.halt(new IllegalStateException(refusal.reason()));
        } else if (message instanceof FeedMessage.JoinChallenge challenge) {
            // A process that has been registered must not displace its successor.
            if (challenge.incarnation() == incarnation && current == null) {
                predecessor = challenge.predecessor();
                sendJoinTo(sender.nodeId());
            }
        } else if (message instanceof FeedMessage.CompleteState state) {
            onCompleteState(sender, state);
        } else if (current != null) {
            dispatch(current, sender, message, responder);
        }
    }

    private void onCompleteState(Address sender, FeedMessage.CompleteState state) {
        ClusterMetadata known = hasJoined() ? clusterView().metadata() : null;
        if (known != null && known.version() >= state.update().metadataVersion()) {
            getSession().feed().onUpdate(sender, state.update());
            return;
        }
        decoder.decode(state.metadata(), known == null ? null : known.catalog(), metadata -> {
            if (hasJoined()) {
                getSession().feed().onCompleteState(sender, metadata, state.update());
            } else {
                startSession(sender, metadata, state.update());
            }
        });
    }

    private void dispatch(Session session, Address sender, Message message, Consumer<Message> responder) {
        switch (message) {
            case FeedMessage.Update update -> session.feed().onUpdate(sender, update);
            case FeedMessage.Heartbeat heartbeat -> session.feed().onHeartbeat(sender.nodeId(), heartbeat);
            case FeedMessage.LeaseRequest request -> session.feed().lease().answerRequest(sender, request);
            case FeedMessage.LeaseGrant grant -> session.feed().lease().onGrant(sender, grant);
            case FeedMessage.FetchUpdate request -> session.feed().onFetchUpdate(sender.nodeId(), request);
            case FeedMessage.Ping ping ->
                endpoint.send(sender, new FeedMessage.Pong(ping.incarnation(), ping.sentNanos()));
            case FeedMessage.Pong pong -> session.links().onPong(sender.nodeId(), pong);
            case FeedMessage.ConfirmCommits _ -> {
                long clusterId = session.view().metadata().clusterId();
                session.reporter()
                        .confirmCommits(commits -> responder.accept(
                                new FeedMessage.GroupReport(clusterId, CommitList.of(commits), List.of())));
            }
            default ->
                LOG.warn("Ignoring unexpected {} from {}", message.getClass().getName(), sender);
        }
    }

    /** Accepts only metadata that contains this process, so roles never act on a placement older than their disk. */
    private void startSession(Address sender, ClusterMetadata metadata, FeedMessage.Update update) {
        if (update.baseCut() == null || !isRegistered(metadata)) {
            return;
        }
        runtime.network().getAdmission().adoptClusterId(metadata.clusterId());
        MutableClusterView view = new MutableClusterView(metadata, update.baseCut(), incarnation);
        NodeReporter reporter = new NodeReporter(endpoint, runtime, view, replicationHosts);
        Gauge.builder("lockstep.view.lag.seconds", reporter::computeViewLagSeconds)
                .register(runtime.metrics());

        LinkDelayProbe links = new LinkDelayProbe(endpoint, view);
        Gauge.builder("lockstep.link.delay.seconds", () -> links.getDelayNanos() / 1e9)
                .register(runtime.metrics());
        SpeedProbe speed = new SpeedProbe(runtime, endpoint.loop());
        Supplier<NodeSpeed> speeds =
                () -> new NodeSpeed(speed.getStallPercent(), speed.getLoopDelayNanos(), links.getDelayNanos());
        Gauge.builder("lockstep.loop.delay.seconds", () -> speed.getLoopDelayNanos() / 1e9)
                .register(runtime.metrics());
        ClusterFeed feed = new ClusterFeed(
                endpoint,
                runtime,
                view,
                () -> reporter.createCompleteStatus(incarnation, speeds.get()),
                buildingIds -> reporter.createBuildStatus(incarnation, speeds.get(), buildingIds));
        feed.onUpdate(sender, update);
        session = new Session(view, feed, reporter, links);
        saveIdentity();
        view.addMetadataListener(endpoint.loop(), this::saveIdentity);
        LOG.info(
                "Joined cluster {} at cut {}",
                Long.toHexString(metadata.clusterId()),
                view.latestCut().number());
        onJoined.run();
    }

    private ClusterIdentity createIdentity() {
        return ClusterIdentity.create(descriptor, clusterView().metadata());
    }

    private void saveIdentity() {
        ClusterIdentity identity = createIdentity();
        if (savingIdentity || identity.matches(storedIdentity)) {
            return;
        }
        savingIdentity = true;
        endpoint.loop()
                .runBlocking(
                        () -> identity.save(runtime.disk()),
                        saved -> {
                            storedIdentity = saved;
                            savingIdentity = false;
                            identityListener.run();
                            saveIdentity();
                        },
                        failure -> {
                            LOG.warn("Cannot store the cluster identity; retrying: {}", failure.toString());
                            savingIdentity = false;
                        });
    }
}
