package io.lockstep.controller.leader;

import io.lockstep.controller.leader.dataflow.BuildCoordinator;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerRecord.Outcome;
import io.lockstep.controller.state.ControllerRecord.TentativeChange;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.TableLock;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schema changes whose new constraints a gateway is still checking against the existing rows. They are reverted if that
 * gateway disappears, so that no unchecked constraint remains in the catalog. Only gateways of feature version 1 send them.
 */
final class TentativeChanges {
    private static final Logger LOG = LoggerFactory.getLogger(TentativeChanges.class);

    private final UncommittedState uncommitted;
    private final BuildCoordinator builds;
    private final SessionResources sessions;

    TentativeChanges(UncommittedState uncommitted, BuildCoordinator builds, SessionResources sessions) {
        this.uncommitted = uncommitted;
        this.builds = builds;
        this.sessions = sessions;
    }

    void startChange(int nodeId, UUID changeId, ControllerCommand.ChangeCatalogTentatively request) {
        Catalog before = uncommitted.metadata().catalog();
        Catalog after = before.apply(request.change());
        Set<Integer> changedIds = after.listChangedIds(before);
        TentativeChange change = new TentativeChange(
                changeId,
                sessions.identifySession(nodeId, 0),
                before.retainRelations(changedIds),
                after.retainRelations(changedIds));
        builds.startChange(changeId, request.change(), request.preconditions());
        if (!hasFailed(changeId)) {
            uncommitted.put(change);
        }
    }

    void confirmChange(UUID changeId) {
        TentativeChange change = uncommitted.recordStore().find(TentativeChange.class, changeId);
        if (change == null) {
            throw new SqlException(
                    SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                    "the new constraints were removed, because this node was unreachable while it checked them");
        }
        uncommitted.remove(change);
    }

    /** Starts the reversal, and leaves its outcome under {@code requestId}. */
    void revertChange(UUID requestId, UUID changeId) {
        boolean hasTakenEffect =
                uncommitted.recordStore().find(ControllerRecord.Build.class, changeId) == null && !hasFailed(changeId);
        TentativeChange change = uncommitted.recordStore().find(TentativeChange.class, changeId);
        boolean isComplete = true;
        if (change != null && hasTakenEffect) {
            isComplete = startUndo(requestId, change);
        } else {
            builds.cancel(changeId);
            uncommitted.recordOutcome(
                    new Outcome(requestId, uncommitted.latestCut().number(), null, null));
        }
        if (change != null) {
            uncommitted.remove(change);
        }
        if (!isComplete) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "only the new constraints could be removed");
        }
    }

    void revertOrphans() {
        for (TentativeChange change : uncommitted.recordStore().list(TentativeChange.class)) {
            if (sessions.isOrphaned(change.owner())) {
                LOG.warn(
                        "Reverting a schema change whose constraints node {} did not finish checking",
                        change.owner().nodeId());
                try {
                    revertChange(createRequestId(), change.key());
                } catch (SqlException e) {
                    LOG.warn("The schema change was not fully reverted: {}", e.getMessage());
                }
            }
        }
    }

    void releaseOrphanedTableLocks(CommitResolver commitResolver) {
        for (TableLock lock : uncommitted.metadata().catalog().tableLocks()) {
            CatalogChange release = lock.undo() == null
                    ? new CatalogChange.UnlockTables(lock.ownerId())
                    : new CatalogChange.RevertProvisional(lock.ownerId());
            if (sessions.isOrphaned(new ControllerRecord.Session(lock.nodeId(), lock.incarnation(), 0))
                    && commitResolver.tryResolve(lock.ownerId())
                    && uncommitted.recordStore().list(ControllerRecord.Build.class).stream()
                            .noneMatch(build -> release.equals(build.change()))) {
                try {
                    builds.startChange(createRequestId(), release);
                } catch (SqlException e) {
                    LOG.warn("Cannot release the table locks of node {} yet: {}", lock.nodeId(), e.getMessage());
                }
            }
        }
    }

    private boolean hasFailed(UUID changeId) {
        Outcome outcome = uncommitted.recordStore().find(Outcome.class, changeId);
        return outcome != null && outcome.error() != null;
    }

    /** Returns false if it removes only the constraints, because the rest is irreversible or others may have used it. */
    private boolean startUndo(UUID requestId, TentativeChange change) {
        Catalog current = uncommitted.metadata().catalog();
        if (CatalogUndo.isReversible(change.before(), change.after())) {
            try {
                builds.startChange(
                        requestId,
                        CatalogUndo.createUndo(change.before(), change.after(), current),
                        ChangePreconditions.requireLock(change.findLockOwnerId()));
                return true;
            } catch (SqlException e) {
                LOG.info("Cannot undo schema change {}: {}", change.key(), e.getMessage());
            }
        }
        builds.startChange(
                createRequestId(), CatalogUndo.createConstraintRemoval(change.before(), change.after(), current));
        return false;
    }

    private UUID createRequestId() {
        return new UUID(
                uncommitted.loop().random().nextLong(),
                uncommitted.loop().random().nextLong());
    }
}
