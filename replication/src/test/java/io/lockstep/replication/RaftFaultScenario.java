package io.lockstep.replication;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.FaultInjector;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One seeded run: writes, reads and membership changes under faults, then a liveness check without faults. */
final class RaftFaultScenario {
    private static final int STEP_COUNT = 1500;
    private static final int SPARE_NODE_COUNT = 2;

    private final RaftCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<Integer> nodeIds;
    private final List<List<Integer>> targetVoters;
    private final FaultInjector faults;
    private final boolean changesMembership;
    private final double faultProbability;
    private int readCount;

    RaftFaultScenario(long seed) {
        int voterCount = seed % 2 == 0 ? 3 : 5;
        cluster = new RaftCluster(seed, voterCount, 2);
        simulation = cluster.simulation;
        random = simulation.random();
        changesMembership = random.nextBoolean();
        int maxLostNodeCount = changesMembership ? 1 : voterCount / 2;
        faultProbability = random.nextDouble(0.01, 0.15);
        nodeIds = IntStream.range(0, changesMembership ? 5 + SPARE_NODE_COUNT : voterCount)
                .boxed()
                .toList();
        targetVoters = new ArrayList<>(cluster.knownVoters);
        faults = new FaultInjector(simulation, nodeIds, maxLostNodeCount, cluster::startHost, this::isCaughtUp);
    }

    RaftFaultScenario enableDuplicateProcesses() {
        faults.enableDuplicateProcesses();
        return this;
    }

    List<GroupHistory> run() {
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == 0 || simulation.drawBoolean(0.01)) {
                faults.healAllFaults();
            } else if (simulation.drawBoolean(faultProbability)) {
                faults.injectFault();
            } else if (simulation.drawBoolean(0.01)) {
                changeTargetVoters(random.nextInt(targetVoters.size()));
            }
            reconcilePlacement();
            issueRequests(random.nextInt(8) == 0 ? 1 : 0);
            // Some steps are shorter than an fsync, so that faults interrupt work in progress.
            simulation.runFor(Duration.ofNanos(random.nextLong(random.nextBoolean() ? 1_000_000 : 100_000_000)));
        }
        faults.healAllFaults();
        checkLiveness();
        return cluster.histories;
    }

    private void issueRequests(int groupId) {
        GroupHistory history = cluster.histories.get(groupId);
        for (ReplicatedGroup replica : cluster.listReplicas(groupId)) {
            if (replica.isLeader()) {
                IntStream.range(0, random.nextInt(5)).forEach(_ -> cluster.proposeRandomCommand(replica));
                checkLinearizableRead(replica, history);
            }
            if (simulation.drawBoolean(0.02)) {
                replica.transferLeadership(simulation.drawElement(nodeIds));
                replica.setRetentionIndex(random.nextLong(replica.commitIndex() + 1));
                replica.markCommitted(history.lastPosition());
                replica.readEntries(
                        replica.firstRetainedIndex(),
                        Long.MAX_VALUE,
                        4096,
                        entries -> entries.forEach(history::checkEntry));
            }
        }
    }

    private void checkLinearizableRead(ReplicatedGroup replica, GroupHistory history) {
        LogPosition committed = history.lastPosition();
        // Readers take turns without a random draw, so the faults of a seed do not depend on them.
        int readerId = nodeIds.get(readCount++ % nodeIds.size());
        long readerTerm = simulation.node(readerId).isRunning()
                ? cluster.getHost(readerId).getVoterTerm(cluster.histories.indexOf(history))
                : 0;
        var callback = new ReplicatedGroup.ReadIndexCallback() {
            @Override
            public void onConfirmed(LogPosition applied) {
                checkState(applied.isAtLeast(committed), "read at %s misses committed %s", applied, committed);
                history.confirmedReadCount++;
            }

            @Override
            public void onNotLeader() {}
        };
        replica.readIndex(readerId, readerTerm, callback);
        replica.readIndex(callback);
    }

    /** Does the controller's job: hosts replicas on members and targets, and starts the next membership change. */
    private void reconcilePlacement() {
        for (int groupId = 0; groupId < targetVoters.size(); groupId++) {
            List<Integer> target = targetVoters.get(groupId);
            cluster.listReplicas(groupId).forEach(replica -> replica.setTargetVoters(target));
            if (Membership.ofVoters(target).equals(cluster.histories.get(groupId).committedMembership)) {
                cluster.knownVoters.set(groupId, target);
                cluster.listReplicas(groupId).forEach(replica -> replica.setKnownVoters(target));
            }
            for (int nodeId : nodeIds) {
                boolean expected = target.contains(nodeId)
                        || cluster.knownVoters.get(groupId).contains(nodeId);
                boolean hosted = cluster.findReplica(nodeId, groupId) != null;
                if (expected && !hosted && simulation.node(nodeId).isRunning()) {
                    cluster.addReplica(nodeId, groupId);
                } else if (hosted && !expected) {
                    cluster.removeReplica(nodeId, groupId);
                }
            }
        }
    }

    private boolean isCaughtUp(int nodeId) {
        reconcilePlacement();
        return cluster.getHost(nodeId).isCaughtUp();
    }

    private void changeTargetVoters(int groupId) {
        if (changesMembership
                && cluster.histories.get(groupId).committedMembership != null
                && targetVoters.get(groupId).equals(cluster.knownVoters.get(groupId))) {
            List<Integer> shuffled = new ArrayList<>(nodeIds);
            Collections.shuffle(shuffled, random);
            targetVoters.set(groupId, shuffled.subList(0, random.nextInt(3, 6)));
        }
    }

    private void checkLiveness() {
        for (int second = 0; second < RaftCluster.TIMEOUT.toSeconds(); second++) {
            reconcilePlacement();
            simulation.runFor(Duration.ofSeconds(1));
        }
        assertThat(cluster.knownVoters).as("voters after healing").isEqualTo(targetVoters);
        for (int groupId = 0; groupId < targetVoters.size(); groupId++) {
            assertThat(cluster.isConverged(groupId))
                    .as("converged without new writes")
                    .isTrue();
            cluster.commitEntries(groupId, 1);
        }
    }
}
