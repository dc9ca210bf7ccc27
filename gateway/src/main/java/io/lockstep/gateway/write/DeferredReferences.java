package io.lockstep.gateway.write;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.TransactionConstraints;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;

/** Postpones the checks of the deferred foreign keys of a written table. Each part of the transaction then checks its own rows. */
final class DeferredReferences {
    private DeferredReferences() {}

    /** Precedes a write of {@code child}, and returns whether that skips a foreign key. */
    static boolean deferKeys(Session session, Table child) {
        TransactionConstraints constraints = session.transaction().constraints();
        boolean isDeferred = false;
        for (ForeignKey key : child.foreignKeys()) {
            if (key.referencesPrimaryKey() && constraints.isDeferred(child.id(), key)) {
                constraints.skipKey(
                        new StatementOptions.DeferredKey(child.id(), key.name()),
                        () -> checkKey(session, child.id(), key));
                isDeferred = true;
            }
        }
        return isDeferred;
    }

    /** Precedes a write of rows of {@code child} whose keys a later write or action of the statement may satisfy. */
    static void postponeKeys(Session session, Table child) {
        TransactionConstraints constraints = session.transaction().constraints();
        for (ForeignKey key : child.foreignKeys()) {
            if (key.referencesPrimaryKey()
                    && (constraints.isRunningSteps() || key.parentTableId() == child.id())
                    && !constraints.isDeferred(child.id(), key)) {
                constraints.postponeKey(
                        new StatementOptions.DeferredKey(child.id(), key.name()),
                        () -> checkKey(session, child.id(), key));
            }
        }
    }

    /** Unless the transaction has changed the parents, the checks travel with its commit. */
    private static LoopFuture<Void> checkKey(Session session, int childId, ForeignKey key) {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        Table child = catalog.findTable(childId);
        if (child == null) {
            return LoopFuture.DONE;
        }
        ShardCall.Replanner planner =
                InternalStatements.createPlanner(new ConstraintPlan.CheckReferences(childId, key.name()));
        ShardPlan plan = planner.replan(catalog);
        RowParticipant rows = session.coordinator().rows();
        Runnable enqueueChecks = () -> rows.listUncheckedKeys(childId)
                .forEach(partKey -> rows.enqueue(partKey, ShardCall.ofDeferredCheck(plan, new byte[0], planner)));
        int[] parentIds = {key.parentTableId()};
        if (key.isLocal(child) || rows.countParts() == 1 || !rows.mayHaveChangedParents(parentIds)) {
            enqueueChecks.run();
            return LoopFuture.DONE;
        }
        return rows.flush().thenRun(enqueueChecks).thenCompose(_ -> rows.flushChildren(parentIds));
    }
}
