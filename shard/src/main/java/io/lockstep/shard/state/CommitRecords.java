package io.lockstep.shard.state;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.PrepareStatus;
import io.lockstep.protocol.shard.GlobalTransactionId;
import io.lockstep.protocol.shard.PrepareId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The applied commit entries that another shard may still ask about, or that the controller may not know yet. Each replica
 * drops them by its own latest cut. Their number is bounded by that of the open prepare entries in the cluster.
 */
public final class CommitRecords {
    record Entry(long index, CommitRecord record) {}

    /** In log order. */
    private final SequencedMap<Long, Entry> entriesByNonce = new LinkedHashMap<>();

    public boolean commitsPrepare(GlobalTransactionId globalId, PrepareId prepare) {
        Entry entry = entriesByNonce.get(globalId.nonce());
        return entry != null && entry.record().commitsPrepare(globalId, prepare);
    }

    boolean isEmpty() {
        return entriesByNonce.isEmpty();
    }

    void addEntry(Entry entry) {
        entriesByNonce.put(entry.record().nonce(), entry);
    }

    List<Entry> copyEntries() {
        return List.copyOf(entriesByNonce.values());
    }

    /** The positions in an entry from before a forced recovery may have been lost or reused, so no cut lists them. */
    List<PrepareStatus.Decision> listUncoveredDecisions(int shardId, Cut cut) {
        List<PrepareStatus.Decision> decisions = new ArrayList<>();
        for (Entry entry : entriesByNonce.sequencedValues().reversed()) {
            if (cut.covers(shardId, entry.index()) || entry.record().historyNumber() < cut.getHistoryNumber()) {
                break;
            }
            for (PrepareId prepare : entry.record().prepares()) {
                decisions.add(new PrepareStatus.Decision(entry.index(), prepare.shardId(), prepare.index()));
            }
        }
        return decisions;
    }

    /** Drops the entries whose prepares {@code cut} shows to be resolved. */
    public void removeResolved(int shardId, Cut cut) {
        entriesByNonce
                .values()
                .removeIf(entry -> cut.covers(shardId, entry.index())
                        && entry.record().prepares().stream()
                                .allMatch(prepare -> isResolved(entry.record(), prepare, cut)));
    }

    private static boolean isResolved(CommitRecord record, PrepareId prepare, Cut cut) {
        if (record.historyNumber() < cut.getHistoryNumber()) {
            // A shard enters the cuts of a new history only after it has resolved its prepares of the old one.
            return cut.index(prepare.shardId()) > 0;
        }
        return record.historyNumber() == cut.getHistoryNumber()
                && !cut.hasCommittedPrepare(prepare.shardId(), prepare.index());
    }
}
