package io.lockstep.sql.plan;

import com.google.common.collect.Lists;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes bound expressions as SQL, for EXPLAIN and for the definitions in {@code pg_catalog}. */
public final class ExpressionPrinter {
    private final List<String> columnNames;
    private final Function<SqlType, String> typeFormatter;

    public ExpressionPrinter(List<String> columnNames) {
        this(columnNames, SqlType::toString);
    }

    public ExpressionPrinter(List<String> columnNames, Function<SqlType, String> typeFormatter) {
        this.columnNames = columnNames;
        this.typeFormatter = typeFormatter;
    }

    public String print(Expression expression) {
        return switch (expression) {
            case Expression.Column node -> columnNames.get(node.index());
            case Expression.Literal node -> printLiteral(node);
            case Expression.Parameter node -> "$" + (node.index() + 1);
            case Expression.OuterReference node -> "outer" + (node.index() + 1);
            case Expression.Call node -> printCall(node);
            case Expression.Cast node -> printOperand(node.operand()) + "::" + typeFormatter.apply(node.type());
            case Expression.Comparison node ->
                printOperand(node.left()) + " " + node.operator().symbol() + " " + printOperand(node.right());
            case Expression.RowComparison node ->
                "(%s) %s (%s)".formatted(printAll(node.left()), node.operator().symbol(), printAll(node.right()));
            case Expression.ArrayComparison node ->
                "%s %s %s (%s)"
                        .formatted(
                                printOperand(node.left()),
                                node.operator().symbol(),
                                node.isAll() ? "ALL" : "ANY",
                                print(node.array()));
            case Expression.And node ->
                node.operands().stream()
                        .map(operand -> operand instanceof Expression.Or ? printOperand(operand) : print(operand))
                        .collect(Collectors.joining(" AND "));
            case Expression.Or node -> String.join(" OR ", Lists.transform(node.operands(), this::print));
            case Expression.Not node ->
                node.operand() instanceof Expression.IsNull isNull
                        ? printOperand(isNull.operand()) + " IS NOT NULL"
                        : "NOT " + printOperand(node.operand());
            case Expression.IsNull node -> printOperand(node.operand()) + " IS NULL";
            case Expression.Case node -> "CASE" + printBranches(node.conditions(), node.results(), node.otherwise());
            case Expression.SimpleCase node ->
                "CASE " + print(node.operand()) + printBranches(node.candidates(), node.results(), node.otherwise());
            case Expression.Coalesce node -> "COALESCE(" + printAll(node.operands()) + ")";
            case Expression.HashSum node -> "hash_sum(" + printAll(Expressions.getChildren(node)) + ")";
            case Expression.ArrayConstructor node -> "ARRAY[" + printAll(node.elements()) + "]";
            case Expression.Subquery node -> node.kind() + " subquery(" + printAll(node.arguments()) + ")";
        };
    }

    private String printBranches(List<Expression> conditions, List<Expression> results, Expression otherwise) {
        return IntStream.range(0, results.size())
                .mapToObj(i -> " WHEN " + print(conditions.get(i)) + " THEN " + print(results.get(i)))
                .collect(Collectors.joining("", "", " ELSE " + print(otherwise) + " END"));
    }

    public String printAll(List<Expression> expressions) {
        return String.join(", ", Lists.transform(expressions, this::print));
    }

    public String printKeys(List<SortKey> keys) {
        return keys.stream()
                .map(key -> columnNames.get(key.column())
                        + (key.descending() ? " DESC" : "")
                        + (key.nullsFirst() == key.descending()
                                ? ""
                                : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
                .collect(Collectors.joining(", "));
    }

    private String printOperand(Expression expression) {
        boolean needsParentheses = switch (expression) {
            case Expression.Call call -> isOperator(call);
            case Expression.Comparison _,
                    Expression.RowComparison _,
                    Expression.ArrayComparison _,
                    Expression.And _,
                    Expression.Or _,
                    Expression.Not _,
                    Expression.IsNull _ -> true;
            default -> false;
        };
        return needsParentheses ? "(" + print(expression) + ")" : print(expression);
    }

    private String printCall(Expression.Call call) {
        String name = call.function().substring(0, call.function().indexOf('('));
        if (!isOperator(call)) {
            return name + "(" + printAll(listWrittenArguments(name, call.arguments())) + ")";
        }
        List<String> operands = Lists.transform(call.arguments(), this::printOperand);
        if (name.equals("[]")) {
            return operands.getFirst() + "[" + operands.getLast() + "]";
        }
        return operands.size() == 1 ? name + " " + operands.getFirst() : String.join(" " + name + " ", operands);
    }

    /** The binder packs variadic arguments into an array, which as SQL would be a single argument. */
    private static List<Expression> listWrittenArguments(String name, List<Expression> arguments) {
        if (arguments.isEmpty() || !(arguments.getLast() instanceof Expression.ArrayConstructor array)) {
            return arguments;
        }
        return switch (name) {
            case "greatest", "least", "concat" -> array.elements();
            case "concat_ws", "format" ->
                Stream.concat(Stream.of(arguments.getFirst()), array.elements().stream())
                        .toList();
            case "jsonb_build_object", "jsonb_build_array", "json_build_object", "json_build_array" ->
                Lists.transform(
                        array.elements(),
                        element -> element instanceof Expression.Call call
                                        && call.function().startsWith("to_json")
                                ? call.arguments().getFirst()
                                : element);
            default -> arguments;
        };
    }

    private static boolean isOperator(Expression.Call call) {
        return !Character.isLetter(call.function().charAt(0));
    }

    private String printLiteral(Expression.Literal literal) {
        Object value = literal.value();
        if (value == null || value instanceof Boolean) {
            return value == null ? "NULL" : value.toString();
        }
        String text = (value instanceof String string && !literal.type().is(TypeKind.ENUM))
                ? string
                : TextFormat.format(value, literal.type(), ZoneOffset.UTC);
        return literal.type().isInteger() || value instanceof BigDecimal
                ? text
                : "'" + text.replace("'", "''") + "'::"
                        + typeFormatter.apply(literal.type().withoutTypmod());
    }
}
