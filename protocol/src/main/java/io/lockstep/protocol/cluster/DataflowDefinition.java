package io.lockstep.protocol.cluster;

import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.layout.LayoutPrinter;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.SortKey;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The immutable part of a dataflow, which maintains one generation of one index, a change feed, or a lookup table that indexes share.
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
 * @param fanOutBudgetRows how many joined rows a stage may rewrite in a burst before it defers further fan-outs to the end
 *     of a span of {@link MergedCuts}, or 0 if it never does
 * @param restoreTarget set if the dataflow has no view replicas, and only supplies its initial cut to those of another
 * @param layout null if an earlier release started the dataflow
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
        int compilerVersion,
        int fanOutBudgetRows,
        @Nullable RestoreTarget restoreTarget,
        @Nullable IndexLayout layout) {
    /** Increases when the same definition compiles to other operators, and so to other state and frames. */
    public static final int COMPILER_VERSION = 5;

    /** An upgrade drops the dataflows of earlier versions, and builds their indexes again. */
    public static final int MIN_COMPILER_VERSION = 2;

    /** Marks a dataflow without view replicas, whose output a gateway streams to one session. */
    public static final int CHANGE_FEED_INDEX_ID = 0;

    /** The relation of a shared lookup table, which has no rows. Its index id is the negated one of its first user. */
    public static final int SHARED_RELATION_ID = -1;

    private static final long LARGE_STEP_BYTES_PER_ROW = 8;
    private static final int LARGE_FAN_OUTS_PER_BUDGET = 256;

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
                COMPILER_VERSION,
                /* fanOutBudgetRows= */ 0,
                /* restoreTarget= */ null,
                /* layout= */ null);
    }

    /** The view partitions of an active dataflow that have no usable replica. */
    public record RestoreTarget(long dataflowId, List<Integer> viewPartitions) {}

    /** Returns a definition that computes the same rows from {@code cut} on, for the lost {@code partitions} of this one. */
    public DataflowDefinition createRestoreSource(long sourceId, Cut cut, List<Integer> partitions) {
        return new DataflowDefinition(
                sourceId,
                relationId,
                relationName,
                indexId,
                plan,
                keys,
                flat,
                cut,
                projectorPartitions,
                viewPartitions,
                compilerVersion,
                fanOutBudgetRows,
                new RestoreTarget(id, partitions),
                layout);
    }

    /** Returns the definition of a shared lookup table with {@code sharedLayout}, which starts together with this one. */
    public DataflowDefinition createSharedLookup(long sharedId, IndexLayout sharedLayout) {
        return new DataflowDefinition(
                sharedId,
                SHARED_RELATION_ID,
                sharedLayout.lookups().stream()
                        .map(lookup -> LayoutPrinter.listTables(lookup.plan()))
                        .collect(Collectors.joining(", ", "the shared lookup from ", "")),
                -indexId,
                sharedLayout.spine(),
                sharedLayout.keys(),
                /* flat= */ false,
                startCut,
                projectorPartitions,
                viewPartitions,
                compilerVersion,
                /* fanOutBudgetRows= */ 0,
                /* restoreTarget= */ null,
                sharedLayout);
    }

    public DataflowDefinition withLayout(IndexLayout newLayout) {
        return new DataflowDefinition(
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
                compilerVersion,
                fanOutBudgetRows,
                restoreTarget,
                newLayout);
    }

    /** Returns the shared dataflows whose tables the reads of this one join. */
    public List<Long> listSharedIds() {
        return layout == null || layout.lookups().isEmpty() || restoreTarget != null
                ? List.of()
                : layout.lookups().stream()
                        .map(IndexLayout.Lookup::source)
                        .filter(Objects::nonNull)
                        .map(IndexLayout.SharedSource::dataflowId)
                        .distinct()
                        .toList();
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

    /** Returns whether the initial step alternates between the producers of an exchange, and may sort the spine. */
    public boolean reordersInitialStep() {
        return compilerVersion >= 5;
    }

    /** Returns the stored layout, or the one that the release which started the dataflow derived from its definition. */
    public IndexLayout planLayout() {
        return layout != null ? layout : planLayout(compilerVersion);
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

    /** Returns the number of matches from which a change counts as a large fan-out under {@code budgetRows}. */
    public static int computeMinLargeRowCount(int budgetRows) {
        return Math.max(2, budgetRows / LARGE_FAN_OUTS_PER_BUDGET);
    }

    /** Returns the size from which replicas report a cut's changes in {@link FanOutProgress}. */
    public long getLargeStepBytes() {
        return fanOutBudgetRows == 0 ? Long.MAX_VALUE : LARGE_STEP_BYTES_PER_ROW * fanOutBudgetRows;
    }

    public boolean isShared() {
        return relationId == SHARED_RELATION_ID && restoreTarget == null;
    }

    /** Returns false for change feeds and shared lookup tables, which are not in the catalog. */
    public boolean maintainsIndex() {
        return indexId > CHANGE_FEED_INDEX_ID;
    }

    public boolean isChangeFeed() {
        return indexId == CHANGE_FEED_INDEX_ID;
    }
}
