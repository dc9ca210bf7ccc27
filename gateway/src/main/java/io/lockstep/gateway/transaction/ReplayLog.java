package io.lockstep.gateway.transaction;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.runtime.async.LoopFuture;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a transaction has sent under one shard key value, so that its writes can run again after a schema change. */
final class ReplayLog {
    private final List<ShardCall> writes = new ArrayList<>();
    private final Set<ShardPlan> queryPlans = new LinkedHashSet<>();

    private final boolean mayHaveReplied;

    /** If {@code mayHaveReplied}, the client may rely on the results of the first run. */
    ReplayLog(boolean mayHaveReplied) {
        this.mayHaveReplied = mayHaveReplied;
    }

    boolean mayHaveReplied() {
        return mayHaveReplied;
    }

    void addCall(ShardCall call) {
        if (call.isWrite()) {
            call.retainRows();
            writes.add(call);
        } else {
            queryPlans.add(call.plan());
        }
    }

    List<ShardCall> getWrites() {
        return writes;
    }

    /** Undoes the statements of {@code transaction} and unbinds it from their table definitions. It keeps its locks. */
    LoopFuture<ShardResult> resetTransaction(ShardTransaction transaction) {
        Set<ShardPlan> plans = new LinkedHashSet<>(queryPlans);
        writes.forEach(call -> plans.add(call.plan()));
        if (mayHaveReplied) {
            writes.forEach(ShardCall::startReplayAfterReply);
        }
        transaction.rollbackTo(0);
        return transaction.adoptSchema(
                /* catalogVersion= */ 0,
                plans.stream()
                        .map(ShardPlan::decodeTables)
                        .distinct()
                        .map(tables -> new Operation.TableReplacement(tables, List.of()))
                        .toList());
    }
}
