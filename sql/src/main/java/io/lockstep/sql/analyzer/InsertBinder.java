package io.lockstep.sql.analyzer;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.plan.WritePlan.OnConflict;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds INSERT and COPY FROM to a plan that inserts one row. */
final class InsertBinder {
    private final Analysis analysis;
    private final WriteTarget target;
    private final Table table;

    InsertBinder(Analysis analysis, Statement.Target syntax) {
        this.analysis = analysis;
        target = new WriteTarget(analysis, syntax);
        table = target.getTable();
    }

    BoundCommand bind(Statement.Insert insert) {
        return new QueryBinder(analysis, Scope.EMPTY)
                .bindWithClause(insert.commonTables(), scope -> bindClauses(insert, scope));
    }

    private BoundCommand bindClauses(Statement.Insert insert, Scope scope) {
        List<Integer> columns = resolveColumns(insert.columns());
        Plan source = insert.source() instanceof QuerySyntax.ValuesList values
                ? bindValues(insert, values.rows(), columns, scope)
                : bindQuery(insert, columns, scope);
        OnConflict onConflict = insert.onConflict() == null ? null : bindOnConflict(insert.onConflict(), scope);
        SelectList returning =
                target.bindReturning(scope.withFields(target.createScope().fields()));
        int parameterCount = analysis.getParameterTypes().size();
        if (source instanceof Plan.Values values && values.rows().size() == 1) {
            List<Expression> row = expandRow(columns, values.rows().getFirst());
            Command.Write write = createWrite(row, onConflict, returning.values(), null, parameterCount);
            return WriteTarget.createCommand(addLockKey(write, row, parameterCount), returning);
        }
        List<Expression> row = expandRow(columns, createParameters(source.types(), parameterCount));
        Command.Write write = createRepeatedWrite(row, onConflict, returning.values(), source, parameterCount);
        return WriteTarget.createCommand(addLockKey(write, row, parameterCount), returning);
    }

    /** Makes {@code write} lock the shard key value in {@code row} first if it reads tables. */
    private Command.Write addLockKey(Command.Write write, List<Expression> row, int parameterCount) {
        if (LockKeyPlanner.countTableScans(write.combineReads()) == 0) {
            return write;
        }
        Plan rows = Plans.SINGLE_ROW;
        Expression key = row.get(table.getShardKeyColumn());
        Expression constant = key;
        if (write.source() != null
                && key instanceof Expression.Parameter parameter
                && parameter.index() >= parameterCount) {
            rows = write.source();
            key = Plans.getColumnReferences(rows).get(parameter.index() - parameterCount);
            constant = LockKeyPlanner.findConstant(rows, parameter.index() - parameterCount);
        }
        Command.LockKeys named = LockKeyPlanner.planNamedKey(constant);
        return write.withLockKeys(named != null ? named : LockKeyPlanner.planKeySearch(write, rows, key));
    }

    private Command.Write createRepeatedWrite(
            List<Expression> row,
            @Nullable OnConflict onConflict,
            List<Expression> returning,
            Plan source,
            int parameterCount) {
        if (Plans.containsExpression(source, Expressions::isSideEffectCall)) {
            Command.Write write = createWrite(
                    row,
                    onConflict,
                    returning,
                    source,
                    parameterCount + source.types().size());
            Plan completeRows = appendColumns(source, write.computedParameters());
            // A source runs ahead of the computed parameters, so currval would see the nextval of another row.
            if (Plans.containsExpression(completeRows, InsertBinder::readsSequenceValue)) {
                return new Command.Write(write.plan(), completeRows, List.of(), null);
            }
        }
        // The source also evaluates the subqueries of the other clauses: once, and at its own snapshot.
        ParameterHoister hoister =
                new ParameterHoister(analysis, parameterCount + source.types().size());
        OnConflict conflictAction = onConflict == null
                ? null
                : onConflict.mapExpressions(
                        expression -> hoister.hoistSubqueries(expression, /* mayBeSkipped= */ true));
        List<Expression> outputs =
                Plans.mapAll(returning, output -> hoister.hoistSubqueries(output, /* mayBeSkipped= */ false));
        Plan extendedSource = appendColumns(source, hoister.getHoistedExpressions());
        return createWrite(
                row,
                conflictAction,
                outputs,
                extendedSource,
                parameterCount + extendedSource.types().size());
    }

