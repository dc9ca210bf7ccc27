package io.lockstep.sql.function;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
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
    private static final ImmutableListMultimap<String, ScalarFunction> REVISIONS_BY_NAME =
            Multimaps.index(createRevisions(), ScalarFunction::name);
    private static final ImmutableMap<String, ScalarFunction> BY_SIGNATURE =
            Maps.uniqueIndex(listFunctions(), ScalarFunction::getSignature);

    private FunctionRegistry() {}

    public static List<ScalarFunction> getOverloads(String name) {
        return BY_NAME.get(name);
    }

    public static List<ScalarFunction> listFunctions() {
        return ImmutableList.copyOf(Iterables.concat(BY_NAME.values(), REVISIONS_BY_NAME.values()));
    }

    /** Returns the implementation of {@code overload} that statements use. */
    public static ScalarFunction selectRevision(ScalarFunction overload, boolean foldsUnicodeCase) {
        return REVISIONS_BY_NAME.get(overload.name()).reverse().stream()
                .filter(revision -> foldsUnicodeCase || revision.revision() != ScalarFunction.UNICODE_CASE_REVISION)
                .filter(revision -> revision.parameterTypes().equals(overload.parameterTypes()))
                .findFirst()
                .orElse(overload);
    }

    public static ScalarFunction getBySignature(String signature) {
        ScalarFunction function = BY_SIGNATURE.get(signature);
        if (function == null) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + signature + " does not exist");
        }
        return function;
    }

    private static ImmutableList<ScalarFunction> createFunctions() {
        FunctionDefinitions definitions = new FunctionDefinitions(ScalarFunction.FIRST_REVISION);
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
        JsonTextFunctions.define(definitions);
        ArrayFunctions.define(definitions);
        SessionFunctions.define(definitions);
        return definitions.build();
    }

    /** Returns the later implementations of overloads, in the order of their revisions. */
    private static ImmutableList<ScalarFunction> createRevisions() {
        FunctionDefinitions definitions = new FunctionDefinitions(ScalarFunction.CORRECTED_REVISION);
        NumericFunctions.define(definitions);
        RegexFunctions.define(definitions);
        JsonFunctions.define(definitions);
        DateTimeTemplates.define(definitions);
        ArrayFunctions.defineRevisions(definitions);
        FunctionDefinitions unicodeDefinitions = new FunctionDefinitions(ScalarFunction.UNICODE_CASE_REVISION);
        UnicodeCase.define(unicodeDefinitions);
        RegexFunctions.define(unicodeDefinitions);
        return ImmutableList.copyOf(Iterables.concat(definitions.build(), unicodeDefinitions.build()));
    }
}
