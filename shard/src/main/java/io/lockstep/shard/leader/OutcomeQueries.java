package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.EntryKind;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.EventLoop;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.CommitRecord;
import java.util.List;
import java.util.function.Consumer;

/** Tells other shards what has become of the transactions whose home is this leader's shard. */
final class OutcomeQueries {
    private static final int LOG_READ_BYTES = 1 << 20;

    private final EventLoop loop;
    private final ReplicatedGroup group;
    private final AppliedState state;
    private final LeaderLog log;
    private final TransactionManager transactions;

    OutcomeQueries(
            EventLoop loop, ReplicatedGroup group, AppliedState state, LeaderLog log, TransactionManager transactions) {
        this.loop = loop;
        this.group = group;
        this.state = state;
        this.log = log;
        this.transactions = transactions;
    }

    /**
     * The id was assigned before any shard could ask, and only in the memory of one leader. So once this leader lacks it, its
     * confirmed log has the final answer. A commit record is dropped only after the asking shard has resolved its entry.
     */
    void answerQuery(ActiveRequest request, Operation.QueryOutcome query, Consumer<ShardResult> responder) {
        if (query.abortsIfUndecided()) {
            transactions.abortIfUndecided(query.globalId());
        }
        if (transactions.isUndecided(query.globalId())) {
            responder.accept(new ShardResult(state.shardId(), 0, false, List.of(), null));
            return;
        }
        log.confirm(request, index -> {
            Consumer<Boolean> onOutcome = isCommitted ->
                    responder.accept(new ShardResult(state.shardId(), index, isCommitted, List.of(), null));
            boolean hasRecord = state.commits().commitsPrepare(query.globalId(), query.prepare());
            if (hasRecord || query.searchAfterIndex() == null) {
                onOutcome.accept(hasRecord);
            } else {
                searchLog(query, query.searchAfterIndex() + 1, index, onOutcome);
            }
        });
    }

    /** A forced recovery may have lost the resolve entry, after this shard had dropped the commit record. */
    private void searchLog(Operation.QueryOutcome query, long fromIndex, long toIndex, Consumer<Boolean> onOutcome) {
        long firstIndex = Math.max(fromIndex, group.firstRetainedIndex());
        if (firstIndex > toIndex) {
            onOutcome.accept(false);
            return;
        }
        group.readEntries(
                firstIndex,
                toIndex,
                LOG_READ_BYTES,
                entries -> loop.execute(() -> {
                    if (log.isClosed()) {
                        return;
                    }
                    if (entries.stream().anyMatch(entry -> isCommitOf(entry.payload(), query))) {
                        onOutcome.accept(true);
                    } else {
                        searchLog(query, firstIndex + Math.max(1, entries.size()), toIndex, onOutcome);
                    }
                }));
    }

    private static boolean isCommitOf(byte[] payload, Operation.QueryOutcome query) {
        return EntryKind.fromPayload(payload) == EntryKind.COMMIT
                && CommitRecord.fromPayload(payload, 0, payload.length)
                        .commitsPrepare(query.globalId(), query.prepare());
    }
}
