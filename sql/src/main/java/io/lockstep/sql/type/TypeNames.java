package io.lockstep.sql.type;

import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the type names of SQL text. */
public final class TypeNames {
    private static final int MAX_CHARACTER_LENGTH = 10_485_760;
    private static final int MAX_NUMERIC_PRECISION = 1000;

    private static final ImmutableSet<String> UNSUPPORTED_NAMES = Identifiers.splitWords("""
            bit bit_varying box cidr circle datemultirange daterange inet int4multirange int4range int8multirange int8range
            jsonpath line lseg macaddr macaddr8 money nummultirange numrange path pg_lsn point polygon regconfig regoper
            regprocedure tid time_with_time_zone timetz tsmultirange tsquery tsrange tstzmultirange tstzrange tsvector
            varbit xid xid8 xml
            """);

    private TypeNames() {}

    /**
     * Returns the type for a lower-case, unqualified {@code name} with single spaces, such as {@code int8} or {@code
     * timestamp with time zone}, and its parenthesized {@code modifiers}. {@code char} is {@code character(1)}; the
     * single-byte type is spelled with its double quotes. Any other name is an unresolved {@link EnumReference}.
     */
    public static SqlType resolve(String name, List<Integer> modifiers) {
        if (name.equals("float")) {
            return modifiers.isEmpty() || checkModifier(name, modifiers.getFirst(), 1, 53) > 24
                    ? SqlType.DOUBLE
                    : SqlType.REAL;
        }
        TypeKind kind = findKind(name);
        if (kind == null) {
            if (UNSUPPORTED_NAMES.contains(name.replace(' ', '_'))) {
                throw SqlException.unsupported("type " + name);
            }
            if (!modifiers.isEmpty()) {
                throw createMissingTypeError(name);
            }
            return SqlType.ofEnum(new EnumReference(EnumReference.UNRESOLVED_ID, name, List.of()));
        }
        if (modifiers.isEmpty()) {
            return kind == TypeKind.BPCHAR && !name.equals("bpchar")
                    ? SqlType.bpchar(1)
                    : SqlType.of(kind).withPadding();
        }
        if (modifiers.size() > (kind == TypeKind.NUMERIC ? 2 : 1)) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "too many modifiers for type " + name);
        }
        int first = modifiers.getFirst();
        return switch (kind) {
            case VARCHAR -> SqlType.varchar(checkModifier(name, first, 1, MAX_CHARACTER_LENGTH));
            case BPCHAR -> SqlType.bpchar(checkModifier(name, first, 1, MAX_CHARACTER_LENGTH));
            case NUMERIC ->
                SqlType.numeric(
                        checkModifier(name, first, 1, MAX_NUMERIC_PRECISION),
                        modifiers.size() == 1 ? 0 : checkModifier(name, modifiers.get(1), 0, MAX_NUMERIC_PRECISION));
            case TIME, TIMESTAMP, TIMESTAMPTZ -> new SqlType(kind, Math.clamp(first, 0, 6), false);
            case INTERVAL -> throw SqlException.unsupported("the precision of an interval");
            default ->
                throw new SqlException(SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name + "\"");
        };
    }

    public static SqlException createMissingTypeError(String name) {
        return new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
    }

    private static @Nullable TypeKind findKind(String name) {
        return switch (name) {
            case "int" -> TypeKind.INTEGER;
            case "decimal", "dec" -> TypeKind.NUMERIC;
            case "char" -> TypeKind.BPCHAR;
            case "char varying" -> TypeKind.VARCHAR;
            default ->
                Arrays.stream(TypeKind.values())
                        .filter(kind -> kind.catalogName().equals(name)
                                || kind.displayName().equals(name))
                        .filter(kind -> kind != TypeKind.ENUM)
                        .findFirst()
                        .orElse(null);
        };
    }

    private static int checkModifier(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "modifier %d of type %s must be between %d and %d".formatted(value, name, minimum, maximum));
        }
        return value;
    }
}