    private static boolean readsSequenceValue(Expression node) {
        return node instanceof Expression.Call call
                && (call.function().startsWith("currval(") || call.function().startsWith("lastval("));
    }

    private static Plan appendColumns(Plan input, List<Expression> values) {
        return values.isEmpty()
                ? input
                : new Plan.Project(
                        input,
                        Stream.concat(Plans.getColumnReferences(input).stream(), values.stream())
                                .toList());
    }

    Command bindCopy(Statement.CopyFrom copy) {
        List<Integer> columns = resolveColumns(copy.columns());
        List<ResultColumn> fields = columns.stream()
                .map(table.columns()::get)
                .map(column ->
                        ResultColumn.of(column.name(), analysis.getCatalog().attachEnumValues(column.type())))
                .toList();
        List<Expression> row = expandRow(columns, createParameters(Lists.transform(fields, ResultColumn::type), 0));
        boolean isRestore = copy.options().format() == CopyOptions.Format.PACKED;
        // A restore repeats a file that it may have loaded in part.
        OnConflict onConflict = isRestore ? new OnConflict(OnConflict.PRIMARY_KEY, List.of(), Expressions.TRUE) : null;
        Command.Write write = createWrite(row, onConflict, List.of(), null, columns.size());
        if (isRestore) {
            write = new Command.Write(
                    ((WritePlan.Insert) write.plan()).asRestore(), null, write.computedParameters(), null);
        }
        return new Command.CopyFrom(write, fields, copy.options());
    }

    private List<Integer> resolveColumns(List<String> names) {
        return names.isEmpty() ? table.getVisibleColumns() : RelationResolver.getColumns(table, names);
    }

    private Plan bindValues(Statement.Insert insert, List<List<Term>> rows, List<Integer> columns, Scope scope) {
        int width = QueryBinder.getRowWidth(rows);
        checkWidth(insert, width, columns);
        TermBinder terms = new TermBinder(analysis, scope, "VALUES");
        List<List<Expression>> boundRows = rows.stream()
                .map(row -> IntStream.range(0, width)
                        .mapToObj(
                                i -> target.bindValue(columns.get(i), row.get(i), terms, insert.overridesSystemValue()))
                        .toList())
                .toList();
        return new Plan.Values(boundRows, new Plan.TableScan(table, columns.subList(0, width)).types());
    }

    private Plan bindQuery(Statement.Insert insert, List<Integer> columns, Scope scope) {
        BoundQuery query = new QueryBinder(analysis, scope)
                .bind(
                        insert.source(),
                        index -> index < columns.size()
                                ? table.columns()
                                        .get(columns.get(index))
                                        .type()
                                        .withoutTypmod()
                                        .withPadding()
                                : SqlType.TEXT);
        checkWidth(insert, query.columns().size(), columns);
        return Optimizer.optimizeQuery(query.mapOutputs((output, index) ->
                        target.assignValue(columns.get(index), output, insert.overridesSystemValue()))
                .plan());
    }

