package io.lockstep.gateway.write;

import static io.lockstep.gateway.session.TransactionConstraints.createKey;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.TransactionConstraints;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a deferred UNIQUE constraint's entries, which reach the shards only when it is checked. Each statement adds an immutable
 * link, so that a savepoint can keep the earlier ones.
 */
final class DeferredEntries implements TransactionConstraints.Step {
    private static final int HEAP_BYTES_PER_ENTRY = 200;

    private final Session session;
    private final Index index;
    private final int storageId;
    private final Map<GlobalIndex.Entry, Integer> netCounts;
    private final @Nullable DeferredEntries previous;

    private DeferredEntries(
            Session session,
            Index index,
            int storageId,
            Map<GlobalIndex.Entry, Integer> netCounts,
            @Nullable DeferredEntries previous) {
        this.session = session;
        this.index = index;
        this.storageId = storageId;
        this.netCounts = netCounts;
        this.previous = previous;
    }

    static boolean isDeferred(Session session, Index index) {
        return index.isDeferrable()
                && session.transaction().constraints().isDeferred(createKey(index), index.deferral());
    }

    static void deferChanges(Session session, Table table, Index index, Map<GlobalIndex.Entry, Integer> netCounts) {
        TransactionConstraints constraints = session.transaction().constraints();
        constraints.reserveMemory(netCounts.keySet().stream()
                .mapToLong(entry -> HEAP_BYTES_PER_ENTRY + entry.packedRow().bytes().length)
                .sum());
        // The earlier changes are void if the transaction has truncated the table or replaced the index.
        DeferredEntries previous = constraints.takeCheck(createKey(index)) instanceof DeferredEntries earlier
                        && earlier.storageId == table.storageId()
                        && earlier.index.id() == index.id()
                ? earlier
                : null;
        constraints.deferCheck(
                createKey(index), new DeferredEntries(session, index, table.storageId(), netCounts, previous));
    }

    @Override
    public LoopFuture<Void> get() {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        Table table = catalog.findTable(index.relationId());
        if (table == null || table.storageId() != storageId) {
            return LoopFuture.DONE;
        }
        return table.listGlobalIndexes().stream()
                .filter(current -> current.id() == index.id())
                .findFirst()
                .map(current -> new GlobalIndex(catalog, current)
                        .enqueueChanges(session, this::sumNetCounts)
                        .thenAccept(_ -> {}))
                .orElse(LoopFuture.DONE);
    }

    private Map<GlobalIndex.Entry, Integer> sumNetCounts() {
        Map<GlobalIndex.Entry, Integer> sums = new LinkedHashMap<>();
        for (DeferredEntries link = this; link != null; link = link.previous) {
            WorkMeter.chargeWork((long) HEAP_BYTES_PER_ENTRY * link.netCounts.size());
            link.netCounts.forEach((entry, count) -> sums.merge(entry, count, Integer::sum));
        }
        return sums;
    }
}
