package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.controller.agent.ServingLease;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.feed.FeedPublisher;
import io.lockstep.controller.feed.RelayTree;
import io.lockstep.controller.leader.dataflow.BacklogMonitor;
import io.lockstep.controller.leader.dataflow.BuildCoordinator;
import io.lockstep.controller.leader.dataflow.CatalogUpgrade;
import io.lockstep.controller.leader.dataflow.CutMerger;
import io.lockstep.controller.leader.dataflow.DataflowHealth;
import io.lockstep.controller.leader.dataflow.DataflowPlacer;
import io.lockstep.controller.leader.dataflow.DataflowSupervisor;
import io.lockstep.controller.leader.dataflow.FanOutMonitor;
import io.lockstep.controller.leader.dataflow.RetentionPolicy;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.RebalancingGate;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.recovery.HistoryRestart;
import io.lockstep.controller.state.ControllerEntry;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.controller.state.CutChain;
import io.lockstep.controller.state.MetadataDelta;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.Network;
import io.lockstep.runtime.PeerAdmission;
import io.lockstep.runtime.SilenceTimer;
import io.lockstep.runtime.VersionRange;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.work.TaskOwner;
import io.lockstep.runtime.work.TaskTracker;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One leadership of the controller: it dispatches requests and runs the periodic work. */
public final class ControllerLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerLeader.class);
    private static final long TICK_NANOS = SilenceTimer.TICK_NANOS;
    private static final long BACKLOG_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final long MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    private final Map<Integer, FeedMessage.Join> pendingJoins = new TreeMap<>();

    private final Endpoint endpoint;
    private final ControllerState committed;
    private final UncommittedState uncommitted;
    private final FeedPublisher publisher;
    private final NodeTracker nodes;
    private final LeaseTracker leases;
    private final ReplicationHost replication;
    private final CapacityMonitor capacities;
    private final DuplicateProcessDetector duplicates;
    private final RebalancingGate rebalancing;
    private final GroupTracker groups;
    private final SessionResources sessions;
    private final ChangeFeeds feeds;

    private final OrphanedTableLocks orphanedLocks;
    private final CommitResolver commitResolver;
    private final DataflowSupervisor supervisor;
    private final RetentionPolicy retention;
    private final FanOutMonitor fanOutMonitor;
    private final BacklogMonitor backlogMonitor;
    private final CutMerger cutMerger;
    private final CommandExecutor commands;
    private final CommandResponses responses;
    private final FreshCutRounds freshCuts;
    private final CutConfirmations confirmations;
    private final StatusQueries queries;
    private final SequenceCheckpoints sequenceCheckpoints;

    /** Takes over {@code committed}, which includes the whole log. {@code log} proposes an entry. */
    public ControllerLeader(
            RpcEndpoint rpc,
            Network network,
            ReplicationHost replication,
            ControllerState committed,
            @Nullable CatalogUpgrade upgrade,
            Supplier<@Nullable ShardClient> shards,
            Consumer<ControllerEntry> log) {

        this.committed = committed;
        this.replication = replication;
        endpoint = rpc.endpoint();
        uncommitted = new UncommittedState(endpoint.loop(), replication, committed, log);
        if (upgrade != null) {
            upgrade.applyTo(uncommitted);
        }
        nodes = new NodeTracker(uncommitted.metadata(), network.getPeerHealth());
        leases = new LeaseTracker(uncommitted, nodes);
        DataflowHealth health = new DataflowHealth(uncommitted.metadata(), nodes);
        fanOutMonitor = new FanOutMonitor(uncommitted, nodes, health);
        backlogMonitor = new BacklogMonitor(uncommitted, committed.cuts(), health, fanOutMonitor);
        cutMerger = new CutMerger(uncommitted, committed.cuts(), health, fanOutMonitor);
        publisher = new FeedPublisher(
                endpoint,
                committed.metadata(),
                committed.cuts().latestCut(),
                committed.cuts()::findCut,
                backlogMonitor::backlog);
        capacities = new CapacityMonitor(uncommitted.metadata(), nodes);
        duplicates = new DuplicateProcessDetector(uncommitted, nodes);
        rebalancing = new RebalancingGate(uncommitted);
        groups = new GroupTracker(uncommitted, nodes, rebalancing, capacities);
        sessions = new SessionResources(uncommitted, nodes);
        DataflowPlacer placer = new DataflowPlacer(uncommitted, nodes, health, rebalancing);
        BuildCoordinator builds = new BuildCoordinator(uncommitted, placer, health);
        supervisor = new DataflowSupervisor(uncommitted, committed.cuts(), builds, placer, health);
        retention = new RetentionPolicy(uncommitted, committed.cuts(), nodes);
        commitResolver = new CommitResolver(uncommitted, builds, shards);
        orphanedLocks = new OrphanedTableLocks(uncommitted, builds, sessions, commitResolver);
        feeds = new ChangeFeeds(uncommitted, committed.cuts(), builds, placer, sessions);
        commands = new CommandExecutor(uncommitted, builds, sessions, feeds);
        responses = new CommandResponses(uncommitted, nodes, leases);
        freshCuts = new FreshCutRounds(rpc, uncommitted);
        confirmations = new CutConfirmations(uncommitted, committed, nodes, leases, freshCuts);
        queries = new StatusQueries(committed, nodes);
        sequenceCheckpoints = new SequenceCheckpoints(endpoint, uncommitted, committed);
        announceLeadership();
        uncommitted.schedule(TICK_NANOS, this::tick);
        uncommitted.schedule(BACKLOG_INTERVAL_NANOS, this::measureBacklog);
        uncommitted.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
    }

    public void onRequest(Address sender, Message request, Consumer<Message> responder) {
        switch (request) {
            case FeedMessage.GroupReport report -> onGroupReport(sender.nodeId(), report);
            case FeedMessage.Heartbeat heartbeat -> {
                heartbeat.statuses().forEach(nodes::recordStatus);
                publisher.answerHeartbeat(sender.nodeId(), heartbeat, 0);
                advanceCommands();
            }
            case FeedMessage.LeaseRequest leaseRequest -> grantLease(sender, leaseRequest);
            case FeedMessage.Join join -> onJoin(sender, join);
            case ControllerMessage.Execute execute
            when !nodes.isRegistered(sender.nodeId(), execute.incarnation()) ->
                responder.accept(new ControllerMessage.RetryLater("this node to rejoin the cluster"));
            // Another leader may have run the command, so this one cannot report that it failed.
            case ControllerMessage.Execute execute
            when wouldBlockLoop(execute.requestId()) ->
                responder.accept(new ControllerMessage.RetryLater("a leader that this command has not stopped before"));
            case ControllerMessage.Execute execute
            when !commitResolver.tryResolve(execute.command()) ->
                responder.accept(
                        new ControllerMessage.RetryLater("the shard that knows whether the transaction committed"));
            case ControllerMessage.Execute(UUID requestId, long _, ControllerCommand command) -> {
                uncommitted
                        .loop()
                        .taskTracker()
                        .runForOwner(
                                new TaskOwner.ControllerRequest(requestId),
                                () -> commands.execute(sender.nodeId(), requestId, command));
                responses.addWaiter(requestId, responder);
                advanceCommands();
            }
            case ControllerMessage.FetchFreshCut(UUID requestId) -> freshCuts.addRequest(requestId, responder);
            case ControllerMessage.ConfirmCut confirmation -> {
                Message response = confirmations.createResponse(confirmation);
                runAfterQuorumConfirms(() -> responder.accept(response));
            }
            case ControllerMessage.FetchCuts(long firstNumber, int maxCount) ->
                responder.accept(queries.fetchCuts(firstNumber, maxCount));
            case ControllerMessage.FetchSequenceCallCounts(List<Integer> sequenceIds) -> {
                // A deposed leader, whose counters may be outdated, cannot commit this cut.
                uncommitted.requireCut();
                uncommitted.runAfterCommit(() -> responder.accept(queries.fetchSequenceCallCounts(sequenceIds)));
            }
            case ControllerMessage.DeferRebalancing _ -> rebalancing.renewHold();
            case ControllerMessage.FetchStatus _ -> responder.accept(queries.fetchStatus());
            default ->
                LOG.warn("Ignoring unexpected {} from {}", request.getClass().getName(), sender);
        }
    }

    private boolean wouldBlockLoop(UUID requestId) {
        TaskOwner owner = new TaskOwner.ControllerRequest(requestId);
        TaskTracker tracker = uncommitted.loop().taskTracker();
        return tracker.wasStuck(owner) || tracker.isBlockingPeer(owner, uncommitted.loop()::nowNanos);
    }

    /** Handles the commit of this leader's oldest uncommitted proposal, after it was applied. */
    public void onCommitted(ControllerEntry.Update update) {
        List<MetadataDelta> deltas = update.delta() == null ? List.of() : List.of(update.delta());
        publisher.publish(committed.metadata(), deltas, committed.cuts().latestCut(), 0);
        sequenceCheckpoints.onCommitted(update);
        uncommitted.onEntryCommitted();
    }

    public void close() {
        uncommitted.close();
        freshCuts.close();
    }

    /** Pushes the new leader hint down the tree, so that no node has to time out first. */
    private void announceLeadership() {
        LOG.info("Leading the controller from cut {}", uncommitted.latestCut().number());
        uncommitted
                .metadata()
                .putGroup(committed
                        .metadata()
                        .controller()
                        .withLeader(endpoint.address().nodeId()));
        new RelayTree(uncommitted.metadata().current()).listFirstLevel().forEach(publisher::subscribe);
    }

    private void onGroupReport(int nodeId, FeedMessage.GroupReport report) {
        if (report.clusterId() == committed.metadata().clusterId()) {
            uncommitted.recordCommits(report.commits());
            report.ledGroups().forEach(leadership -> groups.recordLeadership(nodeId, leadership));
            responses.sendReadyResponses();
        }
    }

    private void grantLease(Address sender, FeedMessage.LeaseRequest request) {
        runAfterQuorumConfirms(() -> endpoint.send(
                sender,
                new FeedMessage.LeaseGrant(
                        request, committed.cuts().latestCut().number(), ServingLease.DURATION_NANOS)));
    }

    /** A deposed leader may lack the latest cuts and schema changes. It never runs {@code task}. */
    private void runAfterQuorumConfirms(Runnable task) {
        requireNonNull(replication.findGroup(GroupPlacement.CONTROLLER_GROUP_ID))
                .readIndex(new ReplicatedGroup.ReadIndexCallback() {
                    @Override
                    public void onConfirmed(LogPosition appliedPosition) {
                        task.run();
                    }

                    @Override
                    public void onNotLeader() {}
                });
    }

    private void advanceCommands() {
        supervisor.advanceBuilds();
        responses.sendReadyResponses();
    }

    /** Joins and liveness changes are batched here, because every node processes every metadata version. */
    private void tick() {
        pendingJoins.values().forEach(this::admitNode);
        pendingJoins.clear();
        nodes.updateLiveness();
        leases.update();
        confirmations.update();
        if (capacities.updateNodes(uncommitted.latestCut(), TICK_NANOS)) {
            groups.updatePlacement();
        }
        advanceCommands();
        freshCuts.answerExpiredRequests();
        uncommitted.schedule(TICK_NANOS, this::tick);
    }

    private void runMaintenance() {
        groups.sampleLinkDelays(MAINTENANCE_INTERVAL_NANOS);
        groups.updatePlacement();
        nodes.removeEndedSidecars();
        contactSilentNodes();
        sessions.releaseOrphans();
        feeds.superviseFeeds();
        orphanedLocks.releaseLocks();
        supervisor.superviseDataflows();
        retention.advanceRetainedCut();
        uncommitted.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
    }

    private void contactSilentNodes() {
        ClusterMetadata metadata = committed.metadata();
        metadata.nodes().keySet().stream()
                .filter(nodeId -> nodes.getSilenceNanos(nodeId) >= MAINTENANCE_INTERVAL_NANOS)
                .forEach(nodeId ->
                        endpoint.send(Service.CONTROLLER.addressOn(nodeId), LeaderAnnouncement.create(metadata)));
    }

    private void measureBacklog() {
        fanOutMonitor.measure();
        backlogMonitor.measure(retention.getActiveRetainedCut());
        cutMerger.updateSpans();
        uncommitted.schedule(BACKLOG_INTERVAL_NANOS, this::measureBacklog);
    }

    private void onJoin(Address sender, FeedMessage.Join join) {
        ClusterNode registered = uncommitted.metadata().findNode(sender.nodeId());
        if (registered == null
                || registered.incarnation() == join.incarnation()
                || registered.incarnation() == join.predecessor()) {
            pendingJoins.put(sender.nodeId(), join);
        } else {
            endpoint.send(sender, new FeedMessage.JoinChallenge(join.incarnation(), registered.incarnation()));
        }
    }

    private void admitNode(FeedMessage.Join join) {
        int nodeId = join.descriptor().nodeId();
        DuplicateProcessDetector.Verdict verdict = duplicates.classifyJoin(join);
        if (verdict == DuplicateProcessDetector.Verdict.UNDECIDED) {
            return;
        }
        String reason = verdict == DuplicateProcessDetector.Verdict.DUPLICATE
                ? PeerAdmission.describeReplacement(nodeId, join.descriptor().peerAddress())
                : findRefusalReason(join);
        if (reason != null) {
            endpoint.send(
                    Service.CLUSTER_FEED.addressOn(nodeId), new FeedMessage.JoinRefused(join.incarnation(), reason));
        } else if (nodes.register(join, uncommitted.latestCut().number())) {
            uncommitted.runAfterCommit(() -> publisher.sendCompleteState(nodeId));
        } else {
            LOG.warn(
                    "{} cannot join as node {}: a live node has that id",
                    join.descriptor().peerAddress(),
                    nodeId);
        }
    }

    private @Nullable String findRefusalReason(FeedMessage.Join join) {
        long clusterId = committed.metadata().clusterId();
        if (join.clusterId() != 0 && join.clusterId() != clusterId) {
            return PeerAdmission.describeForeignDirectory(join.clusterId(), clusterId);
        }
        NodeDescriptor node = join.descriptor();
        if (join.clusterId() != 0
                && node.storesReplicas()
                && uncommitted.metadata().findNode(node.nodeId()) == null
                && join.historyNumber() < CutChain.getHistoryNumber(committed.metadata())) {
            return HistoryRestart.describeOmittedNode(node.nodeId());
        }
        int featureVersion = uncommitted.metadata().catalog().featureVersion();
        VersionRange supported = join.descriptor().featureVersions();
        return supported.contains(featureVersion)
                ? null
                : "the cluster has feature version %d, but this release supports version %s"
                        .formatted(featureVersion, supported);
    }
}
