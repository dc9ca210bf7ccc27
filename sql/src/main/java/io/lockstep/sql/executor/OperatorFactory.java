package io.lockstep.sql.executor;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ObjectArrays;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AggregateSplit;
import io.lockstep.sql.plan.FilterPushdown;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BinaryOperator;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates a plan into operators, and owns the sources and subqueries that they use. */
final class OperatorFactory {
    private static final Expression NULL_BIGINT = new Expression.Literal(null, SqlType.BIGINT);

    private final ExecutionTask task;
    private final ScanProvider scans;
    private final ExpressionCompiler compiler = ExpressionCompiler.createResumable(this::compileSubquery);
    private final List<Runnable> closeActions = new ArrayList<>();
    private final Map<Integer, Evaluator> uncorrelatedSubqueries = new HashMap<>();

    /** The factory of the enclosing query, if this is the one of a subquery. */
    private final @Nullable OperatorFactory parent;

    OperatorFactory(ExecutionTask task, ScanProvider scans) {
        this(task, scans, null);
    }

    private OperatorFactory(ExecutionTask task, ScanProvider scans, @Nullable OperatorFactory parent) {
        this.parent = parent;
        this.task = task;
        this.scans = scans;
    }

    Operator createOperator(Plan plan) {
        return createOperator(plan, Long.MAX_VALUE);
    }

    void close() {
        closeActions.forEach(Runnable::run);
        closeActions.clear();
        uncorrelatedSubqueries.clear();
    }

    /** Creates an operator from which at most {@code rowLimit} rows are read. */
    private Operator createOperator(Plan plan, long rowLimit) {
        ScanQuery query = scans.matchScan(plan);
        if (query != null) {
            return createScan(query);
        }
        return switch (plan) {
            case Plan.Scan scan -> throw new IllegalStateException("scan of " + scan.name() + " has no normal form");
            case Plan.Values node -> createValues(node);
            case Plan.Unnest node -> new UnnestOperator(task, appendColumns(node.input(), List.of(node.array())));
            case Plan.Filter node -> createFilter(node);
            case Plan.Project node -> addProjection(createOperator(node.input(), rowLimit), node.expressions());
            case Plan.Join node -> createJoin(node);
            case Plan.Aggregate node -> createAggregate(node);
            case Plan.Distinct node ->
                createAggregate(new Plan.Aggregate(node.input(), Plans.getColumnReferences(node.input()), List.of()));
            case Plan.UnionAll node -> {
                Queue<Plan> inputs = new ArrayDeque<>(node.inputs());
                yield new ConcatOperator(() -> {
                    Operator input = inputs.isEmpty() ? null : createOperator(inputs.element(), rowLimit);
                    inputs.poll();
                    return input;
                });
            }
            case Plan.Sort node -> addSort(createOperator(node.input()), node.keys(), rowLimit);
            case Plan.Limit node ->
                createLimit(node.count(), node.offset(), limit -> createOperator(node.input(), limit));
            case Plan.Window node -> {
                List<SortKey> keys = Stream.concat(
                                node.partitionColumns().stream().map(SortKey::ascending), node.order().stream())
                        .toList();
                yield new MapOperator(addSort(createOperator(node.input()), keys, rowLimit), new RankMapper(node));
            }
        };
    }

    private Operator createScan(ScanQuery query) {
        RowSource outputs = scans.openOutputs(query);
        if (outputs != null) {
            Operator rows = readSource(outputs);
            return createLimit(query.limit(), query.offset(), _ -> rows);
        }
        List<SortKey> order = query.order().isEmpty() || scans.isOrdered(query) ? List.of() : query.order();
        return addProjection(
                createLimit(
                        query.limit(),
                        query.offset(),
                        limit -> addSort(addFilter(readSource(scans.openScan(query)), query.filter()), order, limit)),
                query.outputs());
    }

    private Operator createFilter(Plan.Filter node) {
        SubqueryCondition condition = scans.acceptsKeyFilters() ? SubqueryCondition.find(node) : null;
        if (condition == null) {
            return addFilter(createOperator(node.input()), node.predicate());
        }
        Evaluator subquery = compiler.createEvaluator(condition.subquery());
        return ConcatOperator.createLazily(() -> {
            Object result = subquery.evaluate(Rows.EMPTY, task.context());
            Expression conjunct = condition.bindResult(result);
            return condition.isSelective(result, task.tuning())
                    ? createOperator(FilterPushdown.push(condition.remainder(), List.of(conjunct)))
                    : addFilter(createOperator(condition.remainder()), conjunct);
        });
    }

    private Operator readSource(RowSource source) {
        closeActions.add(() -> WorkMeter.runOnLoop(source::close));
        return new SourceOperator(task, source);
    }

    private Operator createValues(Plan.Values node) {
        List<Object[]> compiledRows =
                node.rows().stream().<Object[]>map(compiler::createEvaluators).toList();
        return new MapOperator(
                readSource(RowSource.of(compiledRows)),
                row -> task.admitComputedRow(Evaluator.evaluateAll((Evaluator[]) row, Rows.EMPTY, task.context())));
    }

