package io.lockstep.sql.type;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type: a base type or a one-dimensional array of it.
 *
 * @param typmod PostgreSQL's encoding of the length, precision and scale, or -1 for none
 * @param enumType null unless this is one particular enum, or an array of it
 */
public record SqlType(
        TypeKind kind,
        int typmod,
        boolean isArray,
        @Nullable EnumReference enumType) {
    public static final SqlType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final SqlType SMALLINT = of(TypeKind.SMALLINT);
    public static final SqlType INTEGER = of(TypeKind.INTEGER);
    public static final SqlType BIGINT = of(TypeKind.BIGINT);
    public static final SqlType NUMERIC = of(TypeKind.NUMERIC);
    public static final SqlType REAL = of(TypeKind.REAL);
    public static final SqlType DOUBLE = of(TypeKind.DOUBLE);
    public static final SqlType TEXT = of(TypeKind.TEXT);
    public static final SqlType VARCHAR = of(TypeKind.VARCHAR);
    public static final SqlType BPCHAR = of(TypeKind.BPCHAR);
    /**
     * {@code bpchar} whose values keep their trailing spaces, for results that have no common length. Other {@code bpchar}
     * values are trimmed, so this type must be cast to {@link #BPCHAR} before it is compared or used as a key.
     */
    public static final SqlType PADDED_BPCHAR = new SqlType(TypeKind.BPCHAR, -2, false);

    public static final SqlType NAME = of(TypeKind.NAME);
    public static final SqlType CHAR = of(TypeKind.CHAR);
    public static final SqlType BYTEA = of(TypeKind.BYTEA);
    /** Its values are {@link UUID}s. */
    public static final SqlType UUID = of(TypeKind.UUID);

    public static final SqlType JSON = of(TypeKind.JSON);
    public static final SqlType JSONB = of(TypeKind.JSONB);
    public static final SqlType DATE = of(TypeKind.DATE);
    public static final SqlType TIME = of(TypeKind.TIME);
    public static final SqlType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final SqlType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final SqlType INTERVAL = of(TypeKind.INTERVAL);
    public static final SqlType OID = of(TypeKind.OID);
    public static final SqlType REGCLASS = of(TypeKind.REGCLASS);
    public static final SqlType REGTYPE = of(TypeKind.REGTYPE);
    public static final SqlType REGPROC = of(TypeKind.REGPROC);
    public static final SqlType REGNAMESPACE = of(TypeKind.REGNAMESPACE);
    public static final SqlType REGROLE = of(TypeKind.REGROLE);
    public static final SqlType INT2VECTOR = of(TypeKind.INT2VECTOR);
    public static final SqlType OIDVECTOR = of(TypeKind.OIDVECTOR);
    public static final SqlType UNKNOWN = of(TypeKind.UNKNOWN);
    public static final SqlType VOID = of(TypeKind.VOID);

    /** PostgreSQL adds the size of a varlena header to the typmod of character and numeric types. */
    private static final int TYPMOD_OFFSET = 4;

    public SqlType(TypeKind kind, int typmod, boolean isArray) {
        this(kind, typmod, isArray, null);
    }

    public static SqlType ofEnum(EnumReference enumType) {
        return new SqlType(TypeKind.ENUM, -1, false, enumType);
    }

    public static SqlType of(TypeKind kind) {
        return new SqlType(kind, -1, false);
    }

    public static SqlType varchar(int maxLength) {
        return new SqlType(TypeKind.VARCHAR, maxLength + TYPMOD_OFFSET, false);
    }

    public static SqlType bpchar(int maxLength) {
        return new SqlType(TypeKind.BPCHAR, maxLength + TYPMOD_OFFSET, false);
    }

    public static SqlType numeric(int precision, int scale) {
        return new SqlType(TypeKind.NUMERIC, ((precision << 16) | scale) + TYPMOD_OFFSET, false);
    }

    /** Returns the type with {@code oid}, {@link #UNKNOWN} for 0, or null if there is none. */
    public static @Nullable SqlType findByOid(int oid) {
        if (oid == 0) {
            return UNKNOWN;
        }
        for (TypeKind kind : TypeKind.values()) {
            if (kind != TypeKind.ENUM && (kind.oid() == oid || kind.arrayOid() == oid)) {
                return new SqlType(kind, -1, kind.arrayOid() == oid);
            }
        }
        return null;
    }

    public int oid() {
        if (enumType != null) {
            return enumType.id() + (isArray ? 1 : 0);
        }
        return isArray ? kind.arrayOid() : kind.oid();
    }

    /** Returns {@code typlen}. */
    public int length() {
        return isArray ? -1 : kind.length();
    }

    /** Returns {@code typcategory}. */
    public char category() {
        return isArray ? 'A' : kind.category();
    }

    public SqlType arrayType() {
        return new SqlType(kind, typmod, true, enumType);
    }

    /** Returns the type for {@code newEnumType}, or for any enum if that is null, instead of this enum. Other types stay unchanged. */
    public SqlType withEnumType(@Nullable EnumReference newEnumType) {
        return kind == TypeKind.ENUM ? new SqlType(kind, typmod, isArray, newEnumType) : this;
    }

    public SqlType withoutEnumValues() {
        return enumType == null ? this : withEnumType(new EnumReference(enumType.id(), enumType.name(), List.of()));
    }

    /** Returns {@code text} or {@code text[]} instead of an enum or its array, and any other type unchanged. */
    public SqlType withEnumAsText() {
        return kind == TypeKind.ENUM ? new SqlType(TypeKind.TEXT, -1, isArray) : this;
    }

    /** Returns the element type of an array or vector, and any other type unchanged. */
    public SqlType elementType() {
        if (isArray) {
            return new SqlType(kind, typmod, false, enumType);
        }
        return kind == TypeKind.INT2VECTOR ? SMALLINT : kind == TypeKind.OIDVECTOR ? OID : this;
    }

    public SqlType withoutTypmod() {
        return typmod == -1 ? this : new SqlType(kind, -1, isArray);
    }

    /** Returns the typmod as clients see it. */
    public int getPublicTypmod() {
        return Math.max(typmod, -1);
    }

    /** Returns whether this is {@link #PADDED_BPCHAR} or an array of it. */
    public boolean isPadded() {
        return typmod == PADDED_BPCHAR.typmod;
    }

    /** Returns the variant of a {@code bpchar} type that keeps trailing spaces, and any other type unchanged. */
    public SqlType withPadding() {
        return kind == TypeKind.BPCHAR ? new SqlType(kind, PADDED_BPCHAR.typmod, isArray) : this;
    }

    /** Returns whether this is the base type {@code other}, with any typmod. */
    public boolean is(TypeKind other) {
        return kind == other && !isArray;
    }

    public boolean isUnknown() {
        return is(TypeKind.UNKNOWN);
    }

    public boolean hasVariableSize() {
        return isArray() || kind.length() < 0;
    }

    public boolean isInteger() {
        return is(TypeKind.BIGINT) || is(TypeKind.INTEGER) || is(TypeKind.SMALLINT);
    }

    /** Returns whether equal values have equal keys, unlike the intervals 1 day and 24 hours, or jsonb 1 and 1.0. */
    public boolean hasCanonicalValues() {
        return kind != TypeKind.INTERVAL && kind != TypeKind.JSONB && kind != TypeKind.JSON;
    }

    public boolean isFloatingPoint() {
        return is(TypeKind.DOUBLE) || is(TypeKind.REAL);
    }

    /** Returns whether equal values are always identical, unlike 1.0 and 1.00, or 0.0 and -0.0. */
    public boolean hasUniqueRepresentation() {
        return switch (kind) {
            case NUMERIC, REAL, DOUBLE, INTERVAL -> false;
            default -> true;
        };
    }

    public boolean isString() {
        return category() == 'S' || is(TypeKind.CHAR);
    }

    /** Returns whether this is {@code oid} or one of its {@code reg*} aliases. */
    public boolean isObjectIdentifier() {
        return is(TypeKind.OID) || (!isArray && kind.catalogName().startsWith("reg"));
    }

    /** Returns n of {@code varchar(n)} or {@code char(n)}. Requires a typmod. */
    public int maxLength() {
        return typmod - TYPMOD_OFFSET;
    }

    /** Returns p of {@code numeric(p, s)}. Requires a typmod. */
    public int precision() {
        return (typmod - TYPMOD_OFFSET) >> 16;
    }

    /** Returns s of {@code numeric(p, s)}. Requires a typmod. */
    public int scale() {
        return (typmod - TYPMOD_OFFSET) & 0xffff;
    }

    /** Returns the name as {@code format_type} prints it, such as {@code character varying(20)[]}. */
    @Override
    public String toString() {
        String name = enumType == null ? kind.displayName() : enumType.name();
        if (typmod >= 0) {
            name = switch (kind) {
                case VARCHAR, BPCHAR -> name + "(" + maxLength() + ")";
                case NUMERIC -> name + "(" + precision() + "," + scale() + ")";
                default -> name.replaceFirst("^\\w+", "$0(" + typmod + ")");
            };
        }
        return isArray ? name + "[]" : name;
    }
}
