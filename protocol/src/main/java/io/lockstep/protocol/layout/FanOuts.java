package io.lockstep.protocol.layout;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.plan.UniqueKeys;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the joins of an index that remain flat, so that one changed row can rewrite any number of others. */
public final class FanOuts {
    private FanOuts() {}

    /** Returns the sorted names of the tables whose changes have such a fan-out in a new index on {@code keys} of {@code query}. */
    public static Set<String> listTables(Plan query, List<SortKey> keys) {
        // Neither the partition count nor the threshold decides which joins are flat.
        IndexLayout layout = IndexLayout.choose(
                query,
                keys,
                !IndexLayout.canPlanLookups(query, keys),
                /* viewPartitionCount= */ 1,
                /* minLargeRowCount= */ 2);
        Set<String> tableNames = new TreeSet<>();
        var uniqueKeys = new UniqueKeys();
        Stream.concat(
                        Stream.of(layout.getReferencingRows()),
                        layout.lookups().stream().map(IndexLayout.Lookup::plan))
                .forEach(plan -> Plans.forEachNode(plan, node -> {
                    if (node instanceof Plan.Join join) {
                        if (!uniqueKeys.isUnique(join.left(), join.leftKeys())) {
                            addTablesIfUpdatable(join.right(), join.rightKeys(), tableNames);
                        }
                        if (!uniqueKeys.isUnique(join.right(), join.rightKeys())) {
                            addTablesIfUpdatable(join.left(), join.leftKeys(), tableNames);
                        }
                    }
                }));
        return tableNames;
    }

    /** A side that supplies only its keys changes its matches only when a key appears or disappears. */
    private static void addTablesIfUpdatable(Plan side, List<Expression> keys, Set<String> tableNames) {
        if (!keys.containsAll(Plans.getColumnReferences(side)) || Factoriser.isSelective(side)) {
            Plans.getScans(side).forEach(scan -> tableNames.add(scan.name()));
        }
    }
}
