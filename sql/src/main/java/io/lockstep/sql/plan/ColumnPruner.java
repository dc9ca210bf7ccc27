package io.lockstep.sql.plan;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Removes the columns, expressions and aggregates that nothing above them reads. */
final class ColumnPruner {
    private ColumnPruner() {}

    /** A plan that outputs only the original's columns {@code kept}, in their original order. */
    private record Pruned(Plan plan, BitSet kept) {
        int getNewIndex(int column) {
            checkState(kept.get(column), "column %s is not among the kept columns %s", column, kept);
            return kept.get(0, column).cardinality();
        }

        Expression remap(Expression expression) {
            return Expressions.remapColumns(expression, this::getNewIndex);
        }

        List<Expression> remapAll(List<Expression> expressions) {
            return Plans.mapAll(expressions, this::remap);
        }

        List<SortKey> remapKeys(List<SortKey> keys) {
            return Plans.mapAll(keys, key -> key.withColumn(getNewIndex(key.column())));
        }
    }

    static Plan prune(Plan plan) {
        return prune(plan, getAllColumns(plan)).plan();
    }

    /** The result has at least the columns {@code required}. */
    private static Pruned prune(Plan plan, BitSet required) {
        return switch (plan) {
            case Plan.TableScan scan ->
                new Pruned(new Plan.TableScan(scan.table(), select(scan.columns(), required)), required);
            case Plan.ViewScan scan ->
                new Pruned(
                        new Plan.ViewScan(
                                scan.viewId(),
                                scan.name(),
                                select(scan.columns(), required),
                                select(scan.outputs(), required)),
                        required);
            case Plan.SystemScan scan ->
                new Pruned(
                        new Plan.SystemScan(
                                scan.name(), select(scan.columns(), required), select(scan.outputs(), required)),
                        required);
            case Plan.Values values -> {
                BitSet kept = (BitSet) required.clone();
                values.rows().forEach(row -> markVolatileColumns(row, kept));
                yield new Pruned(
                        new Plan.Values(
                                Plans.mapAll(values.rows(), row -> select(row, kept)), select(values.types(), kept)),
                        kept);
            }
            case Plan.Project project -> pruneProject(project, required);
            case Plan.Filter filter -> {
                Pruned input = prune(filter.input(), union(required, List.of(filter.predicate()), List.of()));
                yield new Pruned(new Plan.Filter(input.plan(), input.remap(filter.predicate())), input.kept());
            }
            case Plan.Sort sort -> {
                Pruned input = prune(sort.input(), union(required, List.of(), sort.keys()));
                yield new Pruned(new Plan.Sort(input.plan(), input.remapKeys(sort.keys())), input.kept());
            }
            case Plan.Limit limit -> {
                Pruned input = prune(limit.input(), required);
                yield new Pruned(new Plan.Limit(input.plan(), limit.count(), limit.offset()), input.kept());
            }
            case Plan.Recursion _, Plan.TagLargeGroups _ ->
                new Pruned(Plans.mapInputs(plan, ColumnPruner::prune), getAllColumns(plan));
            case Plan.Distinct distinct -> new Pruned(new Plan.Distinct(prune(distinct.input())), getAllColumns(plan));
            case Plan.Materialize node -> {
                // The copies that share rows need the same columns.
                Pruned input = prune(node.input(), node.isShared() ? getAllColumns(plan) : required);
                yield new Pruned(Plans.mapInputs(plan, _ -> input.plan()), input.kept());
            }
            case Plan.UnionAll _ ->
                new Pruned(
                        Plans.mapInputs(
                                plan,
                                input -> prune(
                                        new Plan.Project(input, select(Plans.getColumnReferences(input), required)))),
                        required);
            case Plan.Join join -> pruneJoin(join, required);
            case Plan.Aggregate aggregate -> pruneAggregate(aggregate, required);
            case Plan.Unnest unnest ->
                pruneAppendingNode(
                        plan,
                        union(required, List.of(unnest.array()), List.of()),
                        input -> new Plan.Unnest(input.plan(), input.remap(unnest.array())));
            case Plan.WindowCalls window -> {
                BitSet used = union(required, List.of(), window.order());
                window.partitionColumns().forEach(used::set);
                window.calls().stream().flatMapToInt(WindowCall::streamColumns).forEach(used::set);
                yield pruneAppendingNode(
                        plan,
                        used,
                        input -> new Plan.WindowCalls(
                                input.plan(),
                                Plans.mapAll(window.partitionColumns(), input::getNewIndex),
                                input.remapKeys(window.order()),
                                Plans.mapAll(window.calls(), call -> call.remapColumns(input::getNewIndex))));
            }
            case Plan.Window window -> {
                BitSet used = union(required, List.of(), window.order());
                window.partitionColumns().forEach(used::set);
                yield pruneAppendingNode(
                        plan,
                        used,
                        input -> new Plan.Window(
                                input.plan(),
                                window.function(),
                                Plans.mapAll(window.partitionColumns(), input::getNewIndex),
                                input.remapKeys(window.order())));
            }
        };
    }

