package io.lockstep.sql.syntax;

/** The name of a relation, an enum or a schema, as {@code kind} says. */
public record ObjectName(Kind kind, RelationName name) {
    public enum Kind {
        RELATION,
        TYPE,
        SCHEMA
    }
}
