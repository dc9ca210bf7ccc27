package io.lockstep.controller.state;

import com.google.common.math.LongMath;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;
import java.util.Map;

/**
 * The controller's part of a forced recovery. Shard logs may now end before the latest cut, and the controller's own
 * log may have lost entries, so the chain restarts from an empty cut, all dataflows are dropped, and every identifier
 * skips the values that lost entries may have used.
 */
public final class HistoryRestart {
    /** A multiple of the block size of {@link CutChain}, and more than a year of cuts. */
    private static final long SKIPPED_CUTS = 1L << 36;

    private static final int SKIPPED_IDS = 1 << 20;

    private HistoryRestart() {}

    public static ControllerEntry createEntry(ControllerState state, int leaderId, List<Integer> lostNodeIds) {
        ClusterMetadata old = state.metadata();
        Catalog catalog =
                old.catalog().withVersion(old.catalog().version() + SKIPPED_IDS).reserveIds(SKIPPED_IDS);
        long cutNumber = (state.cuts().latestCut().number() / SKIPPED_CUTS + 2) * SKIPPED_CUTS;
        ClusterMetadata metadata = new ClusterMetadata(
                old.clusterId(),
                old.version() + SKIPPED_IDS,
                old.settings(),
                catalog,
                old.nodes(),
                old.controller().withLeader(leaderId).withoutLostVoters(lostNodeIds),
                old.shards().stream()
                        .map(shard -> shard.withoutLostVoters(lostNodeIds))
                        .toList(),
                Map.of(),
                Cut.createEmpty(
                        cutNumber, catalog.version(), state.cuts().latestCut().timeMicros(), old.shardCount()));
        List<LedgerRecord> counters = state.ledger().list(LedgerRecord.Counter.class).stream()
                .<LedgerRecord>map(counter -> new LedgerRecord.Counter(
                        counter.key(), LongMath.saturatedAdd(counter.nextValue(), SKIPPED_IDS)))
                .toList();
        return new ControllerEntry.RestartHistory(metadata, counters);
    }
}
