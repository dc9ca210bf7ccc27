package io.lockstep.projector.compiler;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.lockstep.projector.operator.TopKOperator;
import io.lockstep.projector.operator.UnionOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.FunctionRegistry;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.RankLimits;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Translates a logical plan to incremental operators. A {@code clustering} lists output columns by which a join should
 * order a fan-out. It never affects the result, but a view replica applies neighbouring keys faster than random ones.
 */
final class PlanCompiler {
    private static final String ARRAY_TO_JSONB = FunctionRegistry.selectRevision(
                    FunctionRegistry.getBySignature("to_jsonb(jsonb[])"), /* foldsUnicodeCase= */ false)
            .getSignature();

    private final FragmentBuilder builder;

    PlanCompiler(FragmentBuilder builder) {
        this.builder = builder;
    }

    Fragment compile(Plan plan) {
        return compileFor(plan, Plans.getColumnReferences(plan), List.of());
    }

    Fragment compileInputOf(Plan.Project project, List<Integer> clustering) {
        List<Integer> inputClustering = clustering.stream()
                .flatMap(column -> Expressions.getReferencedColumns(
                                project.expressions().get(column))
                        .stream()
                        .boxed())
                .toList();
        return compileFor(project.input(), project.expressions(), inputClustering);
    }

    /** Computes only the columns of {@code plan} that {@code expressions} use. */
    private Fragment compileFor(Plan plan, List<Expression> expressions, List<Integer> clustering) {
        return compileColumns(plan, Expressions.addReferencedColumns(new BitSet(), expressions), clustering);
    }

    private Fragment compileColumns(Plan plan, BitSet used, List<Integer> clustering) {
        return switch (plan) {
            case Plan.TableScan scan -> compileScan(scan, used);
            case Plan.Values values -> compileValues(values);
            case Plan.Filter filter
            when filter.input() instanceof Plan.Window window ->
                builder.filter(compileWindow(window, RankLimits.findMaxRank(filter)), filter.predicate());
            case Plan.Unnest unnest -> compileUnnest(unnest, used);
            case Plan.Filter(Plan input, Expression predicate) ->
                builder.filter(
                        compileColumns(input, Expressions.addReferencedColumns(used, List.of(predicate)), clustering),
                        predicate);
            case Plan.Project project ->
                compileProjection(project.input(), nullUnused(project.expressions(), used), clustering);
            case Plan.Join join -> compileJoin(join, used, clustering);
            case Plan.Aggregate aggregate -> compileAggregate(aggregate, used);
            case Plan.TagLargeGroups node -> compileTags(node, used);
            case Plan.Distinct distinct ->
                builder.aggregate(compile(distinct.input()), plan.types().size(), List.of());
            case Plan.UnionAll union ->
                builder.union(union.inputs().stream()
                        .map(input -> compileColumns(input, used, clustering))
                        .toList());
            case Plan.Sort sort -> compileColumns(sort.input(), used, clustering);
            case Plan.Limit limit
            when limit.input() instanceof Plan.Project project ->
                compileProjection(
                        new Plan.Limit(project.input(), limit.count(), limit.offset()),
                        nullUnused(project.expressions(), used),
                        clustering);
            case Plan.Limit limit -> compileLimit(limit);
            default ->
                throw new IllegalArgumentException(
                        "a view cannot contain " + plan.getClass().getSimpleName());
        };
    }

    private static Fragment compileScan(Plan.TableScan scan, BitSet used) {
        int[] columns = IntStream.range(0, scan.columns().size())
                .map(i -> used.get(i) ? scan.columns().get(i) : -1)
                .toArray();
        int shardKey = scan.table().hasPrimaryKey()
                ? Ints.indexOf(columns, scan.table().getShardKeyColumn())
                : -1;
        return new Fragment(
                0,
                scan.types(),
                shardKey < 0 ? null : List.of(shardKey),
                Fragment.selectFields(scan.types(), columns),
                resources -> resources.openTable(
                        scan.table(),
                        Arrays.stream(columns).filter(column -> column >= 0).toArray()));
    }

    private Fragment compileValues(Plan.Values values) {
        if (values.rows().isEmpty()) {
            return new Fragment(0, values.types(), null, _ -> new UnionOperator(List.of()));
        }
        return builder.union(values.rows().stream()
                .map(row -> builder.project(builder.createSingleRow(), row))
                .toList());
    }

    private Fragment compileProjection(Plan input, List<Expression> expressions, List<Integer> clustering) {
        if (input instanceof Plan.TableScan scan
                && expressions.stream().allMatch(Expression.Column.class::isInstance)) {
            return compile(new Plan.TableScan(
                    scan.table(),
                    expressions.stream()
                            .map(column -> scan.columns().get(((Expression.Column) column).index()))
                            .toList()));
        }
        return builder.project(compileInputOf(new Plan.Project(input, expressions), clustering), expressions);
    }

    private Fragment compileJoin(Plan.Join join, BitSet used, List<Integer> clustering) {
        BitSet stored = Expressions.addReferencedColumns(used, List.of(join.residual()));
        int leftWidth = join.left().types().size();
        return builder.join(
                join.kind(),
                compileJoinSide(
                        join.left(),
                        join.leftKeys(),
                        stored.get(0, leftWidth),
                        clustering,
                        join.kind() == Plan.JoinKind.FULL),
                compileJoinSide(
                        join.right(),
                        join.rightKeys(),
                        stored.get(leftWidth, join.types().size()),
                        Lists.transform(clustering, column -> column - leftWidth),
                        join.kind() != Plan.JoinKind.INNER),
                join.residual());
    }

