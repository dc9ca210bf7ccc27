package io.lockstep.sql.plan;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders a plan as the lines of EXPLAIN. */
public final class PlanPrinter {
    private static final int MAX_NAME_LENGTH = 60;

    private final Function<ScanQuery, List<String>> scanNotes;
    private final List<String> lines = new ArrayList<>();

    private PlanPrinter(Function<ScanQuery, List<String>> scanNotes) {
        this.scanNotes = scanNotes;
    }

    /** {@code scanNotes} supplies the lines that say where and how each relation is read. */
    public static List<String> print(Plan plan, Function<ScanQuery, List<String>> scanNotes) {
        PlanPrinter printer = new PlanPrinter(scanNotes);
        printer.printNode(plan, null, 0);
        return printer.lines;
    }

    private void printNode(Plan plan, @Nullable ScanQuery enclosingQuery, int depth) {
        ScanQuery query = enclosingQuery != null ? enclosingQuery : ScanQuery.match(plan);
        String prefix = depth == 0 ? "" : "    ".repeat(depth - 1) + "  -> ";
        lines.add(prefix + describe(plan));
        if (plan instanceof Plan.Scan && query != null) {
            scanNotes.apply(query).forEach(note -> lines.add(" ".repeat(prefix.length() + 2) + note));
        }
        Plans.getInputs(plan).forEach(input -> printNode(input, query, depth + 1));
        Plans.getSubqueries(plan).forEach(subquery -> printNode(subquery, null, depth + 1));
    }

    private static String describe(Plan plan) {
        ExpressionPrinter printer = new ExpressionPrinter(getInputNames(plan));
        return switch (plan) {
            case Plan.TableScan scan -> "Table Scan on " + scan.name();
            case Plan.ViewScan scan -> "View Scan on " + scan.name();
            case Plan.SystemScan scan -> "System Scan on " + scan.name();
            case Plan.Values values ->
                "Values: " + values.rows().size() + (values.rows().size() == 1 ? " row" : " rows");
            case Plan.Unnest unnest -> "Unnest: " + printer.print(unnest.array());
            case Plan.Filter filter -> "Filter: " + printer.print(filter.predicate());
            case Plan.Project project -> "Project: " + printer.printAll(project.expressions());
            case Plan.Join join -> join.kind() + " Join: " + printer.print(getCondition(join));
            case Plan.Aggregate _ -> "Aggregate: " + String.join(", ", getOutputNames(plan));
            case Plan.Materialize node -> node.isShared() ? "Materialize: shared result " + node.id() : "Materialize";
            case Plan.Distinct _ -> "Distinct";
            case Plan.TagLargeGroups _ -> "Tag Large Groups";
            case Plan.Recursion node -> node.isDistinct() ? "Recursive Union" : "Recursive Union All";
            case Plan.UnionAll _ -> "Union All";
            case Plan.Sort sort -> "Order: " + printer.printKeys(sort.keys());
            case Plan.Limit limit ->
                "Limit: " + (limit.count() == null ? "ALL" : printer.print(limit.count()))
                        + (limit.offset() == null ? "" : " OFFSET " + printer.print(limit.offset()));
            case Plan.WindowCalls window ->
                "Window: " + window.calls().stream().map(WindowCall::getSqlName).collect(Collectors.joining(", "));
            case Plan.Window _ -> "Window: " + getOutputNames(plan).getLast();
        };
    }

    private static Expression getCondition(Plan.Join join) {
        int leftWidth = join.left().types().size();
        List<Expression> conjuncts = new ArrayList<>();
        for (int i = 0; i < join.leftKeys().size(); i++) {
            conjuncts.add(new Expression.Comparison(
                    ComparisonOperator.EQUAL,
                    join.leftKeys().get(i),
                    Expressions.remapColumns(join.rightKeys().get(i), column -> column + leftWidth)));
        }
        conjuncts.addAll(Expressions.splitConjuncts(join.residual()));
        return Expressions.combineConjuncts(conjuncts);
    }

    private static List<String> getInputNames(Plan plan) {
        return Plans.getInputs(plan).stream()
                .flatMap(input -> getOutputNames(input).stream())
                .toList();
    }

    private static List<String> getOutputNames(Plan plan) {
        List<String> inputNames = getInputNames(plan);
        ExpressionPrinter printer = new ExpressionPrinter(inputNames);
        Stream<String> names = switch (plan) {
            case Plan.TableScan scan ->
                scan.columns().stream()
                        .map(column -> scan.name() + "."
                                + scan.table().columns().get(column).name());
            case Plan.ViewScan scan -> scan.outputs().stream().map(column -> scan.name() + "." + column.name());
            case Plan.SystemScan scan -> scan.outputs().stream().map(ResultColumn::name);
            case Plan.Values _ -> IntStream.rangeClosed(1, plan.types().size()).mapToObj(number -> "column" + number);
            case Plan.Project project -> project.expressions().stream().map(printer::print);
            case Plan.Aggregate aggregate ->
                Stream.concat(
                        aggregate.groupKeys().stream().map(printer::print),
                        aggregate.aggregates().stream().map(call -> describeAggregate(call, printer)));
            case Plan.Unnest _ -> Stream.concat(inputNames.stream(), Stream.of("element", "ordinality"));
            case Plan.WindowCalls window ->
                Stream.concat(inputNames.stream(), window.calls().stream().map(call -> call.getSqlName() + "()"));
            case Plan.Window window ->
                Stream.concat(
                        inputNames.stream(), Stream.of(window.function().name().toLowerCase(Locale.ROOT) + "()"));
            default -> inputNames.stream().limit(plan.types().size());
        };
        return names.map(name -> com.google.common.base.Ascii.truncate(name, MAX_NAME_LENGTH, "..."))
                .toList();
    }

    private static String describeAggregate(AggregateCall call, ExpressionPrinter printer) {
        return call.function().getSqlName()
                + (call.isDistinct() ? "(DISTINCT " : "(")
                + (call.arguments().isEmpty() ? "*" : printer.printAll(call.arguments()))
                + (call.filter().equals(Expressions.TRUE)
                        ? ")"
                        : ") FILTER (WHERE " + printer.print(call.filter()) + ")");
    }
}
