package io.lockstep.controller.leader.dataflow;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What a catalog requires a dataflow to compute. The components are those of {@link DataflowDefinition}. */
public record DataflowSpec(
        int relationId, String relationName, int indexId, Plan plan, List<SortKey> keys, boolean flat) {
    private static final List<SortKey> IMPLICIT_KEYS = List.of(SortKey.ascending(0));

    /** Returns one specification per declared index, and one per view without any. */
    static List<DataflowSpec> listRequired(Catalog catalog) {
        List<DataflowSpec> specs = new ArrayList<>();
        for (View view : catalog.views()) {
            if (catalog.getIndexes(view.id()).isEmpty()) {
                specs.add(create(catalog, view.id(), view.id(), IMPLICIT_KEYS));
            }
        }
        catalog.indexes().forEach(index -> specs.add(create(catalog, index.relationId(), index.id(), index.keys())));
        return specs;
    }

    public static DataflowSpec createChangeFeed(Catalog catalog, int relationId) {
        return create(catalog, relationId, DataflowDefinition.CHANGE_FEED_INDEX_ID, IMPLICIT_KEYS);
    }

    private static DataflowSpec create(Catalog catalog, int relationId, int indexId, List<SortKey> keys) {
        View view = catalog.findView(relationId);
        if (view == null) {
            Table table = catalog.getTable(relationId);
            return new DataflowSpec(relationId, table.name(), indexId, Plans.scanTable(table), keys, true);
        }
        boolean flat = view.isFlat() || indexId == DataflowDefinition.CHANGE_FEED_INDEX_ID;
        return new DataflowSpec(
                relationId, view.name(), indexId, Plans.inlineViews(Plans.scanView(view), catalog), keys, flat);
    }

    /** Turns a planner defect into a failed statement; once committed, the dataflow would stop all its nodes. */
    void checkPlannable(int viewPartitions) {
        try {
            var _ = IndexLayout.plan(plan, keys, flat, viewPartitions);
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
                && definition.flat() == flat
                && Arrays.equals(computeFingerprint(definition.plan()), computeFingerprint(plan));
    }

    DataflowDefinition createDefinition(long dataflowId, Cut startCut, int projectorPartitions, int viewPartitions) {
        return new DataflowDefinition(
                dataflowId,
                relationId,
                relationName,
                indexId,
                plan,
                keys,
                flat,
                startCut,
                projectorPartitions,
                viewPartitions);
    }

    /** Compares encodings because literals may be arrays. */
    private static byte[] computeFingerprint(Plan plan) {
        return Codec.of(Plan.class).encode(stripTables(plan));
    }

    /** Removes what does not affect a scan's rows, so that renaming or adding a column rebuilds nothing. */
    private static Plan stripTables(Plan plan) {
        if (plan instanceof Plan.TableScan scan) {
            List<TableColumn> columns = scan.types().stream()
                    .map(type -> TableColumn.of("", type, false))
                    .toList();
            return new Plan.TableScan(
                    Table.of(scan.table().storageId(), "", columns, scan.table().primaryKey()), scan.columns());
        }
        return Plans.mapInputs(plan, DataflowSpec::stripTables);
    }
}
