package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.shard.execution.PlanSchema;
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
    /** The definitions under which the earlier requests ran. */
    final List<PlanSchema> usedSchemas = new ArrayList<>();

    @Nullable
    TransactionStep runningStep;

    long idleSinceNanos;
    long reservedBytes;

    Transaction(@Nullable Id id, List<byte[]> lockedKeys) {
        this.id = id;
        this.claim = new LockTable.Claim(lockedKeys);
    }

    void adoptSchema(Operation.AdoptSchema adoption) {
        for (Operation.TableReplacement replacement : adoption.replacements()) {
            if (usedSchemas.removeIf(schema -> schema.tables().equals(replacement.before()))
                    && !replacement.after().isEmpty()) {
                usedSchemas.add(new PlanSchema(adoption.catalogVersion(), replacement.after()));
            }
        }
    }

    /** Ends the running step, which has executed {@code plans}. */
    void becomeIdle(List<CompiledPlan> plans, long nowNanos) {
        for (CompiledPlan plan : plans) {
            if (!usedSchemas.contains(plan.schema())) {
                usedSchemas.add(plan.schema());
            }
        }
        runningStep = null;
        idleSinceNanos = nowNanos;
    }
}
