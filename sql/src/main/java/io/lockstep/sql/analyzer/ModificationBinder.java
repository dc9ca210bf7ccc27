package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.TableAccess;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds UPDATE and DELETE to a plan for one shard key value and, if there may be several, a query for the values. */
final class ModificationBinder {
    private final Analysis analysis;
    private final WriteTarget target;
    private final Table table;

    ModificationBinder(Analysis analysis, Statement.Target syntax) {
        this.analysis = analysis;
        target = new WriteTarget(analysis, syntax);
        table = target.getTable();
    }

    BoundCommand bindUpdate(Statement.Update update) {
        Expression where = bindWhere(update.where());
        return bind(
                where,
                target.bindAssignments(update.assignments(), new TermBinder(analysis, target.createScope(), "UPDATE")));
    }

    BoundCommand bindDelete(Statement.Delete delete) {
        rejectIfReferencedAcrossShards(analysis.getCatalog(), table, "DELETE");
        return bind(bindWhere(delete.where()), List.of());
    }

    /** Rows that other shards may reference are never removed, so that a reference is checked only when it is written. */
    static void rejectIfReferencedAcrossShards(Catalog catalog, Table parent, String operation) {
        for (Table child : catalog.tables()) {
            for (ForeignKey key : child.foreignKeys()) {
                if (key.parentTableId() == parent.id() && !key.isLocal(child)) {
                    throw SqlException.unsupported(
                                    "%s on table \"%s\", which table \"%s\" references across shard keys,"
                                            .formatted(operation, parent.name(), child.name()))
                            .withHint(
                                    "Mark the rows as deleted in a column, or drop constraint \"" + key.name() + "\".");
                }
            }
        }
    }

    private Expression bindWhere(@Nullable Term where) {
        return new TermBinder(analysis, target.createScope(), "WHERE").bindCondition(where);
    }

    /** Binds a DELETE if there are no {@code assignments}. */
    private BoundCommand bind(Expression where, List<WritePlan.Assignment> assignments) {
        SelectList returning = target.bindReturning();
        int parameterCount = analysis.getParameterTypes().size();
        Expression keyColumn = Plans.getColumnReferences(Plans.scanTable(table)).get(table.getShardKeyColumn());
        AccessPath keyPath = AccessPath.analyze(table.getPrimaryKeyOrder().subList(0, 1), where, List.of());
        Expression singleKey = keyPath.getPartitionKey();
        boolean isSingleRow =
                AccessPath.analyze(table.getPrimaryKeyOrder(), where, List.of()).isPointLookup();

        ParameterHoister hoister =
                new ParameterHoister(singleKey != null ? parameterCount : parameterCount + 1, isSingleRow);
        Expression shardKey = singleKey != null
                ? hoister.hoistShardKey(singleKey)
                : new Expression.Parameter(parameterCount, keyColumn.type());
        List<Expression> conjuncts = new ArrayList<>(hoister.hoistAll(Expressions.splitConjuncts(keyPath.residual())));
        conjuncts.addFirst(new Expression.Comparison(ComparisonOperator.EQUAL, keyColumn, shardKey));
        Expression filter = Expressions.combineConjuncts(conjuncts);
        TableAccess access = TableAccess.choose(table, filter, List.of());
        WritePlan plan = assignments.isEmpty()
                ? new WritePlan.Delete(table.id(), shardKey, filter, access, hoister.hoistAll(returning.values()))
                : new WritePlan.Update(
                        table.id(),
                        shardKey,
                        filter,
                        access,
                        hoister.hoistAssignments(assignments),
                        hoister.hoistAll(returning.values()));
        if (singleKey != null) {
            return WriteTarget.createCommand(new Command.Write(plan, null, hoister.getHoistedExpressions()), returning);
        }
        // The source evaluates the hoisted subqueries, so that none of them sees this statement's writes.
        Plan keys = selectShardKeys(keyPath, keyColumn);
        Plan source = new Plan.Project(
                keys,
                Stream.concat(Plans.getColumnReferences(keys).stream(), hoister.getHoistedExpressions().stream())
                        .toList());
        return WriteTarget.createCommand(new Command.Write(plan, Optimizer.optimize(source), List.of()), returning);
    }

    /** Returns the distinct values of an IN list on the shard key, or else those of the matching rows. */
    private Plan selectShardKeys(AccessPath keyPath, Expression keyColumn) {
        if (keyPath.prefix().isEmpty()) {
            // A volatile conjunct must be evaluated only once per row, by the shard.
            List<Expression> conjuncts = Expressions.splitConjuncts(keyPath.residual()).stream()
                    .filter(conjunct -> !Expressions.isVolatile(conjunct))
                    .toList();
            return new Plan.Distinct(
                    new Plan.Project(Plans.addFilter(Plans.scanTable(table), conjuncts), List.of(keyColumn)));
        }
        Plan elements =
                new Plan.Unnest(Plans.SINGLE_ROW, keyPath.prefix().getFirst().value());
        Expression element = Plans.getColumnReferences(elements).getFirst();
        return new Plan.Distinct(new Plan.Project(
                new Plan.Filter(elements, new Expression.Not(new Expression.IsNull(element))), List.of(element)));
    }
}
