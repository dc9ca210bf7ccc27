package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.Repeatability;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.TieBreaker;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.SortItem;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds query expressions in a scope that has no fields of its own. */
final class QueryBinder {
    private static final QuerySyntax.Select SELECT_ALL = QuerySyntax.Select.selectAll(null);

    private final Analysis analysis;
    private final ExpressionFactory factory;
    private final Scope scope;

    QueryBinder(Analysis analysis, Scope scope) {
        this.analysis = analysis;
        this.scope = scope;
        factory = analysis.getFactory();
    }

    BoundQuery bind(QuerySyntax query) {
        return bind(query, _ -> SqlType.TEXT);
    }

    /** {@code unknownTypes} gives, by output index, the type that an untyped literal or parameter takes. */
    BoundQuery bind(QuerySyntax query, IntFunction<SqlType> unknownTypes) {
        return analysis.descend(() -> switch (query) {
            case QuerySyntax.Select select -> bindSelect(select, List.of(), unknownTypes);
            case QuerySyntax.Ordered(QuerySyntax.Select select, List<SortItem> order) ->
                bindSelect(select, order, unknownTypes);
            case QuerySyntax.Ordered ordered -> {
                BoundQuery body = bind(ordered.body(), unknownTypes);
                yield new SelectBinder(
                                analysis,
                                SELECT_ALL,
                                body.plan(),
                                scope.withFields(Scope.createFields(null, body.columns(), 0)),
                                unknownTypes)
                        .bind(ordered.order());
            }
            case QuerySyntax.Limited limited -> {
                BoundQuery body = bind(limited.body(), unknownTypes);
                yield new BoundQuery(
                        new Plan.Limit(
                                body.plan(),
                                bindRowCount(limited.count(), "LIMIT"),
                                bindRowCount(limited.offset(), "OFFSET")),
                        body.columns());
            }
            case QuerySyntax.With with ->
                bindWithClause(
                        with.commonTables(),
                        bodyScope -> new QueryBinder(analysis, bodyScope).bind(with.body(), unknownTypes));
            case QuerySyntax.ValuesList values -> bindValues(values.rows());
            case QuerySyntax.SetOperation operation -> bindSetOperation(operation);
            case QuerySyntax.Locking locking ->
                LockingPlanner.bind(analysis, locking, bind(locking.body(), unknownTypes));
        });
    }

    /** Calls {@code bodyBinder} with a scope that has {@code commonTables}. Each counts as a level of nesting. */
    <T> T bindWithClause(List<QuerySyntax.NamedQuery> commonTables, Function<Scope, T> bodyBinder) {
        if (commonTables.isEmpty()) {
            return bodyBinder.apply(scope);
        }
        QuerySyntax.NamedQuery first = commonTables.getFirst();
        Function<CommonTable, T> remainderBinder = table -> analysis.descend(() -> new QueryBinder(
                        analysis, scope.withCommonTable(first.alias().name(), table))
                .bindWithClause(commonTables.subList(1, commonTables.size()), bodyBinder));
        BoundQuery definition;
        try {
            definition = (first.mayRecurse()
                            ? new RecursionBinder(analysis, scope, first).bind()
                            : bind(first.definition()))
                    .withColumnNames(first.alias().columnNames());
        } catch (SqlException e) {
            if (!analysis.bindsStoredDefinition()) {
                throw e;
            }
            // Nothing protects the relations of an unused query from being renamed or dropped.
            return remainderBinder.apply(CommonTable.createFailing(e, scope));
        }
        // All references must get the same rows. That has a cost, so a first pass counts them.
        CommonTable usage = analysis.getRepeatedQueries().get(first);
        Plan singlePlan = planCommonTable(first, definition.plan(), null);
        if (usage == null) {
            usage = new CommonTable(new BoundQuery(singlePlan, definition.columns()), scope);
            T body = remainderBinder.apply(usage);
            if (usage.isRepeated() && Expressions.callsVolatileFunction(definition.plan())) {
                throw SqlException.unsupported("reading a WITH query that calls a volatile function more than once");
            }
            if (planCommonTable(first, definition.plan(), usage).equals(singlePlan)) {
                return body;
            }
            analysis.getRepeatedQueries().put(first, usage);
        }
        Plan plan = planCommonTable(first, definition.plan(), usage);
        return remainderBinder.apply(new CommonTable(new BoundQuery(plan, definition.columns()), scope));
    }

