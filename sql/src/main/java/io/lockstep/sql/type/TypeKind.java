package io.lockstep.sql.type;

import java.util.UUID;

/** The base types, with their {@code pg_type} attributes. Each comment names the Java class of a value. */
public enum TypeKind {
    /** Boolean. */
    BOOLEAN(16, 1000, 1, 'B', "bool", "boolean"),
    /** Long. */
    SMALLINT(21, 1005, 2, 'N', "int2", "smallint"),
    /** Long. */
    INTEGER(23, 1007, 4, 'N', "int4", "integer"),
    /** Long. */
    BIGINT(20, 1016, 8, 'N', "int8", "bigint"),
    /** BigDecimal with a scale of at least 0. */
    NUMERIC(1700, 1231, -1, 'N', "numeric", "numeric"),
    /** Double that a float represents exactly. */
    REAL(700, 1021, 4, 'N', "float4", "real"),
    /** Double. */
    DOUBLE(701, 1022, 8, 'N', "float8", "double precision"),
    /** String. */
    TEXT(25, 1009, -1, 'S', "text", "text"),
    /** String. */
    VARCHAR(1043, 1015, -1, 'S', "varchar", "character varying"),
    /** String without trailing spaces, which output adds; but see {@link SqlType#PADDED_BPCHAR}. */
    BPCHAR(1042, 1014, -1, 'S', "bpchar", "character"),
    /** String. */
    NAME(19, 1003, 64, 'S', "name", "name"),
    /** String of at most one character. */
    CHAR(18, 1002, 1, 'Z', "char", "\"char\""),
    /** byte[]. */
    BYTEA(17, 1001, -1, 'U', "bytea", "bytea"),
    /** {@link UUID}. */
    UUID(2950, 2951, 16, 'U', "uuid", "uuid"),
    /** String, as entered. */
    JSON(114, 199, -1, 'U', "json", "json"),
    /** String in PostgreSQL's canonical output format. */
    JSONB(3802, 3807, -1, 'U', "jsonb", "jsonb"),
    /** Long: days since 2000-01-01. The extreme int values are the infinities. */
    DATE(1082, 1182, 4, 'D', "date", "date"),
    /** Long: microseconds since midnight. */
    TIME(1083, 1183, 8, 'D', "time", "time without time zone"),
    /** Long: microseconds since 2000-01-01. The extreme long values are the infinities. */
    TIMESTAMP(1114, 1115, 8, 'D', "timestamp", "timestamp without time zone"),
    /** Long: microseconds since 2000-01-01 UTC. The extreme long values are the infinities. */
    TIMESTAMPTZ(1184, 1185, 8, 'D', "timestamptz", "timestamp with time zone"),
    /** List of three Longs: total microseconds, months and days. */
    INTERVAL(1186, 1187, 16, 'T', "interval", "interval"),
    /** Long. */
    OID(26, 1028, 4, 'N', "oid", "oid"),
    /** Long. */
    REGCLASS(2205, 2210, 4, 'N', "regclass", "regclass"),
    /** Long. */
    REGTYPE(2206, 2211, 4, 'N', "regtype", "regtype"),
    /** Long. */
    REGPROC(24, 1008, 4, 'N', "regproc", "regproc"),
    /** Long. */
    REGNAMESPACE(4089, 4090, 4, 'N', "regnamespace", "regnamespace"),
    /** Long. */
    REGROLE(4096, 4097, 4, 'N', "regrole", "regrole"),
    /** List of Longs, subscripted from 0. */
    INT2VECTOR(22, 1006, -1, 'A', "int2vector", "int2vector"),
    /** List of Longs, subscripted from 0. */
    OIDVECTOR(30, 1013, -1, 'A', "oidvector", "oidvector"),
    /** String: the label's sort key, a space, and the label. Each enum has OIDs of its own; these stand for any. */
    ENUM(3500, 2277, -1, 'E', "anyenum", "anyenum"),
    /** String: a literal or parameter whose type is not inferred yet. */
    UNKNOWN(705, 0, -2, 'X', "unknown", "unknown"),
    /** The empty String. */
    VOID(2278, 0, 4, 'P', "void", "void");

    private final int oid;
    private final int arrayOid;
    private final int length;
    private final char category;
    private final String catalogName;
    private final String displayName;

    TypeKind(int oid, int arrayOid, int length, char category, String catalogName, String displayName) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.length = length;
        this.category = category;
        this.catalogName = catalogName;
        this.displayName = displayName;
    }

    public int oid() {
        return oid;
    }

    /** Returns the OID of the array type, or 0 if there is none. */
    public int arrayOid() {
        return arrayOid;
    }

    /** Returns {@code typlen}. */
    public int length() {
        return length;
    }

    /** Returns {@code typcategory}. */
    public char category() {
        return category;
    }

    /** Returns {@code typname}, such as {@code int8}. */
    public String catalogName() {
        return catalogName;
    }

    /** Returns the name that messages use, such as {@code bigint}. */
    public String displayName() {
        return displayName;
    }
}
