package io.lockstep.sql.analyzer;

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
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Plans the statements with which a gateway applies a foreign key to the children of removed parent keys.
 *
 * <p>Their parameters are the columns of the removed key. If possible the last of them is an array, so that one statement handles
 * many keys. ON UPDATE CASCADE takes the columns of the new key after those.
 */
public final class ReferentialStatements {
    private final Analysis analysis;
    private final Table child;
    private final Table parent;
    private final ForeignKey key;
    private final boolean isDeletion;
    private final List<SqlType> keyTypes;
    private final List<SqlType> parameterTypes;

    public ReferentialStatements(Catalog catalog, Table child, ForeignKey key, boolean isDeletion) {
        this.isDeletion = isDeletion;
        this.child = child;
        this.key = key;
        parent = catalog.getTable(key.parentTableId());
        keyTypes = new Plan.TableScan(parent, parent.primaryKey())
                .types().stream().map(SqlType::withoutTypmod).toList();
        parameterTypes = new ArrayList<>(keyTypes);
        if (takesKeyArray()) {
            parameterTypes.set(keyTypes.size() - 1, keyTypes.getLast().arrayType());
        }
        if (takesNewKey()) {
            parameterTypes.addAll(keyTypes);
        }
        analysis = new Analysis(
                catalog,
                Map.of(),
                EvaluationContext.EMPTY,
                Collections.nCopies(parameterTypes.size(), SqlType.UNKNOWN));
    }

    /** An UPDATE can change a shard key only under one value. */
    public boolean takesKeyArray() {
        boolean movesChildren = key.getAction(isDeletion) == ForeignKey.Action.SET_DEFAULT
                && key.columns().contains(child.getShardKeyColumn());
        return !keyTypes.getLast().isArray() && !takesNewKey() && !movesChildren;
    }

    public boolean takesNewKey() {
        return !isDeletion && key.onUpdate() == ForeignKey.Action.CASCADE;
    }

    /** Plans an action that {@link ForeignKey.Action#changesChildren}. */
    public Command.Write planAction() {
        ForeignKey.Action action = key.getAction(isDeletion);
        List<WritePlan.Assignment> assignments = new ArrayList<>();
        if (action != ForeignKey.Action.CASCADE || !isDeletion) {
            for (int column : key.columns()) {
                assignments.add(new WritePlan.Assignment(column, createNewValue(action, column)));
            }
        }
        List<Expression> row = Plans.getColumnReferences(Plans.scanTable(child));
        List<Expression> childKey =
                TableConstraints.trimValues(Lists.transform(key.columns(), row::get), key, child, parent);
        return ModificationBinder.planChange(analysis, child, matchKeys(childKey), assignments);
    }

    /** Plans a query for one of the keys that a child still has, and that no parent has again unless the action is RESTRICT. */
    public Plan planViolation() {
        Plan childKeys = selectMatches(
                TableConstraints.trimColumns(new Plan.TableScan(child, key.columns()), key, child, parent));
        Plan violations = key.getAction(isDeletion) != ForeignKey.Action.RESTRICT
                ? TableConstraints.findOrphans(
                        childKeys, selectMatches(new Plan.TableScan(parent, parent.primaryKey())))
                : childKeys;
        return Optimizer.optimizeQuery(new Plan.Limit(violations, new Expression.Literal(1L, SqlType.BIGINT), null));
    }

    private Expression createNewValue(ForeignKey.Action action, int ordinal) {
        TableColumn column = child.columns().get(ordinal);
        int position = key.columns().indexOf(ordinal);
        return switch (action) {
            case CASCADE ->
                WriteTarget.coerceToColumn(
                        analysis, new Expression.Parameter(keyTypes.size() + position, keyTypes.get(position)), column);
            case SET_NULL -> new Expression.Literal(null, column.type());
            case SET_DEFAULT -> WriteTarget.getDefault(analysis, child, ordinal);
            case NO_ACTION, RESTRICT -> throw new IllegalArgumentException(action + " changes no child");
        };
    }

    private Plan selectMatches(Plan keys) {
        return new Plan.Filter(keys, matchKeys(Plans.getColumnReferences(keys)));
    }

    private Expression matchKeys(List<Expression> values) {
        List<Expression> conjuncts = new ArrayList<>();
        for (Expression value : values) {
            int position = conjuncts.size();
            Expression parameter = new Expression.Parameter(position, parameterTypes.get(position));
            conjuncts.add(
                    position == values.size() - 1 && takesKeyArray()
                            ? new Expression.ArrayComparison(
                                    ComparisonOperator.EQUAL, value, parameter, /* isAll= */ false)
                            : new Expression.Comparison(ComparisonOperator.EQUAL, value, parameter));
        }
        return Expressions.combineConjuncts(conjuncts);
    }
}
