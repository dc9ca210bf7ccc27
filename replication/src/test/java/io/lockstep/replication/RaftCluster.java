package io.lockstep.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.replication.host.RaftHost;
import io.lockstep.runtime.Address;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.StateStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Simulated nodes that each run a {@link RaftHost} with {@link DigestStateMachine}s. */
final class RaftCluster {
    /** Small enough for short runs to evict entries, delete segments and need snapshots. */
    static final ReplicationOptions SMALL_LOG = new ReplicationOptions(2048, 2048, 4096, 16384, false, List.of());

    static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final long CHECKPOINT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    final Simulation simulation;
    final List<GroupHistory> histories = new ArrayList<>();
    final List<List<Integer>> knownVoters = new ArrayList<>();
    final Set<Integer> blockedApplyNodeIds = new HashSet<>();
    ReplicationOptions options = SMALL_LOG;
    private final int initialNodeCount;
    private final Map<Integer, RaftHost> hosts = new TreeMap<>();
    private final Map<Integer, StateStore> stores = new HashMap<>();

    RaftCluster(long seed, int voterCount, int groupCount) {
        this.simulation = new Simulation(seed);
        this.initialNodeCount = voterCount;
        for (int groupId = 0; groupId < groupCount; groupId++) {
            histories.add(new GroupHistory());
            knownVoters.add(IntStream.range(0, voterCount).boxed().toList());
        }
    }

    static RaftCluster startCluster(int voterCount, int groupCount) {
        RaftCluster cluster = new RaftCluster(1, voterCount, groupCount);
        cluster.startStoppedNodes();
        cluster.waitUntilConverged();
        return cluster;
    }

    void startStoppedNodes() {
        IntStream.range(0, initialNodeCount)
                .filter(id -> !simulation.node(id).isRunning())
                .forEach(this::startNode);
    }

    void startNode(int nodeId) {
        startHost(nodeId);
        IntStream.range(0, histories.size()).forEach(groupId -> addReplica(nodeId, groupId));
    }

    void startHost(int nodeId) {
        SimulatedNode node = simulation.node(nodeId);
        hosts.put(nodeId, RaftHost.open(node.start(1), new Address(nodeId, 0, 1), options, (_, _) -> 0));
        stores.put(nodeId, node.stateStores().open("state"));
    }

    void crashAllNodes() {
        hosts.keySet().forEach(nodeId -> simulation.node(nodeId).crash());
    }

    void restartNode(int nodeId) {
        simulation.node(nodeId).crash();
        startNode(nodeId);
    }

    void restartWithEmptyDisk(int nodeId) {
        simulation.node(nodeId).crash();
        simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
        startNode(nodeId);
    }

    void addReplica(int nodeId, int groupId) {
        DigestStateMachine machine = createStateMachine(nodeId, groupId);
        ReplicatedGroup group =
                getHost(nodeId).addGroup(groupId, knownVoters.get(groupId), machine.position(), machine);
        scheduleCheckpoint(nodeId, groupId, machine, group);
    }

    void removeReplica(int nodeId, int groupId) {
        getHost(nodeId).removeGroup(groupId);
        createStateMachine(nodeId, groupId).deleteState();
    }

    RaftHost getHost(int nodeId) {
        return hosts.get(nodeId);
    }

    /** Returns null if the node is stopped or has no such replica. */
    ReplicatedGroup findReplica(int nodeId, int groupId) {
        return simulation.node(nodeId).isRunning() ? getHost(nodeId).findGroup(groupId) : null;
    }

    List<ReplicatedGroup> listReplicas(int groupId) {
        return hosts.keySet().stream()
                .map(nodeId -> findReplica(nodeId, groupId))
                .filter(Objects::nonNull)
                .toList();
    }

    Optional<ReplicatedGroup> findLeader(int groupId) {
        return listReplicas(groupId).stream()
                .filter(ReplicatedGroup::isLeader)
                .max(Comparator.comparingLong(ReplicatedGroup::term));
    }

    ReplicatedGroup waitForLeader(int groupId) {
        simulation.runUntil(() -> findLeader(groupId).isPresent(), TIMEOUT);
        return findLeader(groupId).orElseThrow();
    }

    void changeVoters(int groupId, List<Integer> target) {
        simulation.runUntil(
                () -> {
                    Optional<ReplicatedGroup> leader = findLeader(groupId);
                    leader.ifPresent(group -> group.setTargetVoters(target));
                    return leader.isPresent() && leader.get().membership().equals(Membership.ofVoters(target));
                },
                TIMEOUT);
        knownVoters.set(groupId, target);
    }

    LogPosition proposeRandomCommand(ReplicatedGroup leader) {
        byte[] payload = new byte[simulation.random().nextInt(1, 100)];
        simulation.random().nextBytes(payload);
        return leader.propose(payload);
    }

    /** Commits one entry at a time, and returns the position of the last. */
    LogPosition commitEntries(int groupId, int count) {
        for (int i = 0; i < count; i++) {
            LogPosition position = proposeRandomCommand(waitForLeader(groupId));
            simulation.runUntil(() -> histories.get(groupId).contains(position), TIMEOUT);
        }
        return histories.get(groupId).lastPosition();
    }

    /** Waits until every running replica has caught up and has applied every committed entry. */
    void waitUntilConverged() {
        IntStream.range(0, histories.size())
                .forEach(groupId -> simulation.runUntil(() -> isConverged(groupId), TIMEOUT));
    }

    boolean isConverged(int groupId) {
        LogPosition last = histories.get(groupId).lastPosition();
        return findLeader(groupId).isPresent()
                && listReplicas(groupId).stream()
                        .allMatch(group ->
                                group.isCaughtUp() && group.appliedPosition().equals(last));
    }

    private DigestStateMachine createStateMachine(int nodeId, int groupId) {
        return new DigestStateMachine(
                simulation.node(nodeId).process().loop(0),
                stores.get(nodeId),
                groupId,
                histories.get(groupId),
                () -> blockedApplyNodeIds.contains(nodeId));
    }

    private void scheduleCheckpoint(int nodeId, int groupId, DigestStateMachine machine, ReplicatedGroup group) {
        simulation.node(nodeId).process().loop(0).schedule(CHECKPOINT_INTERVAL_NANOS, () -> {
            if (group.equals(findReplica(nodeId, groupId))) {
                machine.checkpointState(group::setDurableAppliedIndex);
                scheduleCheckpoint(nodeId, groupId, machine, group);
            }
        });
    }
}
