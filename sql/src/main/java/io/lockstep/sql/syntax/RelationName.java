package io.lockstep.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A relation's name, at the 1-based character {@code position} of its statement. */
public record RelationName(@Nullable String schema, String name, int position) {
    /** Returns the table of {@code [schema.]table.column}. */
    public static RelationName ofColumn(List<String> parts) {
        return new RelationName(parts.size() > 2 ? parts.getFirst() : null, parts.get(parts.size() - 2), 0);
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
