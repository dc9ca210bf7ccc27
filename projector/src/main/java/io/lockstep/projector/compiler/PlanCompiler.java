package io.lockstep.projector.compiler;

import com.google.common.primitives.Ints;
import io.lockstep.projector.operator.TopKOperator;
import io.lockstep.projector.operator.UnionOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates a logical plan to incremental operators. */
final class PlanCompiler {
    private final FragmentBuilder builder;

    PlanCompiler(FragmentBuilder builder) {
        this.builder = builder;
    }

    Fragment compile(Plan plan) {
        return compileFor(plan, Plans.getColumnReferences(plan));
    }

    /** Computes only the columns of {@code plan} that {@code expressions} use. */
    Fragment compileFor(Plan plan, List<Expression> expressions) {
        return compileColumns(plan, Expressions.addReferencedColumns(new BitSet(), expressions));
    }

    private Fragment compileColumns(Plan plan, BitSet used) {
        return switch (plan) {
            case Plan.TableScan scan -> compileScan(scan, used);
            case Plan.Values values -> compileValues(values);
            case Plan.Filter(Plan input, Expression predicate) ->
                builder.filter(
                        compileColumns(input, Expressions.addReferencedColumns(used, List.of(predicate))), predicate);
            case Plan.Project project -> compileProjection(project.input(), nullUnused(project.expressions(), used));
            case Plan.Join join -> compileJoin(join, used);
            case Plan.Aggregate aggregate -> compileAggregate(aggregate, used);
            case Plan.Distinct distinct ->
                builder.aggregate(compile(distinct.input()), plan.types().size(), List.of());
            case Plan.UnionAll union ->
                builder.union(union.inputs().stream()
                        .map(input -> compileColumns(input, used))
                        .toList());
            case Plan.Sort sort -> compileColumns(sort.input(), used);
            case Plan.Limit limit
            when limit.input() instanceof Plan.Project project ->
                compileProjection(
                        new Plan.Limit(project.input(), limit.count(), limit.offset()),
                        nullUnused(project.expressions(), used));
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
                scan.types(),
                shardKey < 0 ? null : List.of(shardKey),
                resources -> resources.openTable(scan.table(), columns));
    }

    private Fragment compileValues(Plan.Values values) {
        if (values.rows().isEmpty()) {
            return new Fragment(values.types(), null, _ -> new UnionOperator(List.of()));
        }
        return builder.union(values.rows().stream()
                .map(row -> builder.project(builder.createSingleRow(), row))
                .toList());
    }

    private Fragment compileProjection(Plan input, List<Expression> expressions) {
        if (input instanceof Plan.TableScan scan
                && expressions.stream().allMatch(Expression.Column.class::isInstance)) {
            return compile(new Plan.TableScan(
                    scan.table(),
                    expressions.stream()
                            .map(column -> scan.columns().get(((Expression.Column) column).index()))
                            .toList()));
        }
        return builder.project(compileFor(input, expressions), expressions);
    }

    private Fragment compileJoin(Plan.Join join, BitSet used) {
        BitSet stored = Expressions.addReferencedColumns(used, List.of(join.residual()));
        int leftWidth = join.left().types().size();
        return builder.join(
                join.kind(),
                compileJoinSide(
                        join.left(), join.leftKeys(), stored.get(0, leftWidth), join.kind() == Plan.JoinKind.FULL),
                compileJoinSide(
                        join.right(),
                        join.rightKeys(),
                        stored.get(leftWidth, join.types().size()),
                        join.kind() != Plan.JoinKind.INNER),
                join.residual());
    }

    private FragmentBuilder.JoinSide compileJoinSide(
            Plan input, List<Expression> keys, BitSet stored, boolean isNullExtended) {
        List<Expression> columns = new ArrayList<>(nullUnused(Plans.getColumnReferences(input), stored));
        keys.stream().filter(key -> !columns.contains(key)).forEachOrdered(columns::add);
        Fragment rows = builder.pairUpdates(compileProjection(input, columns), isNullExtended);
        return new FragmentBuilder.JoinSide(
                rows,
                keys.stream().map(columns::indexOf).toList(),
                input.types().size());
    }

    private Fragment compileAggregate(Plan.Aggregate aggregate, BitSet used) {
        List<Expression> columns = new ArrayList<>(aggregate.groupKeys());
        for (AggregateCall call : aggregate.aggregates()) {
            Expression argument = call.arguments().isEmpty()
                    ? Expressions.TRUE
                    : call.arguments().getFirst();
            Expression ignored = new Expression.Literal(null, argument.type());
            if (!call.filter().equals(Expressions.TRUE)) {
                argument = new Expression.Case(List.of(call.filter()), List.of(argument), ignored, argument.type());
            }
            columns.add(used.get(columns.size()) ? argument : ignored);
        }
        return builder.aggregate(
                compileProjection(aggregate.input(), columns),
                aggregate.groupKeys().size(),
                aggregate.aggregates());
    }

    private Fragment compileLimit(Plan.Limit limit) {
        long offset = evaluateRowCount(limit.offset(), 0);
        long end =
                com.google.common.math.LongMath.saturatedAdd(offset, evaluateRowCount(limit.count(), Long.MAX_VALUE));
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

    private static long evaluateRowCount(@Nullable Expression expression, long defaultCount) {
        Object value = expression == null
                ? null
                : ExpressionCompiler.compile(expression).evaluate(new Object[0], EvaluationContext.EMPTY);
        return value instanceof Long count ? count : defaultCount;
    }

    private static List<Expression> nullUnused(List<Expression> expressions, BitSet used) {
        return IntStream.range(0, expressions.size())
                .mapToObj(i -> used.get(i)
                        ? expressions.get(i)
                        : new Expression.Literal(null, expressions.get(i).type()))
                .toList();
    }
}
