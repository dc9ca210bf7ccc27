package io.lockstep.sql.expression;

import io.lockstep.runtime.codec.EncodedAs;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.Values;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A bound, typed scalar expression over one input row. Every conversion that changes a value is an explicit node. */
public sealed interface Expression extends EncodedAs<StoredExpression> {
    SqlType type();

    @Override
    default StoredExpression toEncodedForm() {
        return StoredExpression.fromExpression(this);
    }

    static Expression fromEncodedForm(StoredExpression stored) {
        return stored.toExpression();
    }

    /** The input row's value at {@code index}. */
    record Column(int index, SqlType type) implements Expression {}

    /** A constant. */
    record Literal(@Nullable Object value, SqlType type) implements Expression {
        /** Compares bytea values by content, so that GROUP BY recognises a repeated expression. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Literal literal
                    && type.equals(literal.type)
                    && Objects.equals(Values.wrapForEquality(value), Values.wrapForEquality(literal.value));
        }

        @Override
        public int hashCode() {
            return Objects.hash(Values.wrapForEquality(value), type);
        }
    }

    /** A statement parameter: {@code $1} has index 0. */
    record Parameter(int index, SqlType type) implements Expression {}

    /** The value of {@code arguments[index]} of the innermost enclosing {@link Subquery}. */
    record OuterReference(int index, SqlType type) implements Expression {}

    /** A function or operator call. {@code function} is its stable signature, such as {@code +(int8,int8)}. */
    record Call(String function, List<Expression> arguments, SqlType type) implements Expression {}

    /** A conversion. An explicit cast truncates a string that is too long, where an assignment fails. */
    record Cast(Expression operand, SqlType type, boolean isExplicit) implements Expression {}

    /** Both operands have one Java class. Integers of different widths, and string types, need no cast. */
    record Comparison(ComparisonOperator operator, Expression left, Expression right) implements Expression {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    /** The lexicographic {@code (a, b) < (c, d)}. Row equality is an {@link And} of comparisons instead. */
    record RowComparison(ComparisonOperator operator, List<Expression> left, List<Expression> right)
            implements Expression {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    /**
     * {@code left operator ANY|ALL (array)}. {@code IN} has an {@link ArrayConstructor} or an ARRAY {@link Subquery}.
     */
    record ArrayComparison(ComparisonOperator operator, Expression left, Expression array, boolean isAll)
            implements Expression {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    /** Three-valued conjunction. */
    record And(List<Expression> operands) implements Expression {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    /** Three-valued disjunction. */
    record Or(List<Expression> operands) implements Expression {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    /** Three-valued negation. */
    record Not(Expression operand) implements Expression {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    /** {@code operand IS NULL}. */
    record IsNull(Expression operand) implements Expression {
        @Override
        public SqlType type() {
            return SqlType.BOOLEAN;
        }
    }

    /** The result at the index of the first true condition, else {@code otherwise}. */
    record Case(List<Expression> conditions, List<Expression> results, Expression otherwise, SqlType type)
            implements Expression {}

    /** The result at the index of the first candidate that equals {@code operand}, which is evaluated once. */
    record SimpleCase(Expression operand, List<Expression> candidates, List<Expression> results, Expression otherwise)
            implements Expression {
        @Override
        public SqlType type() {
            return otherwise.type();
        }
    }

    /** The first operand that is not null. */
    record Coalesce(List<Expression> operands, SqlType type) implements Expression {}

    /** {@code ARRAY[elements]}; {@code type} is the array type. */
    record ArrayConstructor(List<Expression> elements, SqlType type) implements Expression {}

    /**
     * The wrapping sum of the {@link io.lockstep.storage.FieldHashes} of {@code values} at {@code positions}, and of
     * {@code partialSums}, where null counts as 0. It has no SQL syntax: the audit adds it to a query.
     */
    record HashSum(List<Expression> values, List<Integer> positions, List<Expression> partialSums)
            implements Expression {
        @Override
        public SqlType type() {
            return SqlType.BIGINT;
        }

        public boolean hashesOnlyColumns() {
            return partialSums.isEmpty() && values.stream().allMatch(Column.class::isInstance);
        }
    }

    /**
     * A subquery as a closure: {@code arguments} are evaluated on the input row, and {@code plan} reads them as
     * {@link OuterReference}s. So rewriting the columns of an expression never has to enter a plan.
     *
     * @param id equal in all copies that planning makes within a statement. Copies without arguments share one result
     */
    record Subquery(int id, SubqueryKind kind, Plan plan, List<Expression> arguments, SqlType type)
            implements Expression {
        public Subquery withPlan(Plan equivalentPlan) {
            return new Subquery(id, kind, equivalentPlan, arguments, type);
        }
    }

    /** How the rows of a subquery become one value. */
    enum SubqueryKind {
        SCALAR,
        EXISTS,
        ARRAY
    }
}