    /** Returns the plan of each reference to {@code syntax}. A null {@code usage} stands for a single evaluation. */
    private Plan planCommonTable(QuerySyntax.NamedQuery syntax, Plan definition, @Nullable CommonTable usage) {
        boolean isMaterialized = syntax.materialization() == QuerySyntax.Materialization.ALWAYS;
        if (analysis.bindsView()) {
            return isMaterialized ? Plan.Materialize.createUnshared(definition) : definition;
        }
        Plan plan = definition;
        if (usage != null && usage.isRepeated()) {
            plan = TieBreaker.breakTies(definition);
            boolean canShare = isMaterialized
                    || (usage.hasSeveralReferences() && syntax.materialization() != QuerySyntax.Materialization.NEVER);
            // A shared plan reads all its rows, whereas a copy reads only those that its reference selects.
            if (canShare && !Repeatability.isRepeatable(plan)) {
                return new Plan.Materialize(
                        plan,
                        Plans.isCorrelated(plan) ? Plan.Sharing.SUBQUERY_RUN : Plan.Sharing.STATEMENT,
                        analysis.assignSubqueryId(Expression.SubqueryKind.ARRAY, plan));
            }
        }
        return isMaterialized ? Plan.Materialize.createUnshared(plan) : plan;
    }

    private BoundQuery bindSelect(QuerySyntax.Select select, List<SortItem> order, IntFunction<SqlType> unknownTypes) {
        FromBinder.Source source = new FromBinder(analysis, scope).bind(select.from());
        return new SelectBinder(analysis, select, source.plan(), scope.withFields(source.fields()), unknownTypes)
                .bind(order);
    }

    private @Nullable Expression bindRowCount(@Nullable Term term, String clause) {
        return term == null
                ? null
                : factory.coerce(
                        new TermBinder(analysis, scope, clause).bind(term), SqlType.BIGINT, CastContext.ASSIGNMENT);
    }

    /** Returns the common length of the rows of a VALUES list. */
    static int getRowWidth(List<List<Term>> rows) {
        int width = rows.getFirst().size();
        if (rows.stream().anyMatch(row -> row.size() != width)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        return width;
    }

    private BoundQuery bindValues(List<List<Term>> rows) {
        TermBinder terms = new TermBinder(analysis, scope, "VALUES");
        List<List<Expression>> columnValues = IntStream.range(0, getRowWidth(rows))
                .mapToObj(column ->
                        factory.unify(terms.bindAll(Lists.transform(rows, row -> row.get(column))), "VALUES"))
                .toList();
        List<List<Expression>> boundRows = IntStream.range(0, rows.size())
                .mapToObj(row ->
                        columnValues.stream().map(values -> values.get(row)).toList())
                .toList();
        List<SqlType> types =
                boundRows.getFirst().stream().map(Expression::type).toList();
        return new BoundQuery(
                new Plan.Values(boundRows, types),
                IntStream.range(0, types.size())
                        .mapToObj(i -> ResultColumn.of("column" + (i + 1), types.get(i)))
                        .toList());
    }

    private BoundQuery bindSetOperation(QuerySyntax.SetOperation operation) {
        BoundQuery left = bindOperand(operation.left());
        BoundQuery right = bindOperand(operation.right());
        if (left.columns().size() != right.columns().size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "each " + operation.operator() + " query must have the same number of columns");
        }
        if (left.columns().isEmpty()) {
            // Grouping without keys would give a row for no input.
            Plan rows = combineOperands(operation, selectConstant(left), selectConstant(right))
                    .plan();
            return new BoundQuery(new Plan.Project(rows, List.of()), List.of());
        }
        return combineOperands(operation, left, right);
    }

