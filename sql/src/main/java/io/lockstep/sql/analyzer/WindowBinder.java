package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.ResolvedAggregate;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.plan.WindowCall;
import io.lockstep.sql.plan.WindowCall.Function;
import io.lockstep.sql.plan.WindowFrame;
import io.lockstep.sql.plan.WindowFrame.BoundKind;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.syntax.WindowSyntax;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one call of a window function. */
final class WindowBinder {
    private static final WindowSyntax.Frame DEFAULT_FRAME = new WindowSyntax.Frame(
            WindowFrame.Unit.RANGE,
            new WindowSyntax.Bound(BoundKind.UNBOUNDED_PRECEDING, null),
            new WindowSyntax.Bound(BoundKind.CURRENT_ROW, null),
            WindowFrame.Exclusion.NO_OTHERS);

    private final ExpressionFactory factory;
    private final TermBinder terms;
    private final DerivedColumns columns;

    /** The expressions to which the columns of the call and of its frame refer. */
    private final List<Expression> operands = new ArrayList<>();

    WindowBinder(ExpressionFactory factory, TermBinder terms, DerivedColumns columns) {
        this.factory = factory;
        this.terms = terms;
        this.columns = columns;
    }

    /** Returns the windows of a WINDOW clause, each merged with the earlier one that it extends. */
    static Map<String, WindowSyntax> resolveAll(Map<String, WindowSyntax> definitions) {
        Map<String, WindowSyntax> windows = new HashMap<>();
        definitions.forEach((name, window) -> windows.put(name, resolve(window, /* isReference= */ false, windows)));
        return windows;
    }