    private static void checkWidth(Statement.Insert insert, int width, List<Integer> columns) {
        if (width > columns.size()
                || (width < columns.size() && !insert.columns().isEmpty())) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "INSERT has %d expressions for %d target columns".formatted(width, columns.size()));
        }
    }

    private static List<Expression> createParameters(List<SqlType> types, int firstIndex) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(i -> new Expression.Parameter(firstIndex + i, types.get(i)))
                .toList();
    }

    /** Returns a value for every table ordinal, given the {@code values} of the leading {@code columns}. */
    private List<Expression> expandRow(List<Integer> columns, List<Expression> values) {
        List<Expression> row = new ArrayList<>(
                Lists.transform(Plans.getOrdinals(table.columns().size()), target::getDefault));
        for (int i = 0; i < values.size(); i++) {
            row.set(columns.get(i), values.get(i));
        }
        return row;
    }

    private Command.Write createWrite(
            List<Expression> row,
            @Nullable OnConflict onConflict,
            List<Expression> returning,
            @Nullable Plan source,
            int parameterCount) {
        ParameterHoister hoister = new ParameterHoister(analysis, parameterCount);
        // As in PostgreSQL, the values are computed in the order of the table's columns.
        List<Expression> values = new ArrayList<>();
        for (Expression value : row) {
            values.add(
                    values.size() == table.getShardKeyColumn() ? hoister.hoistShardKey(value) : hoister.hoist(value));
        }
        WritePlan plan = new WritePlan.Insert(
                table.id(),
                values.get(table.getShardKeyColumn()),
                List.copyOf(values),
                onConflict == null ? null : onConflict.mapExpressions(hoister::hoistConflictAction),
                hoister.hoistReturning(returning));
        return new Command.Write(plan, source, hoister.getHoistedExpressions(), null);
    }

    private OnConflict bindOnConflict(Statement.OnConflict syntax, Scope scope) {
        int arbiterId = findArbiter(syntax);
        if (arbiterId == OnConflict.ANY_CONSTRAINT && !syntax.assignments().isEmpty()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "ON CONFLICT DO UPDATE requires inference specification or constraint name");
        }
        if (table.localIndexes().stream()
                .anyMatch(index ->
                        index.isDeferrable() && (arbiterId == index.id() || arbiterId == OnConflict.ANY_CONSTRAINT))) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "ON CONFLICT does not support deferrable unique constraints as arbiters");
        }
        List<Scope.Field> fields = new ArrayList<>(target.createScope().fields());
        fields.addAll(target.createFields("excluded", table.columns().size()));
        TermBinder terms = new TermBinder(analysis, scope.withFields(fields), "ON CONFLICT");
        return new OnConflict(
                arbiterId, target.bindAssignments(syntax.assignments(), terms), terms.bindCondition(syntax.where()));
    }

    private int findArbiter(Statement.OnConflict syntax) {
        if (syntax.predicate() != null || !syntax.keys().stream().allMatch(Term.ColumnName.class::isInstance)) {
            analysis.recordDifferenceFromLiterals();
        }
        if (syntax.constraint() == null && syntax.keys().isEmpty()) {
            return OnConflict.ANY_CONSTRAINT;
        }
        String constraint = syntax.constraint() == null
                ? null
                : analysis.getRelations().getNamespace().toSiblingName(table.name(), syntax.constraint());
        TermBinder terms = new TermBinder(analysis, target.createScope(), "index expressions");
        Set<Expression> keys = ImmutableSet.copyOf(Lists.transform(syntax.keys(), terms::bindStandalone));
        List<Expression> conditions = Expressions.splitConjuncts(terms.bindCondition(syntax.predicate()));
        if (table.primaryKeyName().equals(constraint)
                || keys.equals(ImmutableSet.copyOf(
                        Lists.transform(table.primaryKey(), Plans.getColumnReferences(Plans.scanTable(table))::get)))) {
            return OnConflict.PRIMARY_KEY;
        }
        // An index without a predicate also finds the conflicts of a partial one with the same keys.
        for (Index index : Ordering.natural()
                .onResultOf((Index index) -> index.predicate() != null)
                .sortedCopy(table.localIndexes())) {
            boolean isInferred = keys.equals(ImmutableSet.copyOf(index.listKeyValues(table)))
                    && (index.predicate() == null
                            || conditions.containsAll(Expressions.splitConjuncts(index.predicate())));
            if (index.isUnique() && (isInferred || index.name().equals(constraint))) {
                return index.id();
            }
        }
        throw syntax.constraint() != null
                ? TableConstraints.createMissingConstraintError(table, syntax.constraint())
                : new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "there is no unique constraint matching the ON CONFLICT specification");
    }
}
