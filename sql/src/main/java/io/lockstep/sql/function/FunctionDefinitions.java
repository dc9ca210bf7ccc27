package io.lockstep.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.List;

/** Collects overloads from declarations such as {@code "round(numeric, int4): numeric"}. Spaces separate aliases. */
final class FunctionDefinitions {
    private static final Splitter LIST_SPLITTER =
            Splitter.on(CharMatcher.anyOf(", ")).omitEmptyStrings();
    private static final ImmutableMap<String, TypeKind> KINDS =
            Maps.uniqueIndex(List.of(TypeKind.values()), TypeKind::catalogName);

    private final ImmutableList.Builder<ScalarFunction> functions = ImmutableList.builder();
    private final int revision;

    FunctionDefinitions(int revision) {
        this.revision = revision;
    }

    int getRevision() {
        return revision;
    }

    <A> void addUnary(String declaration, ScalarFunction.Unary<A> body) {
        add(declaration, Volatility.IMMUTABLE, true, body);
    }

    <A, B> void addBinary(String declaration, ScalarFunction.Binary<A, B> body) {
        add(declaration, Volatility.IMMUTABLE, true, body);
    }

    void addIntegerBinary(String declaration, ScalarFunction.IntegerBinary body) {
        addBinary(declaration, body);
    }

    void addImmutable(String declaration, ScalarFunction.Unary<Object[]> body) {
        addStrict(declaration, Volatility.IMMUTABLE, (arguments, _) -> body.apply(arguments));
    }

    void addStable(String declaration, ScalarFunction.General body) {
        addStrict(declaration, Volatility.STABLE, body);
    }

    void addStrict(String declaration, Volatility volatility, ScalarFunction.General body) {
        add(declaration, volatility, true, body);
    }

    /** Adds a function whose {@code body} also receives null arguments. */
    void addNonStrict(String declaration, Volatility volatility, ScalarFunction.General body) {
        add(declaration, volatility, false, body);
    }

    ImmutableList<ScalarFunction> build() {
        return functions.build();
    }

    private void add(String declaration, Volatility volatility, boolean isStrict, ScalarFunction.Body body) {
        int open = declaration.indexOf('(');
        int close = declaration.indexOf("): ");
        List<SqlType> parameterTypes = LIST_SPLITTER
                .splitToStream(declaration.substring(open + 1, close))
                .map(FunctionDefinitions::parseType)
                .toList();
        SqlType resultType = parseType(declaration.substring(close + 3));
        for (String name : LIST_SPLITTER.split(declaration.substring(0, open))) {
            functions.add(new ScalarFunction(name, parameterTypes, resultType, volatility, isStrict, revision, body));
        }
    }

    private static SqlType parseType(String name) {
        return new SqlType(requireNonNull(KINDS.get(name.replace("[]", "")), name), -1, name.endsWith("[]"));
    }
}