    private static WindowSyntax resolve(WindowSyntax window, boolean isReference, Map<String, WindowSyntax> windows) {
        String name = window.baseName();
        WindowSyntax base = name == null ? window : windows.get(name);
        if (base == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "window \"" + name + "\" does not exist");
        }
        if (name == null || isReference) {
            return base;
        }
        if (!window.partitionBy().isEmpty()
                || base.frame() != null
                || (!window.order().isEmpty() && !base.order().isEmpty())) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    "cannot override the PARTITION BY, ORDER BY or frame clause of window \"" + name + '"');
        }
        return new WindowSyntax(
                null, base.partitionBy(), window.order().isEmpty() ? base.order() : window.order(), window.frame());
    }

    Expression bind(Term.WindowCall syntax) {
        WindowSyntax window = resolve(syntax.window(), syntax.isReference(), columns.getNamedWindows());
        Term.Call call = syntax.call();
        if (call.isDistinct() || !call.order().isEmpty()) {
            throw SqlException.unsupported("DISTINCT or ORDER BY in the arguments of a window function");
        }
        var partitioning = new DerivedColumns.Partitioning(
                window.partitionBy().stream()
                        .map(term -> terms.getCalls().bindSortValue(term, "PARTITION BY"))
                        .toList(),
                terms.getCalls().bindOrdering(window.order()));
        WindowFrame frame = bindFrame(Objects.requireNonNullElse(window.frame(), DEFAULT_FRAME), partitioning.order());
        AggregateFunction aggregate = AggregateFunction.findByName(call.name());
        if (aggregate == null) {
            return addCall(bindFunction(call, frame), partitioning);
        }
        ResolvedAggregate resolved = factory.resolveAggregate(
                aggregate,
                call.arguments().equals(List.of(new Term.Star(null))) ? List.of() : terms.bindAll(call.arguments()));
        Expression filter = terms.bindCondition(call.filter());
        List<Integer> arguments = new ArrayList<>(List.of(addOperand(filter)));
        for (Expression argument : resolved.arguments().isEmpty() ? List.of(Expressions.TRUE) : resolved.arguments()) {
            arguments.add(addOperand(
                    call.filter() == null
                            ? argument
                            : new Expression.Case(
                                    List.of(filter),
                                    List.of(argument),
                                    new Expression.Literal(null, argument.type()),
                                    argument.type())));
        }
        if (aggregate != AggregateFunction.AVG || !resolved.type().is(TypeKind.NUMERIC)) {
            return addCall(
                    new WindowCall(Function.AGGREGATE, aggregate, arguments, frame, resolved.type()), partitioning);
        }
        // Unlike an average, these two can be combined from the parts of a moving frame.
        return factory.createOperator(
                "/",
                addCall(
                        new WindowCall(Function.AGGREGATE, AggregateFunction.SUM, arguments, frame, SqlType.NUMERIC),
                        partitioning),
                addCall(
                        new WindowCall(Function.AGGREGATE, AggregateFunction.COUNT, arguments, frame, SqlType.BIGINT),
                        partitioning));
    }

    private Expression addCall(WindowCall call, DerivedColumns.Partitioning partitioning) {
        if (Stream.of(operands, partitioning.keys(), partitioning.order().values())
                .flatMap(List::stream)
                .anyMatch(columns::usesWindow)) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "window function calls cannot be nested");
        }
        return columns.add(new DerivedColumns.Windowed(call, List.copyOf(operands), partitioning));
    }

    private WindowCall bindFunction(Term.Call call, WindowFrame frame) {
        Function function = Arrays.stream(Function.values())
                .filter(candidate -> candidate != Function.AGGREGATE
                        && candidate.name().toLowerCase(Locale.ROOT).equals(call.name()))
                .findFirst()
                .orElseThrow(() -> SqlException.unsupported("window function " + call.name()));
        List<Expression> arguments = new ArrayList<>(terms.getCalls().bindPlainArguments(call));
        boolean hasValidCount = switch (function) {
            case NTILE, FIRST_VALUE, LAST_VALUE -> arguments.size() == 1;
            case NTH_VALUE -> arguments.size() == 2;
            case LAG, LEAD -> !arguments.isEmpty() && arguments.size() <= 3;
            default -> arguments.isEmpty();
        };
        if (!hasValidCount) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    "window function " + call.name() + " does not take " + arguments.size() + " arguments");
        }
        if (function == Function.NTILE || arguments.size() > 1) {
            int countIndex = function == Function.NTILE ? 0 : 1;
            arguments.set(countIndex, factory.coerce(arguments.get(countIndex), SqlType.INTEGER, CastContext.IMPLICIT));
        }
        if (function != Function.NTILE && !arguments.isEmpty()) {
            List<Expression> values = factory.unify(
                    arguments.size() == 3
                            ? List.of(arguments.getFirst(), arguments.getLast())
                            : List.of(arguments.getFirst()),
                    call.name());
            arguments.set(0, values.getFirst());
            if (arguments.size() == 3) {
                arguments.set(2, values.getLast());
            }
        }
        SqlType type = switch (function) {
            case ROW_NUMBER, RANK, DENSE_RANK -> SqlType.BIGINT;
            case PERCENT_RANK, CUME_DIST -> SqlType.DOUBLE;
            default -> arguments.getFirst().type();
        };
        return new WindowCall(
                function, null, arguments.stream().map(this::addOperand).toList(), frame, type);
    }

    private WindowFrame bindFrame(WindowSyntax.Frame frame, DerivedColumns.Ordering order) {
        List<WindowSyntax.Bound> bounds = List.of(frame.start(), frame.end());
        boolean hasRangeOffset =
                frame.unit() == WindowFrame.Unit.RANGE && bounds.stream().anyMatch(bound -> bound.offset() != null);
        if (hasRangeOffset
                ? order.keys().size() != 1
                : frame.unit() == WindowFrame.Unit.GROUPS && order.keys().isEmpty()) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    hasRangeOffset
                            ? "RANGE with an offset requires exactly one ORDER BY column"
                            : "GROUPS mode requires an ORDER BY clause");
        }
        Expression key = hasRangeOffset ? widenRangeKey(order.values().getFirst()) : null;
        List<WindowFrame.Bound> bound = bounds.stream()
                .map(syntax -> new WindowFrame.Bound(
                        syntax.kind(),
                        syntax.offset() == null
                                ? -1
                                : addOperand(bindOffset(
                                        syntax.offset(),
                                        key,
                                        key != null
                                                && (syntax.kind() == BoundKind.FOLLOWING)
                                                        != order.keys()
                                                                .getFirst()
                                                                .descending()))))
                .toList();
        return new WindowFrame(
                frame.unit(), bound.getFirst(), bound.getLast(), frame.exclusion(), key == null ? -1 : addOperand(key));
    }

    /** Returns {@code key} in a type that an offset neither changes nor overflows. */
    private Expression widenRangeKey(Expression key) {
        SqlType type = key.type();
        if (type.isInteger() || type.is(TypeKind.NUMERIC) || type.isFloatingPoint()) {
            return factory.coerce(key, type.isFloatingPoint() ? SqlType.DOUBLE : SqlType.NUMERIC, CastContext.EXPLICIT);
        }
        if (!type.is(TypeKind.DATE) && !type.is(TypeKind.TIMESTAMP) && !type.is(TypeKind.TIMESTAMPTZ)) {
            throw SqlException.unsupported("RANGE with an offset for a column of type " + type);
        }
        return type.is(TypeKind.DATE) ? factory.coerce(key, SqlType.TIMESTAMP, CastContext.EXPLICIT) : key;
    }

    /** Returns the count of rows or groups or, with a {@code rangeKey}, that key moved by the offset. */
    private Expression bindOffset(Term term, @Nullable Expression rangeKey, boolean isAdded) {
        Expression offset = terms.bind(term);
        if (!Expressions.getReferencedColumns(offset).isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE, "the offset of a frame must not contain variables");
        }
        if (rangeKey == null) {
            return factory.coerce(offset, SqlType.BIGINT, CastContext.ASSIGNMENT);
        }
        SqlType type = rangeKey.type().category() == 'D'
                ? SqlType.INTERVAL
                : rangeKey.type().withoutTypmod();
        if (!offset.type().isUnknown() && offset.type().category() != type.category()) {
            throw SqlException.unsupported(
                    "a RANGE offset of type " + offset.type() + " for a column of type " + rangeKey.type());
        }
        return factory.createOperator(
                isAdded ? "+" : "-", rangeKey, factory.coerce(offset, type, CastContext.IMPLICIT));
    }

    private int addOperand(Expression operand) {
        operands.add(operand);
        return operands.size() - 1;
    }
}
