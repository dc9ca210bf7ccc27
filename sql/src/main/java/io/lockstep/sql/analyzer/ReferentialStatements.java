package io.lockstep.sql.analyzer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Plans the statements with which a gateway applies a foreign key to the children of removed parent keys. The keys of one statement
 * may differ only in their last column. They are literals, because a list of those is searched by hash.
 */
public final class ReferentialStatements {
    private final Analysis analysis;
    private final Table child;
    private final Table parent;
    private final ForeignKey key;
    private final boolean isDeletion;
    private final List<SqlType> keyTypes;

    public ReferentialStatements(Catalog catalog, Table child, ForeignKey key, boolean isDeletion) {
        this.child = child;
        this.key = key;
        this.isDeletion = isDeletion;
        analysis = new Analysis(catalog, Map.of(), EvaluationContext.EMPTY, List.of());
        parent = catalog.getTable(key.parentTableId());
        keyTypes = new Plan.TableScan(parent, key.listParentColumns(parent))
                .types().stream().map(SqlType::withoutTypmod).toList();
    }

    /** Returns whether a statement may have more than one key. */
    public boolean acceptsSeveralKeys() {
        return !keyTypes.getLast().isArray() && !copiesNewKey();
    }

    public boolean copiesNewKey() {
        return !isDeletion && key.onUpdate() == ForeignKey.Action.CASCADE;
    }

    /** Plans an action that {@link ForeignKey.Action#changesChildren}. {@code newKey} is needed if it {@link #copiesNewKey}. */
    public Command.Write planAction(List<List<Object>> removedKeys, @Nullable List<Object> newKey) {
        List<WritePlan.Assignment> assignments = new ArrayList<>();
        if (!isDeletion || key.onDelete() != ForeignKey.Action.CASCADE) {
            key.columns()
                    .forEach(column ->
                            assignments.add(new WritePlan.Assignment(column, createNewValue(column, newKey))));
        }
        List<Expression> row = Plans.getColumnReferences(Plans.scanTable(child));
        List<Expression> childKey =
                TableConstraints.trimValues(Lists.transform(key.columns(), row::get), key, child, parent);
        return ModificationBinder.planChange(analysis, child, matchKeys(childKey, removedKeys), assignments);
    }

    /** Plans a query for one of the keys that a child still has, and with {@code acceptsNewParent} that no parent has again. */
    public Plan planViolation(List<List<Object>> removedKeys, boolean acceptsNewParent) {
        UnaryOperator<Plan> selectMatches =
                keys -> new Plan.Filter(keys, matchKeys(Plans.getColumnReferences(keys), removedKeys));
        Plan childKeys = selectMatches.apply(
                TableConstraints.trimColumns(new Plan.TableScan(child, key.columns()), key, child, parent));
        Plan violations = acceptsNewParent
                ? TableConstraints.findOrphans(
                        childKeys, selectMatches.apply(new Plan.TableScan(parent, key.listParentColumns(parent))))
                : childKeys;
        return Optimizer.optimizeQuery(new Plan.Limit(violations, new Expression.Literal(1L, SqlType.BIGINT), null));
    }

    /** Plans a query for the parent whose referenced columns equal the parameters. */
    public Plan planParentLookup() {
        Plan rows = new Plan.TableScan(parent, key.listParentColumns(parent));
        List<Expression> conjuncts = new ArrayList<>();
        for (Expression column : Plans.getColumnReferences(rows)) {
            conjuncts.add(new Expression.Comparison(
                    ComparisonOperator.EQUAL,
                    column,
                    new Expression.Parameter(conjuncts.size(), keyTypes.get(conjuncts.size()))));
        }
        return Optimizer.optimizeQuery(Plans.addFilter(rows, conjuncts));
    }

    private Expression createNewValue(int ordinal, @Nullable List<Object> newKey) {
        TableColumn column = child.columns().get(ordinal);
        int position = key.columns().indexOf(ordinal);
        return switch (key.getAction(isDeletion)) {
            case CASCADE ->
                WriteTarget.coerceToColumn(
                        analysis,
                        new Expression.Literal(requireNonNull(newKey).get(position), keyTypes.get(position)),
                        column);
            case SET_NULL -> new Expression.Literal(null, column.type());
            case SET_DEFAULT -> WriteTarget.getDefault(analysis, child, ordinal);
            case NO_ACTION, RESTRICT -> throw new IllegalStateException(key.name() + " changes no child");
        };
    }

    private Expression matchKeys(List<Expression> values, List<List<Object>> keys) {
        List<Expression> conjuncts = new ArrayList<>();
        for (Expression value : values) {
            int position = conjuncts.size();
            SqlType type = keyTypes.get(position);
            conjuncts.add(
                    position == values.size() - 1 && keys.size() > 1
                            ? new Expression.ArrayComparison(
                                    ComparisonOperator.EQUAL,
                                    value,
                                    new Expression.Literal(
                                            keys.stream().map(List::getLast).toList(), type.arrayType()),
                                    /* isAll= */ false)
                            : new Expression.Comparison(
                                    ComparisonOperator.EQUAL,
                                    value,
                                    new Expression.Literal(keys.getFirst().get(position), type)));
        }
        return Expressions.combineConjuncts(conjuncts);
    }
}
