package io.lockstep.controller.leader;

import io.lockstep.controller.leader.dataflow.BuildCoordinator;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.TableLock;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Releases the table locks of gateways that have disappeared, and reverts their DDL unless it has committed. */
final class OrphanedTableLocks {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanedTableLocks.class);

    private final UncommittedState uncommitted;
    private final BuildCoordinator builds;
    private final SessionResources sessions;
    private final CommitResolver commitResolver;

    OrphanedTableLocks(
            UncommittedState uncommitted,
            BuildCoordinator builds,
            SessionResources sessions,
            CommitResolver commitResolver) {
        this.uncommitted = uncommitted;
        this.builds = builds;
        this.sessions = sessions;
        this.commitResolver = commitResolver;
    }

    void releaseLocks() {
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

    private UUID createRequestId() {
        return new UUID(
                uncommitted.loop().random().nextLong(),
                uncommitted.loop().random().nextLong());
    }
}
