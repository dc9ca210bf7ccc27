package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.GlobalTransactionId;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.shard.execution.PlanSchema;
import io.lockstep.shard.execution.TableSet;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The locks and the uncommitted changes of one transaction on a leader. */
final class Transaction {
    final LockId.Rows id;
    final int gatewayNodeId;

    final WriteSet writeSet;
    /** The definitions under which the earlier requests ran. */
    final List<PlanSchema> usedSchemas = new ArrayList<>();

    /** The tables that the earlier requests have used. The other locks of {@link #claim} protect nothing yet. */
    TableSet usedTables = TableSet.EMPTY;

    @Nullable
    TransactionStep runningStep;

    /** Set when the {@link TransactionManager} registers it. One that commits within its first task is never registered. */
    @Nullable
    LockClaim claim;

    /** The owner of the provisional schema changes that commit with this transaction. */
    @Nullable
    UUID schemaOwnerId;

    /** Present if this is the home part of a transaction of several shards, which can commit only while this one is open. */
    @Nullable
    GlobalTransactionId globalId;

    /** Whether statements have run, so that the client could not simply repeat its request to another leader. */
    boolean isInteractive;

    // Ticks, unlike a clock, do not count a pause of this process against the client.
    int idleTickCount;
    int ticksSinceRenewal;

    long startNanos;
    long reservedBytes;

    /** What this transaction adds to {@link LeaderServices#smallTransactionBytes}. */
    long smallReservedBytes;

    Transaction(LockId.Rows id, int gatewayNodeId, WriteSet writeSet) {
        this.id = id;
        this.gatewayNodeId = gatewayNodeId;

        this.writeSet = writeSet;
    }

    boolean isRegistered() {
        return claim != null;
    }

    LockClaim getClaim() {
        return requireNonNull(claim);
    }

    boolean isSchemaValidAt(long shardVersion, Catalog catalog) {
        for (PlanSchema schema : usedSchemas) {
            if (!schema.isValidAt(shardVersion, catalog)) {
                return false;
            }
        }
        return true;
    }

    void adoptSchema(Operation.AdoptSchema adoption) {
        for (Operation.TableReplacement replacement : adoption.replacements()) {
            if (usedSchemas.removeIf(schema -> schema.tables().equals(replacement.before()))
                    && !replacement.after().isEmpty()) {
                usedSchemas.add(new PlanSchema(adoption.catalogVersion(), replacement.after()));
            }
        }
    }

    /** Compares the definitions, because each plan has its own copy of them, and a statement with literals its own plan. */
    private boolean hasUsedSchema(PlanSchema schema) {
        return usedSchemas.stream().anyMatch(used -> used.tables().equals(schema.tables()));
    }

    /** Ends the running step, which has executed {@code plans}. */
    void becomeIdle(List<CompiledPlan> plans) {
        for (CompiledPlan plan : ImmutableSet.copyOf(plans)) {
            usedTables = usedTables.union(plan.lockedTables());
            if (!hasUsedSchema(plan.schema())) {
                usedSchemas.add(plan.schema());
            }
        }
        runningStep = null;
        getClaim().onGranted = null;
        isInteractive |= !plans.isEmpty();
        idleTickCount = 0;
        ticksSinceRenewal = 0;
    }
}