    private Operator createJoin(Plan.Join node) {
        JoinDefinition join = new JoinDefinition(
                node.kind(),
                node.left().types().size(),
                node.right().types().size(),
                node.leftKeys().size(),
                compiler.createEvaluator(node.residual()));
        BinaryOperator<Operator> joiner = (left, right) -> new JoinOperator(task, join, left, right, 0);
        return scans.acceptsKeyFilters() && AdaptiveJoinOperator.isApplicable(node)
                ? new AdaptiveJoinOperator(node, this::appendColumns, joiner, task.tuning())
                : joiner.apply(
                        appendColumns(node.left(), node.leftKeys()), appendColumns(node.right(), node.rightKeys()));
    }

    /** Returns an operator that merges partial aggregates from the storage, or null if the storage computes none. */
    private @Nullable Operator pushAggregate(Plan.Aggregate node) {
        ScanQuery query = scans.matchScan(node.input());
        if (query == null
                || !(query.scan() instanceof Plan.TableScan)
                || query.limit() != null
                || query.offset() != null
                || query.isVolatile()
                || !Plans.getExpressions(node).stream()
                        .allMatch(expression ->
                                ScanQuery.isPortable(expression) && !Expressions.isVolatile(expression))) {
            return null;
        }
        AggregateSplit split = AggregateSplit.trySplit((Plan.Aggregate)
                Plans.mapExpressions(node, expression -> Expressions.substituteColumns(expression, query.outputs())));
        RowSource partialRows = split == null
                ? null
                : scans.openPartialAggregate(
                        query,
                        new ScanFragment.Groups(
                                split.partial().groupKeys(), split.partial().aggregates()));
        if (split == null || partialRows == null) {
            return null;
        }
        closeActions.add(() -> WorkMeter.runOnLoop(partialRows::close));
        return new OperatorFactory(task, _ -> partialRows)
                .createOperator(split.merge(Plans.scanIntermediateResult(
                        "partial aggregates", split.partial().types())));
    }

    private Operator createAggregate(Plan.Aggregate node) {
        Operator pushed = pushAggregate(node);
        if (pushed != null) {
            return pushed;
        }
        AggregateDefinition definition = AggregateDefinition.of(node);
        return new AggregateOperator(
                task, definition, addProjection(createOperator(node.input()), definition.inputs()), 0);
    }

    private Operator createLimit(
            @Nullable Expression count, @Nullable Expression offset, LongFunction<Operator> inputFactory) {
        if (count == null && offset == null) {
            return inputFactory.apply(Long.MAX_VALUE);
        }
        Evaluator[] bounds = compiler.createEvaluators(
                List.of(count == null ? NULL_BIGINT : count, offset == null ? NULL_BIGINT : offset));
        return new LimitOperator(() -> Evaluator.evaluateAll(bounds, Rows.EMPTY, task.context()), inputFactory);
    }

    private Operator addFilter(Operator input, Expression predicate) {
        Evaluator evaluator = compiler.createEvaluator(predicate);
        return predicate.equals(Expressions.TRUE)
                ? input
                : new MapOperator(input, row -> evaluator.test(row, task.context()) ? row : null);
    }

    private Operator addProjection(Operator input, List<Expression> expressions) {
        Evaluator[] evaluators = compiler.createEvaluators(expressions);
        return new MapOperator(
                input, row -> task.admitComputedRow(Evaluator.evaluateAll(evaluators, row, task.context())));
    }

    private Operator appendColumns(Plan input, List<Expression> expressions) {
        Evaluator[] evaluators = compiler.createEvaluators(expressions);
        return new MapOperator(
                createOperator(input),
                row -> task.admitComputedRow(ObjectArrays.concat(
                        row, Evaluator.evaluateAll(evaluators, row, task.context()), Object.class)));
    }

    private Operator addSort(Operator input, List<SortKey> keys, long rowLimit) {
        return keys.isEmpty() ? input : new SortOperator(task, input, keys, rowLimit);
    }

    private Evaluator compileSubquery(Expression expression) {
        checkArgument(
                expression instanceof Expression.Subquery, "outer reference outside of a subquery: %s", expression);
        Expression.Subquery subquery = (Expression.Subquery) expression;
        return subquery.arguments().isEmpty() ? getSharedEvaluator(subquery) : createSubqueryEvaluator(subquery);
    }

    /** An uncorrelated subquery runs once, also within one that runs for each row. */
    private Evaluator getSharedEvaluator(Expression.Subquery subquery) {
        return parent != null
                ? parent.getSharedEvaluator(subquery)
                : uncorrelatedSubqueries.computeIfAbsent(subquery.id(), _ -> createSubqueryEvaluator(subquery));
    }

    private Evaluator createSubqueryEvaluator(Expression.Subquery subquery) {
        SubqueryEvaluator evaluator = new SubqueryEvaluator(
                task,
                subquery,
                compiler.createEvaluators(subquery.arguments()),
                new OperatorFactory(task, scans, this));
        closeActions.add(evaluator::close);
        return evaluator;
    }
}
