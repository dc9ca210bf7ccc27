package io.lockstep.sql.plan;

import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link Plan} as it is stored and sent. These records change only as docs/formats.md allows, whereas the
 * optimizer's may change freely: the two conversions bridge them. The codec converts each input as it reaches it.
 */
public sealed interface StoredPlan {
    record TableScan(Table table, List<Integer> columns) implements StoredPlan {}

    record ViewScan(int viewId, String name, List<Integer> columns, List<ResultColumn> outputs) implements StoredPlan {}

    record SystemScan(String name, List<Integer> columns, List<ResultColumn> outputs) implements StoredPlan {}

    record Values(List<List<Expression>> rows, List<SqlType> types) implements StoredPlan {}

    record Unnest(Plan input, Expression array) implements StoredPlan {}

    record Filter(Plan input, Expression predicate) implements StoredPlan {}

    record Project(Plan input, List<Expression> expressions) implements StoredPlan {}

    record Join(
            Plan.JoinKind kind,
            Plan left,
            Plan right,
            List<Expression> leftKeys,
            List<Expression> rightKeys,
            Expression residual)
            implements StoredPlan {}

    record Aggregate(Plan input, List<Expression> groupKeys, List<AggregateCall> aggregates) implements StoredPlan {}

    record Distinct(Plan input) implements StoredPlan {}

    record UnionAll(List<Plan> inputs) implements StoredPlan {}

    record Sort(Plan input, List<SortKey> keys) implements StoredPlan {}

    record Limit(
            Plan input,
            @Nullable Expression count,
            @Nullable Expression offset) implements StoredPlan {}

    record Window(Plan input, Plan.RankFunction function, List<Integer> partitionColumns, List<SortKey> order)
            implements StoredPlan {}

    record Recursion(String name, Plan initial, Plan step, boolean isDistinct) implements StoredPlan {}

    record Materialize(Plan input, Plan.Sharing sharing, int id) implements StoredPlan {}

    record TagLargeGroups(
            Plan input, List<Integer> groupColumns, long minRowCount, int countedTag, int largeTag, boolean addsSummary)
            implements StoredPlan {}

    record WindowCalls(Plan input, List<Integer> partitionColumns, List<SortKey> order, List<WindowCall> calls)
            implements StoredPlan {}

    static StoredPlan fromPlan(Plan plan) {
        return switch (plan) {
            case Plan.TableScan node -> new TableScan(node.table(), node.columns());
            case Plan.ViewScan node -> new ViewScan(node.viewId(), node.name(), node.columns(), node.outputs());
            case Plan.SystemScan node -> new SystemScan(node.name(), node.columns(), node.outputs());
            case Plan.Values node -> new Values(node.rows(), node.types());
            case Plan.Unnest node -> new Unnest(node.input(), node.array());
            case Plan.Filter node -> new Filter(node.input(), node.predicate());
            case Plan.Project node -> new Project(node.input(), node.expressions());
            case Plan.Join node ->
                new Join(node.kind(), node.left(), node.right(), node.leftKeys(), node.rightKeys(), node.residual());
            case Plan.Aggregate node -> new Aggregate(node.input(), node.groupKeys(), node.aggregates());
            case Plan.Materialize node -> new Materialize(node.input(), node.sharing(), node.id());
            case Plan.TagLargeGroups node ->
                new TagLargeGroups(
                        node.input(),
                        node.groupColumns(),
                        node.minRowCount(),
                        node.countedTag(),
                        node.largeTag(),
                        node.addsSummary());
            case Plan.WindowCalls node ->
                new WindowCalls(node.input(), node.partitionColumns(), node.order(), node.calls());
            case Plan.Distinct node -> new Distinct(node.input());
            case Plan.UnionAll node -> new UnionAll(node.inputs());
            case Plan.Sort node -> new Sort(node.input(), node.keys());
            case Plan.Limit node -> new Limit(node.input(), node.count(), node.offset());
            case Plan.Recursion node -> new Recursion(node.name(), node.initial(), node.step(), node.isDistinct());
            case Plan.Window node -> new Window(node.input(), node.function(), node.partitionColumns(), node.order());
        };
    }

    default Plan toPlan() {
        return switch (this) {
            case TableScan node -> new Plan.TableScan(node.table(), node.columns());
            case ViewScan node -> new Plan.ViewScan(node.viewId(), node.name(), node.columns(), node.outputs());
            case SystemScan node -> new Plan.SystemScan(node.name(), node.columns(), node.outputs());
            case Values node -> new Plan.Values(node.rows(), node.types());
            case Unnest node -> new Plan.Unnest(node.input(), node.array());
            case Filter node -> new Plan.Filter(node.input(), node.predicate());
            case Project node -> new Plan.Project(node.input(), node.expressions());
            case Join node ->
                new Plan.Join(
                        node.kind(), node.left(), node.right(), node.leftKeys(), node.rightKeys(), node.residual());
            case Aggregate node -> new Plan.Aggregate(node.input(), node.groupKeys(), node.aggregates());
            case Materialize node -> new Plan.Materialize(node.input(), node.sharing(), node.id());
            case TagLargeGroups node ->
                new Plan.TagLargeGroups(
                        node.input(),
                        node.groupColumns(),
                        node.minRowCount(),
                        node.countedTag(),
                        node.largeTag(),
                        node.addsSummary());
            case WindowCalls node ->
                new Plan.WindowCalls(node.input(), node.partitionColumns(), node.order(), node.calls());
            case Distinct node -> new Plan.Distinct(node.input());
            case UnionAll node -> new Plan.UnionAll(node.inputs());
            case Sort node -> new Plan.Sort(node.input(), node.keys());
            case Limit node -> new Plan.Limit(node.input(), node.count(), node.offset());
            case Recursion node -> new Plan.Recursion(node.name(), node.initial(), node.step(), node.isDistinct());
            case Window node -> new Plan.Window(node.input(), node.function(), node.partitionColumns(), node.order());
        };
    }
}
