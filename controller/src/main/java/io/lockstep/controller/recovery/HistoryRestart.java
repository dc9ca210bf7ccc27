package io.lockstep.controller.recovery;

import com.google.common.math.LongMath;
import io.lockstep.controller.state.ControllerEntry;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The controller's part of a forced recovery. Shard logs may now end before the latest cut, and the controller's own
 * log may have lost entries, so the chain restarts from an empty cut, all dataflows are dropped, and every identifier
 * skips the values that lost entries may have used.
 */
public final class HistoryRestart {
    private static final int SKIPPED_IDS = 1 << 20;

    private HistoryRestart() {}

    public static String describeOmittedNode(int nodeId) {
        return ("a forced recovery has continued without node %s, whose data directory may hold newer writes. To keep them, see"
                        + " --surviving-nodes in docs/replication.md; to discard them, empty the directory")
                .formatted(nodeId);
    }

    public static ControllerEntry createEntry(
            ControllerState state, int leaderId, List<Integer> lostNodeIds, Survivors survivors) {
        ClusterMetadata old = state.metadata();
        Map<Integer, ClusterNode> nodes = new TreeMap<>(old.nodes());
        // A node may have renewed its lease in the lost part of the history.
        nodes.replaceAll((_, node) -> node.withLease(node.lease().withExpired(false)));
        survivors
                .listNodes()
                .forEach(node ->
                        nodes.putIfAbsent(node.nodeId(), new ClusterNode(node, 0, ClusterNode.Liveness.DOWN, false)));
        lostNodeIds.forEach(nodeId -> nodes.computeIfPresent(
                nodeId,
                (_, node) -> node.withLiveness(ClusterNode.Liveness.DEAD).withStopped(true)));
        Catalog recovered = CatalogRecovery.recoverCatalog(state, survivors);
        Catalog catalog =
                recovered.withVersion(recovered.version() + SKIPPED_IDS).skipIds(SKIPPED_IDS);
        long cutNumber = (state.cuts().latestCut().getHistoryNumber() + 2) * Cut.CUTS_PER_HISTORY;
        ClusterMetadata metadata = new ClusterMetadata(
                old.clusterId(),
                old.version() + SKIPPED_IDS,
                // The first cut of a history covers no write.
                old.settings().withFreshness(old.settings().freshness().withEnablingCut(cutNumber)),
                catalog,
                nodes,
                survivors.reconcilePlacement(old.controller(), lostNodeIds).withLeader(leaderId),
                old.shards().stream()
                        .map(shard -> survivors.reconcilePlacement(shard, lostNodeIds))
                        .toList(),
                Map.of(),
                Cut.createEmpty(
                        cutNumber, catalog.version(), state.cuts().latestCut().timeMicros(), old.shardCount()));
        List<ControllerRecord> counters = new ArrayList<>();
        counters.add(advanceCounter(state, survivors, ControllerRecord.Counter.DATAFLOW_IDS, Long.MAX_VALUE));
        catalog.listRetained(Catalog::sequences)
                .forEach(sequence -> counters.add(
                        advanceCounter(state, survivors, sequence.getCounterId(), sequence.countValues())));
        return new ControllerEntry.RestartHistory(metadata, counters);
    }

    /** Returns how far a counter at {@code nextValue} advances: by at most half of the values left below {@code limit}. */
    public static long countSkippedValues(long nextValue, long limit) {
        return Math.clamp(LongMath.saturatedSubtract(limit, nextValue) / 2, 0, SKIPPED_IDS);
    }

    /** Lost entries may have been the first use. */
    private static ControllerRecord advanceCounter(
            ControllerState state, Survivors survivors, int counterId, long limit) {
        ControllerRecord.Counter counter = state.recordStore().find(ControllerRecord.Counter.class, counterId);
        long nextValue = survivors.getMaxCallCount(counterId, counter == null ? 0 : counter.nextValue());
        return new ControllerRecord.Counter(counterId, nextValue + countSkippedValues(nextValue, limit));
    }
}
