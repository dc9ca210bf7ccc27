package io.lockstep.shard.leader;

import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.shard.execution.WriteSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The locks and the uncommitted changes of one transaction on a leader. */
final class Transaction {
    record Id(long clientId, long number) {}

    /** Null if the transaction ends with its first request. */
    final @Nullable Id id;

    final LockTable.Claim claim;
    final WriteSet writeSet = new WriteSet();
    /** The plans of earlier requests. */
    final List<CompiledPlan> usedPlans = new ArrayList<>();

    @Nullable
    TransactionStep runningStep;

    long idleSinceNanos;
    long reservedBytes;

    Transaction(@Nullable Id id, List<byte[]> lockedKeys) {
        this.id = id;
        this.claim = new LockTable.Claim(lockedKeys);
    }

    /** Ends the running step, which has executed {@code plans}. */
    void becomeIdle(List<CompiledPlan> plans, long nowNanos) {
        for (CompiledPlan plan : plans) {
            if (!usedPlans.contains(plan)) {
                usedPlans.add(plan);
            }
        }
        runningStep = null;
        idleSinceNanos = nowNanos;
    }
}
