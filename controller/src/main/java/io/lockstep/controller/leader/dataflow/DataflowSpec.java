package io.lockstep.controller.leader.dataflow;

import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.layout.ViewQueryValidator;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.ComputedIndex;
import io.lockstep.sql.plan.FeedPlan;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** What a catalog requires a dataflow to compute. The components are those of {@link DataflowDefinition}. */
public record DataflowSpec(
        int relationId, String relationName, int indexId, Plan plan, List<SortKey> keys, boolean flat) {
    private static final List<SortKey> IMPLICIT_KEYS = List.of(SortKey.ascending(0));

    /** Returns the declared indexes of a table or valid materialized view, or the implicit index of a view without any. */
    static List<Integer> listRequiredIndexIds(Catalog catalog, int relationId) {
        if (catalog.findRelation(relationId) instanceof View view && (view.isPlain() || view.bindingError() != null)) {
            return List.of();
        }
        List<Integer> declaredIds = Lists.transform(catalog.getIndexes(relationId), Index::id);
        return declaredIds.isEmpty() && catalog.findView(relationId) != null ? List.of(relationId) : declaredIds;
    }

    static boolean isRequired(Catalog catalog, int indexId) {
        return listRequiredIndexIds(catalog, getRelationId(catalog, indexId)).contains(indexId);
    }

    /** Returns the table or view of the declared index {@code id}, or otherwise {@code id} itself. */
    static int getRelationId(Catalog catalog, int id) {
        Index index = catalog.findIndex(id);
        return index == null ? id : index.relationId();
    }

    /** Returns the specification of an index that {@link #isRequired}. */
    static DataflowSpec createForIndex(Catalog catalog, int indexId) {
        Index index = catalog.findIndex(indexId);
        if (index != null && index.isComputed()) {
            Table table = catalog.getTable(index.relationId());
            ComputedIndex rows = new ComputedIndex(
                    Plans.scanTable(table),
                    index.expressions(),
                    Objects.requireNonNullElse(index.predicate(), Expressions.TRUE));
            return new DataflowSpec(
                    table.id(), table.name(), indexId, rows.toPlan(), rows.toStoredKeys(index.keys()), true);
        }
        return create(catalog, getRelationId(catalog, indexId), indexId, index == null ? IMPLICIT_KEYS : index.keys());
    }

    /** Nothing stores the rows of a feed, so they need no index key, whose length is limited. */
    public static DataflowSpec createChangeFeed(int firstRelationId, FeedPlan feed) {
        return new DataflowSpec(
                firstRelationId, feed.getName(), DataflowDefinition.CHANGE_FEED_INDEX_ID, feed.plan(), List.of(), true);
    }

    private static DataflowSpec create(Catalog catalog, int relationId, int indexId, List<SortKey> keys) {
        View view = catalog.findView(relationId);

        if (view == null) {
            Table table = catalog.getTable(relationId);
            Plan plan = Plans.scanTable(table);
            return new DataflowSpec(relationId, table.name(), indexId, plan, keys, true);
        }
        boolean flat = view.isFlat();
        return new DataflowSpec(
                relationId, view.name(), indexId, Plans.inlineViews(Plans.scanView(view), catalog), keys, flat);
    }

    /** Turns a planner defect into a failed statement; once committed, the dataflow would stop all its nodes. */
    void checkPlannable(int viewPartitions) {
        try {
            // The gateway cannot rule out that a plain view below it is replaced concurrently.
            ViewQueryValidator.validate(plan);
            var _ = chooseLayout(viewPartitions, /* fanOutBudgetRows= */ 0);
        } catch (RuntimeException e) {
            throw e instanceof SqlException refusal
                    ? refusal
                    : new SqlException(
                            SqlState.INTERNAL_ERROR, "cannot plan the maintenance of " + relationName + ": " + e);
        }
    }

    boolean isComputedBy(Dataflow dataflow) {
        DataflowDefinition definition = dataflow.definition();
        return definition.indexId() == indexId
                && (definition.flat() ? needsFlatLayout() : !flat)
                && Arrays.equals(Plans.computeFingerprint(definition.plan()), Plans.computeFingerprint(plan))
                && definition.hasLayoutOf(DataflowDefinition.COMPILER_VERSION);
    }

    DataflowDefinition createDefinition(
            long dataflowId, Cut startCut, int projectorPartitions, int viewPartitions, int fanOutBudgetRows) {
        IndexLayout layout = chooseLayout(viewPartitions, fanOutBudgetRows);
        boolean defersFanOuts = indexId != DataflowDefinition.CHANGE_FEED_INDEX_ID && layout.hasFlatJoin();
        return new DataflowDefinition(
                dataflowId,
                relationId,
                relationName,
                indexId,
                plan,
                keys,
                needsFlatLayout(),
                startCut,
                projectorPartitions,
                viewPartitions,
                DataflowDefinition.COMPILER_VERSION,
                defersFanOuts ? fanOutBudgetRows : 0,
                /* restoreTarget= */ null,
                layout);
    }

    private IndexLayout chooseLayout(int viewPartitions, int fanOutBudgetRows) {
        return IndexLayout.choose(
                plan,
                keys,
                needsFlatLayout(),
                viewPartitions,
                DataflowDefinition.computeMinLargeRowCount(fanOutBudgetRows));
    }

    private boolean needsFlatLayout() {
        return flat || !IndexLayout.canPlanLookups(plan, keys);
    }
}
