package io.lockstep.sql.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a change feed. With several relations, the first column has the index of a row's relation, and the relations share the
 * other columns by type, so that a row is about as wide as the widest relation.
 */
public record FeedPlan(Plan plan, List<Relation> relations) {
    /** {@code planColumns} has the column of the plan for each of the relation's {@code columns}. */
    public record Relation(String name, List<ResultColumn> columns, List<Integer> planColumns) {}

    /** Returns null if one of the relations does not exist. */
    public static @Nullable FeedPlan find(Catalog catalog, List<Integer> relationIds) {
        List<Plan> inputs = new ArrayList<>();
        List<Relation> relations = new ArrayList<>();
        List<SqlType> types = new ArrayList<>(relationIds.size() == 1 ? List.of() : List.of(SqlType.INTEGER));
        int firstSharedColumn = types.size();
        for (int id : relationIds) {
            CatalogObject relation = catalog.findRelation(id);
            switch (relation) {
                case Table table -> {
                    // Older rows keep the values of dropped columns, which would count as changes without the
                    // projection.
                    Plan scan = new Plan.TableScan(table, table.getVisibleColumns());
                    inputs.add(new Plan.Project(scan, Plans.getColumnReferences(scan)));
                }
                case View view -> inputs.add(Plans.inlineViews(Plans.scanView(view), catalog));
                case null, default -> {
                    return null;
                }
            }
            relations.add(new Relation(
                    requireNonNull(relation).name(),
                    catalog.getColumns(id),
                    assignColumns(inputs.getLast().types(), types, firstSharedColumn)));
        }
        if (inputs.size() == 1) {
            return new FeedPlan(inputs.getFirst(), relations);
        }
        List<Plan> branches = IntStream.range(0, inputs.size())
                .mapToObj(index -> createBranch(index, inputs.get(index), relations.get(index), types))
                .toList();
        return new FeedPlan(new Plan.UnionAll(branches), relations);
    }

    public String getName() {
        return relations.stream().map(Relation::name).collect(Collectors.joining(", "));
    }

    /**
     * Returns whether {@code otherPlan} has the same rows apart from ordinary writes. TRUNCATE and changes of a definition alter
     * them without producing row changes. A feed resumes by name, so a rename counts too.
     */
    public boolean matches(String otherName, Plan otherPlan) {
        return getName().equals(otherName)
                && Arrays.equals(Plans.computeFingerprint(plan), Plans.computeFingerprint(otherPlan));
    }

    /** Gives each of {@code inputTypes} another column of its type, and adds to {@code types} those that it lacks. */
    private static List<Integer> assignColumns(List<SqlType> inputTypes, List<SqlType> types, int firstSharedColumn) {
        Map<SqlType, Integer> nextColumnByType = new HashMap<>();
        List<Integer> columns = new ArrayList<>();
        for (SqlType type : inputTypes) {
            int column = nextColumnByType.getOrDefault(type, firstSharedColumn);
            while (column < types.size() && !types.get(column).equals(type)) {
                column++;
            }
            if (column == types.size()) {
                types.add(type);
            }
            nextColumnByType.put(type, column + 1);
            columns.add(column);
        }
        return columns;
    }

    private static Plan createBranch(int index, Plan input, Relation relation, List<SqlType> types) {
        List<Expression> row = new ArrayList<>(Lists.transform(types, type -> new Expression.Literal(null, type)));
        row.set(0, new Expression.Literal((long) index, SqlType.INTEGER));
        List<Expression> values = Plans.getColumnReferences(input);
        for (int i = 0; i < values.size(); i++) {
            row.set(relation.planColumns.get(i), values.get(i));
        }
        return new Plan.Project(input, List.copyOf(row));
    }
}
