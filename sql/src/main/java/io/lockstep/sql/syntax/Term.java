package io.lockstep.sql.syntax;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar expression. LIKE, subscripts and keyword-style calls such as EXTRACT are already operators and calls. */
public sealed interface Term {
    record ColumnName(@Nullable String qualifier, String name, int position, boolean hasCollation) implements Term {
        public ColumnName(@Nullable String qualifier, String name, int position) {
            this(qualifier, name, position, false);
        }
    }

    /** {@code *} or {@code qualifier.*}. */
    record Star(@Nullable String qualifier) implements Term {}

    /** A literal. Strings and NULL have the type unknown. */
    record Constant(Expression value, boolean hasIntegerSyntax) implements Term {
        public static Constant of(@Nullable Object value, SqlType type) {
            return new Constant(new Expression.Literal(value, type), value instanceof Long);
        }
    }

    /** {@code $1} has index 0. */
    record Parameter(int index) implements Term {}

    /** The keyword DEFAULT in INSERT and UPDATE. */
    record Default() implements Term {}

    record Infix(String symbol, Term left, Term right) implements Term {}

    record Prefix(String symbol, Term operand) implements Term {}

    /** AND if {@code isConjunction}, else OR. */
    record Logical(boolean isConjunction, List<Term> operands) implements Term {}

    record Not(Term operand) implements Term {}

    record IsNull(Term operand) implements Term {}

    record IsDistinct(Term left, Term right) implements Term {}

    record InList(Term operand, List<Term> candidates) implements Term {}

    /** {@code left symbol ANY|ALL (candidates)}, where {@code candidates} is an array or an ARRAY subquery. */
    record Quantified(String symbol, Term left, Term candidates, boolean isAll) implements Term {}

    /** CASE. If it has an {@code operand}, {@code conditions} are the values to compare that with. */
    record Case(
            @Nullable Term operand,
            List<Term> conditions,
            List<Term> results,
            @Nullable Term otherwise) implements Term {}

    record Cast(Term operand, SqlType type) implements Term {}

    /** A call of a function or aggregate. {@code name} is qualified unless its schema is {@code pg_catalog}. */
    record Call(
            String name,
            List<Term> arguments,
            boolean isDistinct,
            List<SortItem> order,
            @Nullable Term filter) implements Term {
        public static Call of(String name, List<Term> arguments) {
            return new Call(name, arguments, false, List.of(), null);
        }

        public String getUnqualifiedName() {
            return name.substring(name.indexOf('.') + 1);
        }
    }

    /** {@code isReference} is true for {@code OVER name}, which unlike {@code OVER (name)} may name a window with a frame. */
    record WindowCall(Call call, WindowSyntax window, boolean isReference) implements Term {}

    record ArrayValue(List<Term> elements) implements Term {}

    record RowValue(List<Term> fields) implements Term {}

    /** {@code (operand).name}. */
    record FieldAccess(Term operand, String name) implements Term {}

    record Subquery(Expression.SubqueryKind kind, QuerySyntax query) implements Term {}
}
