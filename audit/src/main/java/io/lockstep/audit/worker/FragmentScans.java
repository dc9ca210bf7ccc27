package io.lockstep.audit.worker;

import io.lockstep.protocol.audit.Fragment;
import io.lockstep.protocol.shard.TableScans;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.ScanProvider;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of a {@link Fragment}.
 *
 * @param sharedScan the only input of a fragment that shares its table scan, or null
 * @param exchanges opens any other input by its index
 */
record FragmentScans(TableScans tables, SharedScan.@Nullable Reader sharedScan, IntFunction<RowSource> exchanges)
        implements ScanProvider {
    /** Leaves a projection that a shard cannot compute to the executor, so that the shard still computes those below it. */
    @Override
    public @Nullable ScanQuery matchScan(Plan plan) {
        ScanQuery query = ScanQuery.match(plan);
        boolean isMatch =
                plan instanceof Plan.Scan || sharedScan != null || (query != null && isComputedByShards(query));
        return isMatch ? query : null;
    }

    @Override
    public @Nullable RowSource openOutputs(ScanQuery query) {
        if (query.scan() instanceof Plan.TableScan) {
            return isComputedByShards(query) ? tables.openOutputs(query) : null;
        }
        return sharedScan != null ? null : exchanges.apply(Fragment.getInputIndex(query.scan()));
    }

    @Override
    public RowSource openScan(ScanQuery query) {
        if (sharedScan == null) {
            return tables.openScan(query);
        }
        sharedScan.decodeOnlyColumnsOf(query);
        return sharedScan;
    }

    private static boolean isComputedByShards(ScanQuery query) {
        return query.scan() instanceof Plan.TableScan && TableScans.computesOutputs(query);
    }
}
