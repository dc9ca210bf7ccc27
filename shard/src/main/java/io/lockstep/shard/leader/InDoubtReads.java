package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.shard.execution.TableSet;
import io.lockstep.sql.SqlException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps reads without a lock linearizable beside prepare entries, which may have committed in their home. Such a read runs
 * first. Its result stands if those entries were still undecided afterwards, and otherwise it runs again after their changes.
 */
final class InDoubtReads {
    private final int shardId;
    private final PrepareManager prepares;

    InDoubtReads(int shardId, PrepareManager prepares) {
        this.shardId = shardId;
        this.prepares = prepares;
    }

    /** Returns the entries that could change the result of {@code operation}. */
    List<PreparedTransaction> listRelevantPrepares(Operation operation, List<CompiledPlan> plans) {
        if (prepares.isEmpty()) {
            return List.of();
        }
        return switch (operation) {
            case Operation.Execute execute
            when execute.mode() == Operation.Mode.READ ->
                prepares.listInDoubt(prepare -> {
                    TableSet tables =
                            prepare.getLockedTables(execute.shardKeys().getFirst());
                    return !tables.isEmpty()
                            && plans.stream()
                                    .anyMatch(plan -> plan.lockedTables().intersects(tables));
                });
            case Operation.ReadPosition(List<byte[]> keys) ->
                keys == null ? prepares.listInDoubt(_ -> true) : listPreparesUnder(keys);
            case Operation.FindRows find ->
                listPreparesUnder(find.storageKeys().stream()
                        .map(key -> Arrays.copyOfRange(key, StorageKeys.TABLE_PREFIX_BYTES, key.length))
                        .toList());
            case Operation.ListKeys _ -> prepares.listInDoubt(_ -> true);
            default -> List.of();
        };
    }

    private List<PreparedTransaction> listPreparesUnder(List<byte[]> keys) {
        return prepares.listInDoubt(prepare ->
                keys.stream().anyMatch(key -> !prepare.getLockedTables(key).isEmpty()));
    }

    /** Passes {@code result} or an error to {@code responder}, or runs {@code onOutdated}. */
    void verifyResult(
            Operation operation,
            List<PreparedTransaction> relevant,
            ShardResult result,
            Consumer<ShardResult> responder,
            Runnable onOutdated) {
        // An entry from before a foreign key may still delete the parent row.
        boolean abortsOutdated = operation instanceof Operation.FindRows || operation instanceof Operation.ListKeys;
        List<LoopFuture<Boolean>> outcomes = relevant.stream()
                .map(prepare -> prepares.awaitIfCommitted(prepare, abortsOutdated))
                .toList();
        LoopFuture.allOf(outcomes).addCallback((_, failure) -> {
            if (failure != null) {
                responder.accept(ShardResult.ofError(shardId, SqlException.convertFailure(failure)));
            } else if (outcomes.stream().anyMatch(LoopFuture::resultNow)) {
                onOutdated.run();
            } else {
                responder.accept(result);
            }
        });
    }
}
