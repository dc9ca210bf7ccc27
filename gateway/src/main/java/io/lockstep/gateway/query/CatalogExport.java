package io.lockstep.gateway.query;

import io.lockstep.gateway.schema.TableLocks;
import io.lockstep.gateway.session.CutCoverage;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.TransactionIsolation;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.User;
import java.util.List;

/**
 * Encodes the catalog for import, backup and restore. It belongs to a cut that covers everything acknowledged to anyone, or
 * to the cut that a read-only transaction holds.
 */
final class CatalogExport {
    private CatalogExport() {}

    /** Only an administrator gets the users and their verifiers. */
    static LoopFuture<byte[]> encodeCatalog(Session session) {
        return fetchCommittedCatalog(session).thenApply(catalog -> {
            List<User> users = session.hasPrivilege(Privilege.ADMIN) ? catalog.users() : List.of();
            return Codec.of(Catalog.class).encode(catalog.withUsers(users).withTableLocks(List.of()));
        });
    }

    private static LoopFuture<Catalog> fetchCommittedCatalog(Session session) {
        TransactionIsolation isolation = session.transaction().isolation();
        TableLocks tableLocks = session.schema().tableLocks();
        return isolation.acquireSnapshot(CutCoverage.ALL_SHARDS).thenCompose(snapshot -> {
            isolation.releaseSnapshot(snapshot);
            // A backup, which holds its cut, must contain no change that a rollback or a failed validation reverts.
            boolean holdsCut = isolation.getHeldSnapshot() != null;
            TableLock conflict = tableLocks.findConflict(snapshot.catalog(), lock -> holdsCut || lock.undo() != null);
            return conflict == null
                    ? LoopFuture.completedFuture(snapshot.catalog())
                    : tableLocks.awaitRelease(conflict).thenCompose(_ -> fetchCommittedCatalog(session));
        });
    }
}
