package io.lockstep.gateway.query;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.GlobalIndexLookup;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the indexes of one execution. The executor asks about a scan's columns and order before it opens the scan,
 * and another thread may publish new metadata between those calls, so consecutive calls for one scan get one index.
 */
final class IndexChooser {
    private final ClusterView cluster;
    private final Catalog catalog;
    private final ScanCache cache;
    private final long cutNumber;
    private @Nullable ScanQuery lastQuery;
    private @Nullable IndexAccess lastIndex;
    private @Nullable GlobalIndexLookup lastLookup;

    /** {@code catalog} is that of the cut. */
    IndexChooser(ClusterView cluster, Catalog catalog, ScanCache cache, long cutNumber) {
        this.catalog = catalog;
        this.cluster = cluster;
        this.cache = cache;
        this.cutNumber = cutNumber;
    }

    /** See {@link ClusterScans#chooseIndex}. */
    @SuppressWarnings("ReferenceEquality") // The executor passes one instance to all calls for a scan.
    @Nullable
    IndexAccess chooseIndex(ScanQuery query) {
        if (query != lastQuery) {
            lastIndex = WorkMeter.getCurrent().isInComputation()
                    ? ClusterScans.chooseIndex(cluster.metadata(), query, cutNumber)
                    : cache.chooseIndex(cluster.metadata(), query, cutNumber);
            lastLookup = findLookup(query, lastIndex);
            lastIndex = lastLookup == null ? lastIndex : null;
            lastQuery = query;
        }
        return lastIndex;
    }

    /** Returns the global index that answers {@code query}, in which case {@link #chooseIndex} returns null. */
    @Nullable
    GlobalIndexLookup chooseLookup(ScanQuery query) {
        return chooseIndex(query) == null ? lastLookup : null;
    }

    /** A dataflow with the same keys needs fewer requests. */
    private @Nullable GlobalIndexLookup findLookup(ScanQuery query, @Nullable IndexAccess dataflow) {
        if (!(query.scan() instanceof Plan.TableScan(Table table, var _))
                || table.localIndexes().isEmpty()) {
            return null;
        }
        GlobalIndexLookup lookup = GlobalIndexLookup.choose(table, query);
        return lookup != null
                        && hasAllEntries(table, lookup.index())
                        && (dataflow == null
                                || !dataflow.path()
                                        .prefix()
                                        .equals(lookup.path().prefix()))
                ? lookup
                : null;
    }

    /** An open transaction may still be building the index. Shards delete a dropped one although an old cut has it. */
    private boolean hasAllEntries(Table table, Index index) {
        return table.equals(catalog.findTable(table.id()))
                && catalog.tableLocks().stream()
                        .noneMatch(lock -> lock.tableIds().contains(table.id()))
                && cluster.metadata().catalog().findRelation(index.id()) != null;
    }
}
