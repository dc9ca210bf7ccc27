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
import java.util.function.Supplier;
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
    private final Map<Integer, SharedRows> sharedRowsById = new HashMap<>();

    private final Map<String, Supplier<Operator>> localScans = new HashMap<>();

    /** The scans of the subqueries that {@link #compileExpressions} met in its last call. */
    private final List<CorrelatedScan> correlatedScans = new ArrayList<>();

    /** The factory of the enclosing query, if this is the one of a subquery. */
    private final @Nullable OperatorFactory parent;

    /** Returns the output for {@code row}, or null to omit it. */
    @FunctionalInterface
    private interface RowFunction {
        Object @Nullable [] apply(Evaluator[] evaluators, Object[] row);
    }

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
        sharedRowsById.clear();
        localScans.clear();
    }

    /** Returns a factory for a subquery, which is closed separately. */
    OperatorFactory createChild() {
        return new OperatorFactory(task, scans, this);
    }

    /** Returns a leaf that reads an operator from {@code rows}, until this factory is closed. */
    Plan defineLocalScan(List<SqlType> types, Supplier<Operator> rows) {
        String name = "local rows " + localScans.size();
        localScans.put(name, rows);
        return Plans.scanIntermediateResult(name, types);
    }

    /** Makes the scans called {@code name} read an operator from {@code rows}, here and in the children of this factory. */
    void defineLocalScan(String name, Supplier<Operator> rows) {
        localScans.put(name, rows);
    }

    private @Nullable Supplier<Operator> findLocalScan(String name) {
        return (localScans.containsKey(name) || parent == null) ? localScans.get(name) : parent.findLocalScan(name);
    }

    Evaluator[] compileExpressions(List<Expression> expressions) {
        correlatedScans.clear();
        return compiler.createEvaluators(expressions);
    }

    /** Creates an operator from which at most {@code rowLimit} rows are read. */
    private Operator createOperator(Plan plan, long rowLimit) {
        ScanQuery query = scans.matchScan(plan);
        if (query != null) {
            return createScan(query);
        }
        return switch (plan) {
            case Plan.Scan scan -> throw new IllegalStateException("scan of " + scan.name() + " has no normal form");
            case Plan.TagLargeGroups _ -> throw new IllegalStateException("only an index layout can tag groups");
            case Plan.Values node -> createValues(node);
            case Plan.Unnest node -> new UnnestOperator(task, appendColumns(node.input(), List.of(node.array())));
            case Plan.Filter node -> createFilter(node);
            case Plan.Project node -> createMap(node.input(), rowLimit, node.expressions(), this::projectRow);
            case Plan.Join node -> createJoin(node);
            case Plan.Aggregate node -> createAggregate(node);
            case Plan.Materialize node ->
                node.isShared() ? getSharedRows(node).openReader() : createOperator(node.input(), rowLimit);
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
            case Plan.Recursion node -> {
                Operator recursion = new RecursionOperator(task, this, node);
                closeActions.add(recursion::close);
                yield recursion;
            }
            case Plan.Sort node -> addSort(createOperator(node.input()), node.keys(), rowLimit);
            case Plan.Limit node ->
                createLimit(node.count(), node.offset(), limit -> createOperator(node.input(), limit));
            case Plan.Window node ->
                new MapOperator(
                        sortPartitions(node.input(), node.partitionColumns(), node.order(), rowLimit),
                        new RankMapper(node));
            case Plan.WindowCalls node ->
                new WindowOperator(
                        task,
                        sortPartitions(node.input(), node.partitionColumns(), node.order(), Long.MAX_VALUE),
                        node);
        };
    }

    private Operator sortPartitions(Plan input, List<Integer> partitionColumns, List<SortKey> order, long rowLimit) {
        List<SortKey> keys = Stream.concat(partitionColumns.stream().map(SortKey::ascending), order.stream())
                .toList();
        return addSort(createOperator(input), keys, rowLimit);
    }

    private SharedRows getSharedRows(Plan.Materialize node) {
        if (parent != null && node.sharing() == Plan.Sharing.STATEMENT) {
            return parent.getSharedRows(node);
        }
        return sharedRowsById.computeIfAbsent(node.id(), _ -> {
            SharedRows rows = new SharedRows(task, ConcatOperator.createLazily(() -> createOperator(node.input())));
            closeActions.add(rows::close);
            return rows;
        });
    }

    private Operator createScan(ScanQuery query) {
        Supplier<Operator> localRows = query.scan() instanceof Plan.SystemScan scan ? findLocalScan(scan.name()) : null;
        if (localRows != null) {
            return applyScanQuery(query, localRows, query.order());
        }
        RowSource outputs = scans.openOutputs(query);
        if (outputs != null) {
            Operator rows = readSource(outputs);
            return createLimit(query.limit(), query.offset(), _ -> rows);
        }
        List<SortKey> order = query.order().isEmpty() || scans.isOrdered(query) ? List.of() : query.order();
        return applyScanQuery(query, () -> readSource(scans.openScan(query)), order);
    }

    private Operator applyScanQuery(ScanQuery query, Supplier<Operator> rows, List<SortKey> order) {
        return addProjection(
                createLimit(
                        query.limit(),
                        query.offset(),
                        limit -> addSort(addFilter(rows.get(), query.filter()), order, limit)),
                query.outputs());
    }

    private Operator createFilter(Plan.Filter node) {
        SubqueryCondition condition = scans.acceptsKeyFilters() ? SubqueryCondition.find(node) : null;
        if (condition == null) {
            return createMap(node.input(), Long.MAX_VALUE, List.of(node.predicate()), this::filterRow);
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
                JoinInput.of(node.left(), node.leftKeys()),
                JoinInput.of(node.right(), node.rightKeys()),
                compiler.createEvaluator(node.residual()));
        BinaryOperator<Operator> joiner = (left, right) -> new JoinOperator(task, join, left, right, 0);
        return scans.acceptsKeyFilters() && AdaptiveJoinOperator.isApplicable(node)
                ? new AdaptiveJoinOperator(node, this::createJoinInput, joiner, task)
                : joiner.apply(
                        createJoinInput(node.left(), node.leftKeys()), createJoinInput(node.right(), node.rightKeys()));
    }

    private Operator createJoinInput(Plan input, List<Expression> keys) {
        List<Expression> computedKeys = JoinInput.of(input, keys).computedKeys();
        return computedKeys.isEmpty() ? createOperator(input) : appendColumns(input, computedKeys);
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
                task, definition, createMap(node.input(), Long.MAX_VALUE, definition.inputs(), this::projectRow), 0);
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

    /** Creates {@code input} and maps its rows with {@code expressions}, whose correlated subqueries read in batches. */
    private Operator createMap(Plan input, long rowLimit, List<Expression> expressions, RowFunction function) {
        Evaluator[] evaluators = compileExpressions(expressions);
        List<CorrelatedScan> batchedScans = List.copyOf(correlatedScans);
        // Reading ahead would add side effects.
        boolean isBatched =
                !batchedScans.isEmpty() && scans.acceptsKeyFilters() && !Expressions.callsVolatileFunction(input);
        Operator rows = createOperator(input, rowLimit);
        return new MapOperator(
                isBatched ? new SubqueryBatchOperator(task, rows, batchedScans) : rows,
                row -> function.apply(evaluators, row));
    }

    private Operator addFilter(Operator input, Expression predicate) {
        if (predicate.equals(Expressions.TRUE)) {
            return input;
        }
        Evaluator[] evaluators = compileExpressions(List.of(predicate));
        return new MapOperator(input, row -> filterRow(evaluators, row));
    }

    private Operator addProjection(Operator input, List<Expression> expressions) {
        Evaluator[] evaluators = compileExpressions(expressions);
        return new MapOperator(input, row -> projectRow(evaluators, row));
    }

    Operator appendColumns(Plan input, List<Expression> expressions) {
        return createMap(
                input,
                Long.MAX_VALUE,
                expressions,
                (evaluators, row) -> task.admitComputedRow(ObjectArrays.concat(
                        row, Evaluator.evaluateAll(evaluators, row, task.context()), Object.class)));
    }

    private Object @Nullable [] filterRow(Evaluator[] predicate, Object[] row) {
        return predicate[0].test(row, task.context()) ? row : null;
    }

    private Object[] projectRow(Evaluator[] evaluators, Object[] row) {
        return task.admitComputedRow(Evaluator.evaluateAll(evaluators, row, task.context()));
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
        SubqueryEvaluator evaluator =
                new SubqueryEvaluator(task, subquery, compiler.createEvaluators(subquery.arguments()), createChild());
        closeActions.add(evaluator::close);
        correlatedScans.addAll(evaluator.correlatedScans());
        return evaluator;
    }
}