    private FragmentBuilder.JoinSide compileJoinSide(
            Plan input, List<Expression> keys, BitSet stored, List<Integer> clustering, boolean isNullExtended) {
        List<Expression> columns = new ArrayList<>(nullUnused(Plans.getColumnReferences(input), stored));
        keys.stream().filter(key -> !columns.contains(key)).forEachOrdered(columns::add);
        List<Integer> ownClustering = clustering.stream()
                .filter(column -> column >= 0 && stored.get(column))
                .toList();
        List<Integer> storedColumns = Stream.concat(
                        ownClustering.stream(), stored.stream().boxed())
                .distinct()
                .toList();
        Fragment rows = builder.pairUpdates(compileProjection(input, columns, ownClustering), isNullExtended);
        return new FragmentBuilder.JoinSide(
                rows,
                keys.stream().map(columns::indexOf).toList(),
                input.types().size(),
                storedColumns);
    }

    private Fragment compileAggregate(Plan.Aggregate aggregate, BitSet used) {
        List<Expression> columns = new ArrayList<>(aggregate.groupKeys());
        for (AggregateCall call : aggregate.aggregates()) {
            Expression argument = call.dependsOnOrder()
                    ? packOrderedArguments(call, aggregate.input())
                    : call.arguments().stream().findFirst().orElse(Expressions.TRUE);
            Expression ignored = new Expression.Literal(null, argument.type());
            if (!call.filter().equals(Expressions.TRUE)) {
                argument = new Expression.Case(List.of(call.filter()), List.of(argument), ignored, argument.type());
            }
            columns.add(used.get(columns.size()) ? argument : ignored);
        }
        int keyCount = aggregate.groupKeys().size();
        Fragment groups = builder.aggregate(
                compileProjection(aggregate.input(), columns, List.of()), keyCount, aggregate.aggregates());
        // The accumulator of jsonb_agg gives an array, whose conversion can fail like any other expression.
        List<Expression> outputs = new ArrayList<>(groups.getColumns());
        for (int column = keyCount; column < outputs.size(); column++) {
            if (aggregate.aggregates().get(column - keyCount).function() == AggregateFunction.JSONB_AGG) {
                outputs.set(
                        column,
                        new Expression.Call(
                                ARRAY_TO_JSONB,
                                List.of(new Expression.Column(column, SqlType.JSONB.arrayType())),
                                SqlType.JSONB));
            }
        }
        return builder.project(groups, outputs);
    }

    private Fragment compileWindow(Plan.Window window, long maxRank) {
        Fragment input = compile(window.input());
        if (window.function() != Plan.RankFunction.ROW_NUMBER || maxRank != 1) {
            return builder.rank(input, window, maxRank);
        }
        Fragment firstRows = builder.selectTopK(
                input, new TopKOperator.Window(Ints.toArray(window.partitionColumns()), window.order(), 0, 1));
        List<Expression> columns = new ArrayList<>(firstRows.getColumns());
        columns.add(new Expression.Literal(1L, SqlType.BIGINT));
        return builder.project(firstRows, columns);
    }

    private Fragment compileTags(Plan.TagLargeGroups node, BitSet used) {
        BitSet stored = (BitSet) used.clone();
        node.groupColumns().forEach(stored::set);
        stored.set(node.types().size() - 1);
        Fragment rows = compileProjection(node.input(), nullUnused(Plans.getColumnReferences(node), stored), List.of());
        return builder.tagLargeGroups(
                node.input() instanceof Plan.TagLargeGroups ? rows : builder.pairUpdates(rows, false), node);
    }

    private Fragment compileUnnest(Plan.Unnest unnest, BitSet used) {
        List<Expression> columns = new ArrayList<>(nullUnused(Plans.getColumnReferences(unnest.input()), used));
        columns.add(unnest.array());
        return builder.unnest(compileProjection(unnest.input(), columns, List.of()), unnest.types());
    }

    /** The array mixes types, which only its accumulator reads. */
    private static Expression packOrderedArguments(AggregateCall call, Plan input) {
        List<Expression> fields = new ArrayList<>(call.arguments());
        call.order().forEach(key -> fields.add(Plans.getColumnReferences(input).get(key.column())));
        return new Expression.ArrayConstructor(fields, SqlType.TEXT.arrayType());
    }

    private Fragment compileLimit(Plan.Limit limit) {
        long offset = RowCountClause.OFFSET.evaluate(limit.offset(), EvaluationContext.EMPTY);
        long end = LongMath.saturatedAdd(offset, RowCountClause.LIMIT.evaluate(limit.count(), EvaluationContext.EMPTY));
        return builder.selectTopK(
                compile(limit.input()), new TopKOperator.Window(new int[0], findOrder(limit.input()), offset, end));
    }

    private static List<SortKey> findOrder(Plan plan) {
        return switch (plan) {
            case Plan.Sort sort -> sort.keys();
            case Plan.Filter filter -> findOrder(filter.input());
            case Plan.Limit limit -> findOrder(limit.input());
            default -> List.of();
        };
    }

    private static List<Expression> nullUnused(List<Expression> expressions, BitSet used) {
        return IntStream.range(0, expressions.size())
                .mapToObj(i -> used.get(i)
                        ? expressions.get(i)
                        : new Expression.Literal(null, expressions.get(i).type()))
                .toList();
    }
}
