package io.lockstep.sql.function;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.Jsonb;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions that build {@code json}, with PostgreSQL's spacing. Unlike {@code jsonb}, it keeps the order of keys. */
final class JsonTextFunctions {
    private JsonTextFunctions() {}

    static void define(FunctionDefinitions functions) {
        for (TypeKind kind : TypeKind.values()) {
            if (kind.arrayOid() != 0) {
                Volatility volatility = kind == TypeKind.TIMESTAMPTZ ? Volatility.STABLE : Volatility.IMMUTABLE;
                SqlType type = SqlType.of(kind);
                functions.addStrict(
                        "to_json(" + kind.catalogName() + "): json",
                        volatility,
                        (values, context) -> convertValue(values[0], type, context.getTimeZone()));
                functions.addStrict(
                        "to_json array_to_json(" + kind.catalogName() + "[]): json",
                        volatility,
                        (values, context) -> convertValue(values[0], type.arrayType(), context.getTimeZone()));
            }
        }
        functions.addUnary("json_build_array(json[]): json", (List<?> elements) -> formatArray(elements, ", "));
        functions.addUnary(
                "json_build_object(json[]): json", (List<?> arguments) -> formatObject(arguments, " : ", ", "));
        functions.addUnary(
                "lockstep.json_build_row(json[]): json", (List<?> arguments) -> formatObject(arguments, ":", ","));
        functions.addImmutable("json_build_array(): json", _ -> "[]");
        functions.addImmutable("json_build_object(): json", _ -> "{}");
    }

    private static String convertValue(@Nullable Object value, SqlType type, ZoneId zone) {
        if (value == null || value instanceof Boolean) {
            return String.valueOf(value);
        }
        if (type.category() == 'A') {
            return formatArray(
                    Lists.transform((List<?>) value, element -> convertValue(element, type.elementType(), zone)), ",");
        }
        String text = TextFormat.format(value, type, zone);
        return JsonFunctions.isUnquoted(value, type) ? text : Jsonb.format(JsonFunctions.createString(text, type));
    }

    private static String formatArray(List<?> elements, String separator) {
        return "["
                + TextFunctions.joinNonNull(
                        Lists.transform(elements, String::valueOf).iterator(), separator) + "]";
    }

    private static String formatObject(List<?> arguments, String keySeparator, String memberSeparator) {
        if (arguments.size() % 2 != 0) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "json_build_object needs an even number of arguments");
        }
        return "{"
                + TextFunctions.joinNonNull(
                        Lists.partition(arguments, 2).stream()
                                .map(pair -> formatKey((String) pair.getFirst()) + keySeparator + pair.getLast())
                                .iterator(),
                        memberSeparator)
                + "}";
    }

    private static String formatKey(@Nullable String json) {
        if (json == null || json.startsWith("{") || json.startsWith("[")) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "a key of json_build_object must be a scalar, and not null");
        }
        return json.startsWith("\"") ? json : '"' + json + '"';
    }
}
