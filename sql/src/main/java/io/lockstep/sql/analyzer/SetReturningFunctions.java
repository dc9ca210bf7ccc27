package io.lockstep.sql.analyzer;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The functions that return a set. Each is evaluated as an array, which {@link Plan.Unnest} turns into rows. */
final class SetReturningFunctions {
    /** Drivers list index columns with this function. Its record {@code (x, n)} is an array of two elements here. */
    private static final String EXPAND_ARRAY = "information_schema._pg_expandarray";

    private static final ImmutableSet<String> NAMES = Identifiers.splitWords("""
            unnest generate_series generate_subscripts jsonb_array_elements jsonb_array_elements_text jsonb_object_keys
            regexp_split_to_table string_to_table pg_partition_ancestors
            """ + EXPAND_ARRAY);

    /** The functions that return records. Each column, by name, is an array that another function computes. */
    private static final ImmutableMap<String, ImmutableMap<String, String>> COLUMN_FUNCTIONS = ImmutableMap.of(
            "jsonb_each", ImmutableMap.of("key", "jsonb_object_keys", "value", "lockstep.jsonb_values"),
            "jsonb_each_text", ImmutableMap.of("key", "jsonb_object_keys", "value", "lockstep.jsonb_values_text"),
            "pg_options_to_table",
                    ImmutableMap.of("option_name", "lockstep.option_names", "option_value", "lockstep.option_values"));

    private SetReturningFunctions() {}

    /** Returns an empty map unless {@code name} returns records. */
    static ImmutableMap<String, String> getColumnFunctions(String name) {
        return COLUMN_FUNCTIONS.getOrDefault(name, ImmutableMap.of());
    }

    static boolean contains(String name) {
        return NAMES.contains(name);
    }

    static boolean isExpandArray(String name) {
        return name.equals(EXPAND_ARRAY);
    }

    static boolean returnsArgumentElements(String name) {
        return name.equals("unnest") || isExpandArray(name);
    }

    /**
     * Plans {@code unnest} of several arrays, which pads the shorter ones with nulls. The plan's rows have the columns of
     * {@code input}, one element of each array and their position; the result's columns are the elements.
     */
    static BoundQuery unnestSideBySide(ExpressionFactory factory, Plan input, List<Expression> arrays) {
        for (Expression array : arrays) {
            if (array.type().category() != 'A') {
                throw new SqlException(
                        SqlState.UNDEFINED_FUNCTION, "function unnest(" + array.type() + ") does not exist");
            }
        }
        List<Expression> outputs = new ArrayList<>(Plans.getColumnReferences(input));
        Plan evaluated = new Plan.Project(
                input,
                Stream.concat(
                                outputs.stream(),
                                arrays.stream()
                                        .map(array -> factory.coerce(
                                                array,
                                                array.type().elementType().arrayType(),
                                                CastContext.EXPLICIT)))
                        .toList());
        List<Expression> arrayColumns = Plans.getColumnReferences(evaluated)
                .subList(outputs.size(), evaluated.types().size());
        Expression maxLength = factory.createCall(
                "greatest",
                arrayColumns.stream()
                        .map(array -> factory.createCall("cardinality", List.of(array)))
                        .toList());
        Plan positions = new Plan.Unnest(
                evaluated,
                factory.createCall("generate_series", List.of(new Expression.Literal(1L, SqlType.INTEGER), maxLength)));

        List<ResultColumn> columns = new ArrayList<>();
        for (Expression array : arrayColumns) {
            outputs.add(factory.createOperator(
                    "[]",
                    array,
                    Plans.getColumnReferences(positions).get(evaluated.types().size())));
            columns.add(ResultColumn.of("unnest", outputs.getLast().type()));
        }
        outputs.add(Plans.getColumnReferences(positions).getLast());
        return new BoundQuery(new Plan.Project(positions, outputs), columns);
    }

    /** Returns the element {@code x} or the position {@code n} of a row of {@code _pg_expandarray}. */
    static Expression selectField(ExpressionFactory factory, Expression row, String field) {
        long position = List.of("x", "n").indexOf(field) + 1L;
        if (position == 0 || !row.type().isArray()) {
            throw SqlException.unsupported("selecting field \"" + field + "\" of a composite value");
        }
        return factory.createOperator("[]", row, new Expression.Literal(position, SqlType.INTEGER));
    }

    /** Returns {@code unnest} with one row of nulls for each array that is empty or null. */
    static Plan keepEmptyArrays(ExpressionFactory factory, Plan.Unnest unnest) {
        Expression array = unnest.array();
        Expression hasElements = factory.createOperator(
                ">", factory.createCall("cardinality", List.of(array)), new Expression.Literal(0L, SqlType.INTEGER));
        Expression oneNull = new Expression.ArrayConstructor(
                List.of(new Expression.Literal(null, array.type().elementType())), array.type());
        Plan rows = new Plan.Unnest(
                unnest.input(), new Expression.Case(List.of(hasElements), List.of(array), oneNull, array.type()));
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(rows));
        columns.add(new Expression.Case(
                List.of(hasElements),
                List.of(columns.removeLast()),
                new Expression.Literal(null, SqlType.BIGINT),
                SqlType.BIGINT));
        return new Plan.Project(rows, columns);
    }
}
