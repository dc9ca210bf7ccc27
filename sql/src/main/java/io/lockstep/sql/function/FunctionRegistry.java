package io.lockstep.sql.function;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.List;

/** The built-in scalar functions and operators. An operator's name is its symbol. */
public final class FunctionRegistry {
    private static final ImmutableList<ScalarFunction> FUNCTIONS = createFunctions();
    private static final ImmutableListMultimap<String, ScalarFunction> BY_NAME =
            Multimaps.index(FUNCTIONS, ScalarFunction::name);
    private static final ImmutableMap<String, ScalarFunction> BY_SIGNATURE =
            Maps.uniqueIndex(FUNCTIONS, ScalarFunction::getSignature);

    private FunctionRegistry() {}

    public static List<ScalarFunction> getOverloads(String name) {
        return BY_NAME.get(name);
    }

    public static List<ScalarFunction> listFunctions() {
        return List.copyOf(BY_NAME.values());
    }

    public static ScalarFunction getBySignature(String signature) {
        ScalarFunction function = BY_SIGNATURE.get(signature);
        if (function == null) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + signature + " does not exist");
        }
        return function;
    }

    private static ImmutableList<ScalarFunction> createFunctions() {
        FunctionDefinitions definitions = new FunctionDefinitions();
        ArithmeticOperators.define(definitions);
        MathFunctions.define(definitions);
        NumericFunctions.define(definitions);
        TextFunctions.define(definitions);
        ByteaFunctions.define(definitions);
        PatternFunctions.define(definitions);
        RegexFunctions.define(definitions);
        DateTimeFunctions.define(definitions);
        DateTimeFields.define(definitions);
        DateTimeTemplates.define(definitions);
        JsonFunctions.define(definitions);
        ArrayFunctions.define(definitions);
        SessionFunctions.define(definitions);
        return definitions.build();
    }
}
