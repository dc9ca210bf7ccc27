package io.lockstep.sql.executor;

import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.sql.plan.ScanQuery;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the stored relations of one execution. Opening a source evaluates key ranges, so these methods may run in a
 * {@link io.lockstep.runtime.work.Computation}, and may be called again after an interruption.
 */
public interface ScanProvider {
    /**
     * Opens rows with the ordinals of the stored relation. They may come in any order and include rows that {@code query}
     * does not select; columns that it does not reference may be null.
     */
    RowSource openScan(ScanQuery query);

    /** Returns {@link ScanQuery#match}, which a provider may keep between executions. */
    default @Nullable ScanQuery matchScan(Plan plan) {
        return ScanQuery.match(plan);
    }

    /** Opens the result of {@code query} before its offset and limit, or returns null if it needs {@link #openScan}. */
    default @Nullable RowSource openOutputs(ScanQuery query) {
        return null;
    }

    /** Returns whether {@link #openScan} yields the rows in the order of {@code query}, so that a LIMIT can stop it. */
    default boolean isOrdered(ScanQuery query) {
        return false;
    }

    /**
     * Opens {@code groups} of any disjoint parts of the rows that pass the filter of {@code query}, which has no limit.
     * Returns null if the executor must aggregate the rows itself.
     */
    default @Nullable RowSource openPartialAggregate(ScanQuery query, ScanFragment.Groups groups) {
        return null;
    }

    /** Returns whether to read small join inputs and subqueries first, and filter other scans by their values. */
    default boolean acceptsKeyFilters() {
        return false;
    }
}
