package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Keeps values whose bytes do not decide their equality or order out of keys, which are compared as bytes. */
final class KeyTypes {
    private KeyTypes() {}

    /** Throws 0A000 unless equal values of each of {@code types} have equal keys. */
    static void requireCanonical(List<SqlType> types, String construct) {
        for (SqlType type : types) {
            if (type.isPadded()) {
                throw SqlException.unsupported("type character without a length in " + construct)
                        .withHint("Cast the value to char(n) or text.");
            }
            if (!type.hasCanonicalValues()) {
                throw SqlException.unsupported("type " + type + " in " + construct)
                        .withHint("Use a scalar instead, such as extract(epoch FROM value) or value ->> 'field'.");
            }
        }
    }

    /** Returns whether {@code node} parses an enum, which a stored definition must not: it would miss later labels. */
    static boolean parsesEnum(Expression node) {
        return node instanceof Expression.Cast cast
                && cast.type().kind() == TypeKind.ENUM
                && cast.operand().type().kind() != TypeKind.ENUM;
    }

    /** Returns an expression whose keys are in the order of {@code value}, and equal where it is. */
    static Expression toSortValue(ExpressionFactory factory, Expression value, String construct) {
        Expression sortValue = Expressions.isVolatile(value) ? value : factory.createSortValue(value);
        requireCanonical(List.of(sortValue.type()), construct);
        return sortValue;
    }

    /** Throws 0A000 unless {@link #groupRows} accepts keys of {@code types}. */
    static void requireGroupable(List<SqlType> types, String construct) {
        requireCanonical(Lists.transform(types, SqlType::withoutTypmod), construct);
    }

    /** Plans an aggregation. Keys that differ only in their padding form one group, which shows the shortest. */
    static Plan groupRows(Plan input, List<Expression> keys, List<AggregateCall> calls) {
        List<AggregateCall> allCalls = new ArrayList<>(calls);
        List<Expression> outputs = new ArrayList<>(Plans.getColumnReferences(new Plan.Aggregate(input, keys, calls)));
        for (int i = 0; i < keys.size(); i++) {
            SqlType type = keys.get(i).type();
            if (type.isPadded()) {
                outputs.set(i, new Expression.Column(keys.size() + allCalls.size(), type));
                allCalls.add(new AggregateCall(
                        AggregateFunction.MIN, List.of(keys.get(i)), false, Expressions.TRUE, List.of(), type));
            }
        }
        Plan groups = new Plan.Aggregate(
                input, keys.stream().map(Expressions::trimPadding).toList(), allCalls);
        return allCalls.size() == calls.size() ? groups : new Plan.Project(groups, outputs);
    }

    static Plan removeDuplicates(Plan input) {
        return input.types().stream().anyMatch(SqlType::isPadded)
                ? groupRows(input, Plans.getColumnReferences(input), List.of())
                : new Plan.Distinct(input);
    }
}