    private static BoundQuery selectConstant(BoundQuery query) {
        return new BoundQuery(
                new Plan.Project(query.plan(), List.of(Expressions.TRUE)),
                List.of(ResultColumn.of("", SqlType.BOOLEAN)));
    }

    private BoundQuery combineOperands(QuerySyntax.SetOperation operation, BoundQuery left, BoundQuery right) {
        List<List<Expression>> pairs = com.google.common.collect.Streams.zip(
                        left.toProjection().expressions().stream(),
                        right.toProjection().expressions().stream(),
                        (first, second) -> factory.unify(
                                List.of(first, second), operation.operator().name()))
                .toList();
        Plan leftPlan =
                left.mapOutputs((_, index) -> pairs.get(index).getFirst()).plan();
        Plan rightPlan =
                right.mapOutputs((_, index) -> pairs.get(index).getLast()).plan();
        List<ResultColumn> columns = IntStream.range(0, pairs.size())
                .mapToObj(i -> ResultColumn.of(
                        left.columns().get(i).name(), pairs.get(i).getFirst().type()))
                .toList();
        if (!operation.isAll()) {
            KeyTypes.requireGroupable(leftPlan.types(), operation.operator().name());
        }
        if (operation.operator() == QuerySyntax.SetOperator.UNION) {
            Plan union = new Plan.UnionAll(List.of(leftPlan, rightPlan));
            return new BoundQuery(operation.isAll() ? union : KeyTypes.removeDuplicates(union), columns);
        }
        if (operation.isAll()) {
            throw SqlException.unsupported(operation.operator() + " ALL");
        }
        return new BoundQuery(
                selectByMembership(leftPlan, rightPlan, operation.operator() == QuerySyntax.SetOperator.INTERSECT),
                columns);
    }

    /** An untyped output of a plain SELECT stays untyped, so that it can take the other operand's type. */
    BoundQuery bindOperand(QuerySyntax operand) {
        return operand instanceof QuerySyntax.Select select
                        && !select.isDistinct()
                        && select.groupBy().isEmpty()
                ? bind(operand, _ -> SqlType.UNKNOWN)
                : bind(operand);
    }

    /** Tags the distinct rows of the two sides with 1 and 2: a row's tags sum to 3 if both have it, and to 1 if only the left. */
    private static Plan selectByMembership(Plan left, Plan right, boolean isInRight) {
        List<Expression> columns = Plans.getColumnReferences(left);
        AggregateCall tagSum = new AggregateCall(
                AggregateFunction.SUM,
                List.of(new Expression.Column(columns.size(), SqlType.INTEGER)),
                false,
                Expressions.TRUE,
                List.of(),
                SqlType.BIGINT);
        Plan grouped = KeyTypes.groupRows(
                new Plan.UnionAll(List.of(tagDistinctRows(left, 1), tagDistinctRows(right, 2))),
                columns,
                List.of(tagSum));
        Expression isSelected = new Expression.Comparison(
                ComparisonOperator.EQUAL,
                new Expression.Column(columns.size(), SqlType.BIGINT),
                new Expression.Literal(isInRight ? 3L : 1L, SqlType.BIGINT));
        return new Plan.Project(new Plan.Filter(grouped, isSelected), columns);
    }

    private static Plan tagDistinctRows(Plan input, long tag) {
        List<Expression> outputs = new ArrayList<>(Plans.getColumnReferences(input));
        outputs.add(new Expression.Literal(tag, SqlType.INTEGER));
        return new Plan.Project(KeyTypes.removeDuplicates(input), outputs);
    }
}
