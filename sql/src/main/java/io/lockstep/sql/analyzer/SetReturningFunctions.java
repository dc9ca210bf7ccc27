package io.lockstep.sql.analyzer;

import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.type.SqlType;
import java.util.List;

/** The functions that return a set. Each is evaluated as an array, which {@link Plan.Unnest} turns into rows. */
final class SetReturningFunctions {
    /** Drivers list index columns with this function. Its record {@code (x, n)} is an array of two elements here. */
    private static final String EXPAND_ARRAY = "information_schema._pg_expandarray";

    private static final ImmutableSet<String> NAMES = Identifiers.splitWords("""
            unnest generate_series generate_subscripts jsonb_array_elements jsonb_array_elements_text jsonb_object_keys
            regexp_split_to_table string_to_table pg_partition_ancestors
            """ + EXPAND_ARRAY);

    private SetReturningFunctions() {}

    static boolean contains(String name) {
        return NAMES.contains(name);
    }

    static boolean isExpandArray(String name) {
        return name.equals(EXPAND_ARRAY);
    }

    static boolean returnsArgumentElements(String name) {
        return name.equals("unnest") || isExpandArray(name);
    }

    /** Returns the element {@code x} or the position {@code n} of a row of {@code _pg_expandarray}. */
    static Expression selectField(ExpressionFactory factory, Expression row, String field) {
        long position = List.of("x", "n").indexOf(field) + 1L;
        if (position == 0 || !row.type().isArray()) {
            throw SqlException.unsupported("selecting field \"" + field + "\" of a composite value");
        }
        return factory.createOperator("[]", row, new Expression.Literal(position, SqlType.INTEGER));
    }
}
