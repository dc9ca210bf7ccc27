package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ShardKeyFilter;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.syntax.FromItem;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.syntax.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds UPDATE and DELETE to a plan for one shard key value and, if there may be several, a query for the values. If a
 * row's fate depends on other relations, the query finds the rows one by one and brings the values of those relations
 * along. That query runs under the lock if the values can be found first, and the shard applies a {@link RowRecheck}.
 */
final class ModificationBinder {
    private final Analysis analysis;
    private final Table table;
    /** The table's columns, followed by those of the FROM or USING clause. */
    private final Plan input;

    private final Expression where;
    private final List<WritePlan.Assignment> assignments;
    private final SelectList returning;

    private ModificationBinder(
            Analysis analysis,
            Scope commonTables,
            Statement.Target syntax,
            @Nullable FromItem from,
            @Nullable Term condition,
            List<Statement.Assignment> setList) {
        this.analysis = analysis;
        WriteTarget target = new WriteTarget(analysis, syntax);
        table = target.getTable();
        FromBinder.Source source = new FromBinder(analysis, commonTables)
                .joinTarget(
                        new FromBinder.Source(
                                Plans.scanTable(table), target.createScope().fields()),
                        syntax.alias(),
                        from);
        Scope scope = commonTables.withFields(source.fields());
        input = source.plan();
        where = new TermBinder(analysis, scope, "WHERE").bindCondition(condition);
        assignments = target.bindAssignments(setList, new TermBinder(analysis, scope, "UPDATE"));
        returning = target.bindReturning(scope);
    }

    private ModificationBinder(
            Analysis analysis, Table table, Expression where, List<WritePlan.Assignment> assignments) {
        this.analysis = analysis;
        this.table = table;
        this.input = Plans.scanTable(table);
        this.where = where;
        this.assignments = assignments;
        this.returning = new SelectList(List.of(), List.of());
    }

    static BoundCommand bindUpdate(Analysis analysis, Statement.Update update) {
        return new QueryBinder(analysis, Scope.EMPTY)
                .bindWithClause(
                        update.commonTables(),
                        scope -> new ModificationBinder(
                                        analysis,
                                        scope,
                                        update.target(),
                                        update.from(),
                                        update.where(),
                                        update.assignments())
                                .bind());
    }

    static BoundCommand bindDelete(Analysis analysis, Statement.Delete delete) {
        return new QueryBinder(analysis, Scope.EMPTY)
                .bindWithClause(
                        delete.commonTables(),
                        scope -> new ModificationBinder(
                                        analysis, scope, delete.target(), delete.using(), delete.where(), List.of())
                                .bind());
    }

    /** Plans an UPDATE of the rows that satisfy {@code where} or, without {@code assignments}, a DELETE. */
    static Command.Write planChange(
            Analysis analysis, Table table, Expression where, List<WritePlan.Assignment> assignments) {
        return (Command.Write) new ModificationBinder(analysis, table, where, assignments)
                .bind()
                .command();
    }

    private BoundCommand bind() {
        boolean needsGatewayPerRow = !(input instanceof Plan.TableScan)
                || selectsBranchesOnGateway()
                || Stream.of(
                                List.of(where),
                                Lists.transform(assignments, WritePlan.Assignment::value),
                                returning.values())
                        .flatMap(List::stream)
                        .anyMatch(ParameterHoister::needsGatewayPerRow);
        ShardKeyFilter filter = ShardKeyFilter.split(table, where);
        needsGatewayPerRow |=
                filter.value() == null && filter.otherConjuncts().stream().anyMatch(RowRecheck::searchesSubquery);
        return WriteTarget.createCommand(needsGatewayPerRow ? planPerRow(filter) : planPerShardKey(filter), returning);
    }

    /**
     * For many rows, a plan that finds them one by one would become a bulk write, which commits in parts. A call that changes something
     * needs such a plan anyway.
     */
    private boolean selectsBranchesOnGateway() {
        boolean changesOneRowInPlace = table.primaryKey().stream().allMatch(this::isFixedByFilter)
                && assignments.stream()
                        .noneMatch(assignment -> table.primaryKey().contains(assignment.column()));
        return Stream.concat(Stream.of(where), assignments.stream().map(WritePlan.Assignment::value))
                .anyMatch(
                        changesOneRowInPlace
                                ? ParameterHoister::hasGatewayBranch
                                : ParameterHoister::hasChangingBranch);
    }

    /** Returns whether a conjunct of WHERE equates {@code column} with one value for all rows. */
    private boolean isFixedByFilter(int column) {
        return Expressions.splitConjuncts(where).stream()
                .anyMatch(conjunct -> conjunct instanceof Expression.Comparison comparison
                        && comparison.operator() == ComparisonOperator.EQUAL
                        && (fixesColumn(column, comparison.left(), comparison.right())
                                || fixesColumn(column, comparison.right(), comparison.left())));
    }

    private static boolean fixesColumn(int column, Expression operand, Expression value) {
        return operand instanceof Expression.Column reference
                && reference.index() == column
                && Expressions.getReferencedColumns(value).isEmpty()
                && !Expressions.isVolatile(value);
    }

