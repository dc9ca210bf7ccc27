package io.lockstep.controller.leader.dataflow;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.Dataflow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Keeps view replicas that would otherwise be removed, while they alone have a cut that a reader has pinned. */
final class PinRetention {
    /** A transaction's pin ends after this long anyway, but not that of a result whose client has stopped reading. */
    private static final long MAX_RETENTION_NANOS = MINUTES.toNanos(60);

    private final UncommittedState uncommitted;
    private final DataflowHealth health;
    private final ConditionTimer retentionTimer;

    PinRetention(UncommittedState uncommitted, DataflowHealth health) {
        this.uncommitted = uncommitted;
        this.health = health;
        this.retentionTimer = new ConditionTimer(uncommitted);
    }

    /** Returns {@code planned}, the next view placement of {@code dataflow}, with the current replicas that readers still need. */
    List<List<Integer>> addPinnedReplicas(Dataflow dataflow, List<List<Integer>> planned) {
        List<List<Integer>> placement = new ArrayList<>(planned);
        for (int partition = 0; partition < planned.size() && !planned.equals(dataflow.viewNodeIds()); partition++) {
            List<Integer> nodeIds = new ArrayList<>(planned.get(partition));
            for (int nodeId : dataflow.viewNodeIds().get(partition)) {
                if (health.findOldestPinnedCut(dataflow, partition, List.of(nodeId))
                        < health.findOldestPinnedCut(dataflow, partition, nodeIds)) {
                    nodeIds.add(nodeId);
                }
            }
            Collections.sort(nodeIds);
            placement.set(partition, List.copyOf(nodeIds));
        }
        return retentionTimer.hasHeld(dataflow.id(), !placement.equals(planned), MAX_RETENTION_NANOS)
                ? planned
                : placement;
    }

    /** Reduces a retired dataflow to the view replicas that serve a pinned cut, or else removes it. */
    void releaseRetired(Dataflow dataflow) {
        List<List<Integer>> views = new ArrayList<>();
        for (int partition = 0; partition < dataflow.viewNodeIds().size(); partition++) {
            views.add(listPinnedNodes(dataflow, partition));
        }
        if (views.stream().allMatch(List::isEmpty)
                || retentionTimer.hasHeld(dataflow.id(), true, MAX_RETENTION_NANOS)) {
            uncommitted.metadata().removeDataflow(dataflow.id());
            return;
        }
        // No later cut is readable, and the projectors may be the reason why the dataflow was replaced.
        List<List<Integer>> projectors =
                Collections.nCopies(dataflow.projectorNodeIds().size(), List.of());
        uncommitted.metadata().putDataflow(dataflow.withPlacement(projectors, views));
    }

    /** Includes a draining node only if no other has its oldest pinned cut. */
    private List<Integer> listPinnedNodes(Dataflow dataflow, int partition) {
        List<Integer> pinnedIds = dataflow.viewNodeIds().get(partition).stream()
                .filter(nodeId ->
                        health.findOldestPinnedCut(dataflow, partition, List.of(nodeId)) < dataflow.retiredAtCut())
                .toList();
        List<Integer> remainingIds = pinnedIds.stream()
                .filter(nodeId ->
                        !requireNonNull(uncommitted.metadata().findNode(nodeId)).draining())
                .toList();
        return health.findOldestPinnedCut(dataflow, partition, remainingIds)
                        > health.findOldestPinnedCut(dataflow, partition, pinnedIds)
                ? pinnedIds
                : remainingIds;
    }
}
