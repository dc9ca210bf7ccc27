package io.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableLock;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link TableLock}s of one transaction. */
final class TableLocks {
    private final Session session;
    private @Nullable UUID ownerId;

    TableLocks(Session session) {
        this.session = session;
    }

    /** Returns the changes that lock the tables which are new, or have new columns, in {@code after}. */
    List<CatalogChange> createLockChanges(Catalog before, Catalog after) {
        List<Integer> tableIds = after.tables().stream()
                .filter(table -> before.findTable(table.id()) == null
                        || before.getTable(table.id()).columns().size()
                                < table.columns().size())
                .map(Table::id)
                .toList();
        if (tableIds.isEmpty()) {
            return List.of();
        }
        Lane lane = session.lane();
        if (ownerId == null) {
            ownerId = new UUID(
                    lane.loop().random().nextLong(), lane.loop().random().nextLong());
        }
        int nodeId = lane.runtime().nodeId();
        long incarnation =
                requireNonNull(lane.cluster().metadata().nodes().get(nodeId)).incarnation();
        return List.of(new CatalogChange.LockTables(new TableLock(ownerId, nodeId, incarnation, tableIds)));
    }

    boolean isLockedByOther(Catalog catalog, int tableId) {
        return catalog.tableLocks().stream()
                .anyMatch(lock ->
                        !lock.ownerId().equals(ownerId) && lock.tableIds().contains(tableId));
    }

    /** Never fails: after an error it retries in the background. */
    CompletableFuture<Void> releaseAll() {
        UUID releasedId = ownerId;
        if (releasedId == null) {
            return Futures.DONE;
        }
        ownerId = null;
        CompletableFuture<Void> firstReply = new CompletableFuture<>();
        sendRelease(releasedId, firstReply);
        return firstReply;
    }

    private void sendRelease(UUID releasedId, CompletableFuture<Void> firstReply) {
        session.lane()
                .controller()
                .changeCatalog(new CatalogChange.UnlockTables(releasedId), _ -> firstReply.complete(null), _ -> {
                    session.lane().loop().schedule(SECONDS.toNanos(1), () -> sendRelease(releasedId, firstReply));
                    firstReply.complete(null);
                });
    }
}