    private Command.Write planPerShardKey(ShardKeyFilter filter) {
        ParameterHoister hoister =
                new ParameterHoister(analysis, analysis.getParameterTypes().size());
        Expression keyColumn = Plans.getColumnReferences(input).get(table.getShardKeyColumn());
        List<Expression> residual = filter.otherConjuncts();
        Expression singleKey = filter.value();
        if (singleKey != null) {
            Command.Write write = new Command.Write(
                    createPlan(List.of(hoister.hoistShardKey(singleKey)), hoister.hoistAll(residual), hoister),
                    null,
                    hoister.getHoistedExpressions(),
                    null);
            return hasTableSubquery(hoister) ? addLockKeys(write, filter, Plans.SINGLE_ROW, singleKey) : write;
        }
        // A volatile conjunct must be evaluated only once per row, here by the shard.
        Plan keys = new Plan.Distinct(
                filter.valueArray() == null
                        ? new Plan.Project(Plans.addFilter(input, removeVolatile(residual)), List.of(keyColumn))
                        : LockKeyPlanner.selectElements(filter.valueArray()));
        WritePlan plan = createPlan(
                List.of(hoister.addParameter(Plans.getColumnReferences(keys).getFirst())),
                hoister.hoistAll(residual),
                hoister);
        Command.Write write = createRepeatedWrite(plan, keys, hoister);
        return hasTableSubquery(hoister) || (filter.valueArray() != null && scansTarget(keys))
                ? addLockKeys(
                        write, filter, keys, Plans.getColumnReferences(keys).getFirst())
                : write;
    }

    /**
     * The shard does not repeat a subquery that lists the values. One that reads only other tables still takes no lock, since open
     * transactions would let a leader change stop such a backfill half-way.
     */
    private boolean scansTarget(Plan keys) {
        return Plans.scansTable(keys, table.id());
    }

    private static boolean hasTableSubquery(ParameterHoister hoister) {
        return LockKeyPlanner.countTableScans(new Plan.Project(Plans.SINGLE_ROW, hoister.getHoistedExpressions())) > 0;
    }

    private static Command.Write addLockKeys(Command.Write write, ShardKeyFilter filter, Plan rows, Expression key) {
        Command.LockKeys named = LockKeyPlanner.planNamedKeys(filter);
        return write.withLockKeys(named != null ? named : LockKeyPlanner.planStoredKeySearch(write, rows, key));
    }

    private Command.Write planPerRow(ShardKeyFilter filter) {
        ParameterHoister hoister = new ParameterHoister(
                analysis, analysis.getParameterTypes().size(), table.columns().size(), selectsBranchesOnGateway());
        List<Expression> key = table.primaryKey().stream()
                .map(Plans.getColumnReferences(input)::get)
                .map(hoister::addParameter)
                .toList();
        RowRecheck recheck = new RowRecheck(
                analysis, table, hoister, where, Lists.transform(assignments, WritePlan.Assignment::value));
        WritePlan plan = createPlan(key, recheck.createConjuncts(), hoister);
        removeVolatile(Expressions.splitConjuncts(where)).forEach(this::rejectStaleRead);
        assignments.forEach(assignment -> rejectStaleRead(assignment.value()));
        Plan matches = new Plan.Filter(input, where);
        Command.Write write = createRepeatedWrite(
                plan,
                input instanceof Plan.TableScan ? matches : Plans.keepFirstRows(matches, table.primaryKey(), List.of()),
                hoister);
        // Otherwise a value has only one row, on which the shard repeats all that the source has read.
        return recheck.hasGuardedColumns()
                        || table.primaryKey().size() > 1
                        || LockKeyPlanner.countTableScans(write.combineReads()) > 1
                ? addLockKeys(
                        write, filter, matches, Plans.getColumnReferences(input).get(table.getShardKeyColumn()))
                : write.withLockKeys(LockKeyPlanner.planNamedKeys(filter));
    }

    /** A subquery may run before the row is locked, so it must not compute a column from its old value. */
    private void rejectStaleRead(Expression expression) {
        BitSet gatewayColumns = ParameterHoister.findGatewayColumns(expression);
        for (WritePlan.Assignment assignment : assignments) {
            if (gatewayColumns.get(assignment.column())) {
                throw SqlException.unsupported("a subquery or session function that reads the assigned column \""
                                + table.columns().get(assignment.column()).name() + "\"")
                        .withHint("Use UPDATE ... FROM.");
            }
        }
    }

    /** The source evaluates the hoisted subqueries, so that none of them sees this statement's writes. */
    private Command.Write createRepeatedWrite(WritePlan plan, Plan rows, ParameterHoister hoister) {
        return new Command.Write(
                plan,
                Optimizer.optimizeQuery(new Plan.Project(rows, hoister.getHoistedExpressions())),
                List.of(),
                null);
    }

    /** Plans the change of the rows whose primary key starts with {@code keyValues} and that satisfy the hoisted {@code residual}. */
    private WritePlan createPlan(List<Expression> keyValues, List<Expression> residual, ParameterHoister hoister) {
        List<Expression> conjuncts = new ArrayList<>();
        for (int i = 0; i < keyValues.size(); i++) {
            conjuncts.add(new Expression.Comparison(
                    ComparisonOperator.EQUAL,
                    Plans.getColumnReferences(input).get(table.primaryKey().get(i)),
                    keyValues.get(i)));
        }
        conjuncts.addAll(residual);
        Expression filter = Expressions.combineConjuncts(conjuncts);
        List<WritePlan.Assignment> changes =
                Plans.mapAll(assignments, assignment -> assignment.mapValue(hoister::hoist));
        List<Expression> outputs = hoister.hoistReturning(returning.values());
        return assignments.isEmpty()
                ? new WritePlan.Delete(table.id(), keyValues.getFirst(), filter, outputs)
                : new WritePlan.Update(table.id(), keyValues.getFirst(), filter, changes, outputs);
    }

    private static List<Expression> removeVolatile(List<Expression> conjuncts) {
        return conjuncts.stream()
                .filter(conjunct -> !Expressions.isVolatile(conjunct))
                .toList();
    }
}
