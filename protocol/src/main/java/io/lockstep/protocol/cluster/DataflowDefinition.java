package io.lockstep.protocol.cluster;

import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.SortKey;
import java.util.List;

/**
 * The immutable part of a dataflow, which maintains one generation of one index.
 *
 * @param id increases with every dataflow, and is the generation that users see
 * @param relationId the indexed view or table; during its first build it is not in the catalog yet
 * @param relationName the relation's name when the build started
 * @param indexId the declared index, {@code relationId} for a view's implicit index, or {@link #CHANGE_FEED_INDEX_ID}
 * @param plan the relation's rows, computed from table scans only
 * @param keys the index order; the first key selects the view partition
 * @param flat whether lookup joins are forbidden
 * @param startCut the cut of the initial table scan
 * @param compilerVersion the {@link #COMPILER_VERSION} when the dataflow started
 */
public record DataflowDefinition(
        long id,
        int relationId,
        String relationName,
        int indexId,
        Plan plan,
        List<SortKey> keys,
        boolean flat,
        Cut startCut,
        int projectorPartitions,
        int viewPartitions,
        int compilerVersion) {
    /** Increases when the same definition compiles to other operators, and so to other state and frames. */
    public static final int COMPILER_VERSION = 4;

    /** An upgrade drops the dataflows of earlier versions, and builds their indexes again. */
    public static final int MIN_COMPILER_VERSION = 2;

    /** Marks a dataflow without view replicas, whose output a gateway streams to one session. */
    public static final int CHANGE_FEED_INDEX_ID = 0;

    public DataflowDefinition(
            long id,
            int relationId,
            String relationName,
            int indexId,
            Plan plan,
            List<SortKey> keys,
            boolean flat,
            Cut startCut,
            int projectorPartitions,
            int viewPartitions) {
        this(
                id,
                relationId,
                relationName,
                indexId,
                plan,
                keys,
                flat,
                startCut,
                projectorPartitions,
                viewPartitions,
                COMPILER_VERSION);
    }

    /** Returns whether release 0.3.0 started the dataflow, which then continues only until it meets a long value. */
    public boolean hasInlineLongValues() {
        return compilerVersion < 3;
    }

    /** Returns false if release 0.3.0 started the dataflow, whose joins emit all retractions of an update first. */
    public boolean interleavesJoinedUpdates() {
        return compilerVersion >= 3;
    }

    /** Returns whether the error of an index key that is too long has a prefix of that key, instead of failing every read. */
    public boolean truncatesLongKeys() {
        return compilerVersion >= 4;
    }

    public IndexLayout planLayout() {
        return planLayout(compilerVersion);
    }

    /** Returns whether the compiler of {@code version} would store the same columns. */
    public boolean hasLayoutOf(int version) {
        return flat || (compilerVersion < 4) == (version < 4) || planLayout().equals(planLayout(version));
    }

    private IndexLayout planLayout(int version) {
        return version < 4
                ? IndexLayout.planEagerly(plan, keys, flat, viewPartitions)
                : IndexLayout.plan(plan, keys, flat, viewPartitions);
    }

    public boolean isChangeFeed() {
        return indexId == CHANGE_FEED_INDEX_ID;
    }
}
