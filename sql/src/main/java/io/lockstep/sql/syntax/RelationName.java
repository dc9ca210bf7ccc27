package io.lockstep.sql.syntax;

import org.jspecify.annotations.Nullable;

/** A relation's name, at the 1-based character {@code position} of its statement. */
public record RelationName(@Nullable String schema, String name, int position) {
    /** Returns whether this can name a user's relation; those are all in the schema {@code public}. */
    public boolean isInUserSchema() {
        return schema == null || schema.equals("public");
    }

    /** Returns the qualified name of the system relation that this can name. */
    public String toSystemName() {
        return (schema == null ? "pg_catalog" : schema) + "." + name;
    }

    @Override
    public String toString() {
        return schema == null ? name : schema + "." + name;
    }
}
