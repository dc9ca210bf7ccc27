package io.lockstep.gateway.query;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.plan.ScanQuery;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the indexes of one execution. The executor asks about a scan's columns and order before it opens the scan,
 * and another thread may publish new metadata between those calls, so consecutive calls for one scan get one index.
 */
final class IndexChooser {
    private final ClusterView cluster;
    private final ScanCache cache;
    private final long cutNumber;
    private @Nullable ScanQuery lastQuery;
    private @Nullable IndexAccess lastIndex;

    IndexChooser(ClusterView cluster, ScanCache cache, long cutNumber) {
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
            lastQuery = query;
        }
        return lastIndex;
    }
}
