package io.lockstep.shard.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.execution.RemoteReference;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.sql.SqlException;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.ByteSlice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Checks a reference against the parents that the other parts of its own transaction have inserted or removed. All parts commit, or none. */
final class UncommittedParents {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    private final int shardId;
    private final LeaderServices services;
    private final LeaderLog log;
    private final TransactionManager transactions;

    UncommittedParents(int shardId, LeaderServices services, LeaderLog log, TransactionManager transactions) {
        this.shardId = shardId;
        this.services = services;
        this.log = log;
        this.transactions = transactions;
    }

    /** Returns, for each parent key of {@code references} that {@code parts} have changed, whether it has a row. */
    static LoopFuture<Map<ByteKey, Boolean>> findChangedParents(
            ShardClient client,
            long clientId,
            List<StatementOptions.OpenPart> parts,
            List<RemoteReference> references) {
        SetMultimap<Integer, ByteKey> keysByShardId = LinkedHashMultimap.create();
        references.forEach(reference -> keysByShardId.put(reference.shardId(), reference.storageKey()));
        Map<ByteKey, Boolean> existenceByKey = new HashMap<>();
        List<LoopFuture<Void>> requests = new ArrayList<>();
        Multimaps.index(parts, StatementOptions.OpenPart::shardId).asMap().forEach((parentShardId, shardParts) -> {
            List<ByteKey> keys = List.copyOf(keysByShardId.get(parentShardId));
            if (!keys.isEmpty()) {
                Operation find = new Operation.FindUncommittedRows(
                        clientId,
                        List.copyOf(shardParts),
                        keys.stream().map(ByteKey::bytes).toList());
                requests.add(client.call(parentShardId, find)
                        .thenAccept(result -> addChangedKeys(keys, result, existenceByKey)));
            }
        });
        return LoopFuture.allOf(requests).thenApply(_ -> existenceByKey);
    }

    private static void addChangedKeys(List<ByteKey> keys, ShardResult result, Map<ByteKey, Boolean> existenceByKey) {
        if (result.error() != null) {
            throw new SqlException(result.error());
        }
        List<Object[]> rows = result.statements().getFirst().decodeRows();
        for (int index = 0; index < keys.size(); index++) {
            if (rows.get(index)[0] instanceof Boolean exists) {
                existenceByKey.put(keys.get(index), exists);
            }
        }
    }

    /** Needs no confirmation of the leadership, since those transactions can commit only under this leader. */
    void findRows(Operation.FindUncommittedRows find, Consumer<ShardResult> responder) {
        if (log.isClosed()) {
            return;
        }
        List<WriteSet> writeSets = new ArrayList<>();
        for (StatementOptions.OpenPart part : find.parts()) {
            Transaction transaction =
                    transactions.findTransaction(new LockId.Rows(find.clientId(), part.transactionId()));
            if (transaction == null) {
                responder.accept(ShardResult.ofError(shardId, ShardResult.TRANSACTION_LOST));
                return;
            }
            if (transaction.runningStep != null && transaction.runningStep.isExecuting()) {
                services.loop.schedule(POLL_INTERVAL_NANOS, () -> findRows(find, responder));
                return;
            }
            writeSets.add(transaction.writeSet);
        }
        RowKey key = new RowKey();
        List<Object[]> rows = new ArrayList<>();
        for (byte[] storageKey : find.storageKeys()) {
            key.setToStorageKey(new ByteSlice().wrap(storageKey));
            rows.add(new Object[] {
                IntStream.range(0, writeSets.size())
                        .mapToObj(index -> writeSets
                                .get(index)
                                .findRowExistence(key, find.parts().get(index).statementCount()))
                        .filter(Objects::nonNull)
                        .findAny()
                        .orElse(null)
            });
        }
        responder.accept(new ShardResult(shardId, 0, false, List.of(StatementResult.ofRows(rows)), null));
    }
}