    /** A volatile call may have a side effect, such as advancing a sequence. */
    private static void markVolatileColumns(List<Expression> row, BitSet kept) {
        IntStream.range(0, row.size())
                .filter(i -> !kept.get(i) && Expressions.callsVolatileFunction(row.get(i)))
                .forEach(kept::set);
    }

    private static Pruned pruneProject(Plan.Project project, BitSet required) {
        BitSet kept = (BitSet) required.clone();
        markVolatileColumns(project.expressions(), kept);
        List<Expression> expressions = select(project.expressions(), kept);
        Pruned input = prune(project.input(), union(new BitSet(), expressions, List.of()));
        return new Pruned(new Plan.Project(input.plan(), input.remapAll(expressions)), kept);
    }

    /** Prunes the input of a node that outputs its input's columns followed by its own. */
    private static Pruned pruneAppendingNode(Plan plan, BitSet used, Function<Pruned, Plan> rebuilder) {
        Plan original = Plans.getInputs(plan).getFirst();
        int inputWidth = original.types().size();
        Pruned input = prune(original, used.get(0, inputWidth));
        BitSet kept = (BitSet) input.kept().clone();
        kept.set(inputWidth, plan.types().size());
        return new Pruned(rebuilder.apply(input), kept);
    }

    private static Pruned pruneJoin(Plan.Join join, BitSet required) {
        int leftWidth = join.left().types().size();
        BitSet used = union(required, List.of(join.residual()), List.of());
        Pruned left = prune(join.left(), union(used.get(0, leftWidth), join.leftKeys(), List.of()));
        Pruned right =
                prune(join.right(), union(used.get(leftWidth, join.types().size()), join.rightKeys(), List.of()));
        BitSet kept = (BitSet) left.kept().clone();
        right.kept().stream().forEach(column -> kept.set(leftWidth + column));
        Expression residual = new Pruned(join, kept).remap(join.residual());
        return new Pruned(
                new Plan.Join(
                        join.kind(),
                        left.plan(),
                        right.plan(),
                        left.remapAll(join.leftKeys()),
                        right.remapAll(join.rightKeys()),
                        residual),
                kept);
    }

    private static Pruned pruneAggregate(Plan.Aggregate aggregate, BitSet required) {
        int keyCount = aggregate.groupKeys().size();
        BitSet kept = (BitSet) required.clone();
        kept.set(0, keyCount);
        IntStream.range(0, aggregate.aggregates().size())
                .filter(i -> aggregate.aggregates().get(i).isVolatile())
                .forEach(i -> kept.set(keyCount + i));
        List<AggregateCall> calls = select(
                aggregate.aggregates(), kept.get(keyCount, aggregate.types().size()));
        List<Expression> expressions =
                Plans.getExpressions(new Plan.Aggregate(aggregate.input(), aggregate.groupKeys(), calls));
        Pruned input = prune(
                aggregate.input(),
                union(
                        new BitSet(),
                        expressions,
                        calls.stream().flatMap(call -> call.order().stream()).toList()));
        List<AggregateCall> remapped = Plans.mapAll(
                calls,
                call -> new AggregateCall(
                        call.function(),
                        input.remapAll(call.arguments()),
                        call.isDistinct(),
                        input.remap(call.filter()),
                        input.remapKeys(call.order()),
                        call.type()));
        return new Pruned(new Plan.Aggregate(input.plan(), input.remapAll(aggregate.groupKeys()), remapped), kept);
    }

    private static BitSet union(BitSet columns, List<Expression> expressions, List<SortKey> keys) {
        BitSet result = (BitSet) columns.clone();
        expressions.forEach(expression -> result.or(Expressions.getReferencedColumns(expression)));
        keys.forEach(key -> result.set(key.column()));
        return result;
    }

    private static BitSet getAllColumns(Plan plan) {
        BitSet columns = new BitSet();
        columns.set(0, plan.types().size());
        return columns;
    }

    private static <T> List<T> select(List<T> elements, BitSet indexes) {
        return indexes.stream().mapToObj(elements::get).toList();
    }
}
