package io.lockstep.audit;

import io.lockstep.protocol.shard.TableScans;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.ScanProvider;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of a {@link DistributedPlan}: the worker's own shards, and its exchanges.
 *
 * @param exchanges opens an exchange by its index
 */
record WorkerScans(TableScans tables, IntFunction<RowSource> exchanges) implements ScanProvider {
    /** Leaves a projection that a shard cannot compute to the executor, so that the shard still computes those below it. */
    @Override
    public @Nullable ScanQuery matchScan(Plan plan) {
        ScanQuery query = ScanQuery.match(plan);
        return plan instanceof Plan.Scan || (query != null && isComputedByShards(query)) ? query : null;
    }

    @Override
    public @Nullable RowSource openOutputs(ScanQuery query) {
        if (query.scan() instanceof Plan.TableScan) {
            return isComputedByShards(query) ? tables.openOutputs(query) : null;
        }
        return exchanges.apply(DistributedPlan.getExchangeIndex(query.scan()));
    }

    @Override
    public RowSource openScan(ScanQuery query) {
        return tables.openScan(query);
    }

    private static boolean isComputedByShards(ScanQuery query) {
        return query.scan() instanceof Plan.TableScan && TableScans.computesOutputs(query);
    }
}
