package io.lockstep.sql.plan;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds, inspects and rewrites plan trees. */
public final class Plans {
    /** The input of a SELECT without FROM. */
    public static final Plan SINGLE_ROW = new Plan.Values(List.of(List.of()), List.of());

    private Plans() {}

    /** Returns a scan whose output ordinals are the table's ordinals, dropped columns included. */
    public static Plan.TableScan scanTable(Table table) {
        return new Plan.TableScan(table, getOrdinals(table.columns().size()));
    }

    public static Plan.ViewScan scanView(View view) {
        return new Plan.ViewScan(
                view.id(), view.name(), getOrdinals(view.columns().size()), view.columns());
    }

    /** Returns a leaf for rows that another execution computes, and that a scan provider recognizes by {@code name}. */
    public static Plan.SystemScan scanIntermediateResult(String name, List<SqlType> types) {
        return new Plan.SystemScan(
                name,
                getOrdinals(types.size()),
                types.stream().map(type -> ResultColumn.of("", type)).toList());
    }

    /** Returns the integers from 0 to {@code count - 1}. */
    public static List<Integer> getOrdinals(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    /** Returns a reference to each output column of {@code plan}. */
    public static List<Expression> getColumnReferences(Plan plan) {
        List<SqlType> types = plan.types();
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(i -> new Expression.Column(i, types.get(i)))
                .toList();
    }

    /** Returns {@code input} filtered by all of {@code conjuncts}, of which there may be none. */
    public static Plan addFilter(Plan input, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? input : new Plan.Filter(input, Expressions.combineConjuncts(conjuncts));
    }

    /** Returns, of the rows with equal {@code distinctColumns}, only the first in {@code order}. */
    public static Plan keepFirstRows(Plan input, List<Integer> distinctColumns, List<SortKey> order) {
        Plan numbered = new Plan.Window(input, Plan.RankFunction.ROW_NUMBER, distinctColumns, order);
        return new Plan.Filter(
                numbered,
                new Expression.Comparison(
                        ComparisonOperator.EQUAL,
                        Plans.getColumnReferences(numbered).getLast(),
                        new Expression.Literal(1L, SqlType.BIGINT)));
    }

    /** Returns the optimized plan with views replaced by their queries, over the tables as {@code catalog} has them. */
    public static Plan inlineViews(Plan plan, Catalog catalog) {
        return Optimizer.optimizeDataflow(expandScans(plan, catalog));
    }

    /** Like {@link #inlineViews}, without optimization. */
    public static Plan expandScans(Plan plan, Catalog catalog) {
        return switch (plan) {
            case Plan.TableScan scan ->
                new Plan.TableScan(catalog.getTable(scan.table().id()), scan.columns());
            case Plan.ViewScan scan -> {
                View view = catalog.getView(scan.viewId());
                Plan query = view.isPlain() ? Optimizer.optimizeView(view.plan()) : view.plan();
                yield replaceScan(scan, Plan.Materialize.createUnshared(expandScans(query, catalog)));
            }
            default -> mapInputs(plan, input -> expandScans(input, catalog));
        };
    }

    /** Returns a plan that computes the rows of {@code scan} from {@code query}, which is that of its view. */
    public static Plan replaceScan(Plan.ViewScan scan, Plan query) {
        return new Plan.Project(
                query,
                scan.columns().stream().map(getColumnReferences(query)::get).toList());
    }

    /** Applies {@code rule} to every node, inputs first, including the plans of subqueries. */
    public static Plan rewrite(Plan plan, UnaryOperator<Plan> rule) {
        return rule.apply(mapNode(
                plan,
                input -> rewrite(input, rule),
                root -> Expressions.rewrite(
                        root,
                        node -> node instanceof Expression.Subquery subquery
                                ? subquery.withPlan(rewrite(subquery.plan(), rule))
                                : node)));
    }

    public static List<Plan> getInputs(Plan plan) {
        List<Plan> inputs = new ArrayList<>();
        var _ = mapInputs(plan, input -> {
            inputs.add(input);
            return input;
        });
        return inputs;
    }

    /** Returns the expressions of the node {@code plan} itself. */
    public static List<Expression> getExpressions(Plan plan) {
        List<Expression> expressions = new ArrayList<>();
        var _ = mapExpressions(plan, expression -> {
            expressions.add(expression);
            return expression;
        });
        return expressions;
    }

    /** Visits every node, parents first, including the plans of subqueries. */
    public static void forEachNode(Plan plan, Consumer<Plan> visitor) {
        visitor.accept(plan);
        getSubqueries(plan).forEach(subquery -> forEachNode(subquery, visitor));
        getInputs(plan).forEach(child -> forEachNode(child, visitor));
    }

    /** Returns whether an expression node in {@code root} or its subqueries satisfies {@code predicate}. */
    public static boolean containsExpression(Plan root, Predicate<Expression> predicate) {
        List<Expression> expressions = new ArrayList<>();
        forEachNode(root, node -> expressions.addAll(getExpressions(node)));
        return expressions.stream().anyMatch(expression -> Expressions.anyMatch(expression, predicate));
    }

    /** Returns whether {@code root} or one of its subqueries has a node that satisfies {@code predicate}. */
    public static boolean containsNode(Plan root, Predicate<Plan> predicate) {
        return predicate.test(root)
                || Stream.concat(getSubqueries(root).stream(), getInputs(root).stream())
                        .anyMatch(child -> containsNode(child, predicate));
    }

    /** Returns whether {@code plan} reads the outer row of the subquery that contains it. */
    public static boolean isCorrelated(Plan plan) {
        return getExpressions(plan).stream().anyMatch(Expressions::isCorrelated)
                || getInputs(plan).stream().anyMatch(Plans::isCorrelated);
    }

    /** Returns the number of nodes in {@code expression}, or a number above {@code limit} as soon as it has more. */
    public static int countNodes(Expression expression, int limit) {
        int count = 1;
        for (Expression child : Expressions.getChildren(expression)) {
            if (count > limit) {
                break;
            }
            count += countNodes(child, limit - count);
        }
        return count;
    }

    /** Returns the plans of the subqueries in the expressions of the node {@code plan} itself. */
    public static List<Plan> getSubqueries(Plan plan) {
        List<Plan> subqueries = new ArrayList<>();
        for (Expression expression : getExpressions(plan)) {
            Expressions.forEachNode(expression, node -> {
                if (node instanceof Expression.Subquery subquery) {
                    subqueries.add(subquery.plan());
                }
            });
        }
        return subqueries;
    }

    /** Returns every scan, including those of subqueries. */
    public static List<Plan.Scan> getScans(Plan plan) {
        List<Plan.Scan> scans = new ArrayList<>();
        forEachNode(plan, node -> {
            if (node instanceof Plan.Scan scan) {
                scans.add(scan);
            }
        });
        return scans;
    }

    public static boolean scansTable(Plan plan, int tableId) {
        return getScans(plan).stream()
                .anyMatch(scan -> scan instanceof Plan.TableScan tableScan
                        && tableScan.table().id() == tableId);
    }

    public static Plan mapInputs(Plan plan, UnaryOperator<Plan> mapper) {
        return mapNode(plan, mapper, UnaryOperator.identity());
    }

    public static Plan mapExpressions(Plan plan, UnaryOperator<Expression> mapper) {
        return mapNode(plan, UnaryOperator.identity(), mapper);
    }

    private static Plan mapNode(Plan plan, UnaryOperator<Plan> inputs, UnaryOperator<Expression> expressions) {
        return switch (plan) {
            case Plan.Scan _ -> plan;
            case Plan.Values node ->
                new Plan.Values(mapAll(node.rows(), row -> mapAll(row, expressions)), node.types());
            case Plan.Unnest node -> new Plan.Unnest(inputs.apply(node.input()), expressions.apply(node.array()));
            case Plan.Filter node -> new Plan.Filter(inputs.apply(node.input()), expressions.apply(node.predicate()));
            case Plan.Project node ->
                new Plan.Project(inputs.apply(node.input()), mapAll(node.expressions(), expressions));
            case Plan.Join node ->
                new Plan.Join(
                        node.kind(),
                        inputs.apply(node.left()),
                        inputs.apply(node.right()),
                        mapAll(node.leftKeys(), expressions),
                        mapAll(node.rightKeys(), expressions),
                        expressions.apply(node.residual()));
            case Plan.Aggregate node ->
                new Plan.Aggregate(
                        inputs.apply(node.input()),
                        mapAll(node.groupKeys(), expressions),
                        mapAll(node.aggregates(), call -> mapCall(call, expressions)));
            case Plan.Materialize node -> new Plan.Materialize(inputs.apply(node.input()), node.sharing(), node.id());
            case Plan.Recursion node ->
                new Plan.Recursion(
                        node.name(), inputs.apply(node.initial()), inputs.apply(node.step()), node.isDistinct());
            case Plan.TagLargeGroups node ->
                new Plan.TagLargeGroups(
                        inputs.apply(node.input()),
                        node.groupColumns(),
                        node.minRowCount(),
                        node.countedTag(),
                        node.largeTag(),
                        node.addsSummary());
            case Plan.WindowCalls node ->
                new Plan.WindowCalls(inputs.apply(node.input()), node.partitionColumns(), node.order(), node.calls());
            case Plan.Distinct node -> new Plan.Distinct(inputs.apply(node.input()));
            case Plan.UnionAll node -> new Plan.UnionAll(mapAll(node.inputs(), inputs));
            case Plan.Sort node -> new Plan.Sort(inputs.apply(node.input()), node.keys());
            case Plan.Limit node ->
                new Plan.Limit(
                        inputs.apply(node.input()),
                        node.count() == null ? null : expressions.apply(node.count()),
                        node.offset() == null ? null : expressions.apply(node.offset()));
            case Plan.Window node ->
                new Plan.Window(inputs.apply(node.input()), node.function(), node.partitionColumns(), node.order());
        };
    }

    private static AggregateCall mapCall(AggregateCall call, UnaryOperator<Expression> mapper) {
        return new AggregateCall(
                call.function(),
                mapAll(call.arguments(), mapper),
                call.isDistinct(),
                mapper.apply(call.filter()),
                call.order(),
                call.type());
    }

    public static <T> List<T> mapAll(List<T> elements, UnaryOperator<T> mapper) {
        return elements.stream().map(mapper).toList();
    }

    /** Returns bytes that are equal for plans with the same operators and inputs. Literals may be arrays. */
    public static byte[] computeFingerprint(Plan plan) {
        return Codec.of(Plan.class).encode(stripTables(plan));
    }

    /** Removes what does not affect a scan's rows, so that the results are equal across a renamed or added column. */
    public static Plan stripTables(Plan plan) {
        if (plan instanceof Plan.TableScan scan) {
            List<TableColumn> columns = scan.types().stream()
                    .map(type -> TableColumn.of("", type, false))
                    .toList();
            return new Plan.TableScan(
                    Table.of(scan.table().storageId(), "", columns, scan.table().primaryKey()), scan.columns());
        }
        return mapExpressions(
                mapInputs(plan, Plans::stripTables),
                root -> Expressions.rewrite(
                        root,
                        node -> node instanceof Expression.Subquery subquery
                                ? subquery.withPlan(stripTables(subquery.plan()))
                                : node));
    }
}
