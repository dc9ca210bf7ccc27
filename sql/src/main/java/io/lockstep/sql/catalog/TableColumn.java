package io.lockstep.sql.catalog;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table column. Its ordinal never changes: a dropped column keeps its slot, and new rows store null there.
 *
 * @param missingValue the value in rows that were stored before the column was added, and are therefore shorter
 * @param defaultSource null without {@code defaultValue}, and for the defaults of releases up to 0.3.0
 */
public record TableColumn(
        String name,
        SqlType type,
        boolean isNotNull,
        @Nullable Expression defaultValue,
        Identity identity,
        @Nullable Object missingValue,
        boolean isDropped,
        @Nullable ExpressionSource defaultSource) {
    /** Whether and how the column takes its default from a {@link Sequence} that it owns. */
    public enum Identity {
        NONE,
        SERIAL,
        BY_DEFAULT,
        ALWAYS
    }

    public static TableColumn of(String name, SqlType type, boolean isNotNull) {
        return new TableColumn(name, type, isNotNull, null, Identity.NONE, null, false, null);
    }

    /** Returns the ids of the relations that the default names, such as the sequence of a {@code nextval} call. */
    public List<Integer> getReferencedRelationIds() {
        List<Integer> ids = new ArrayList<>();
        if (defaultValue != null) {
            Expressions.forEachNode(defaultValue, node -> {
                if (node instanceof Expression.Literal(Long id, SqlType _)
                        && node.type().is(TypeKind.REGCLASS)) {
                    ids.add(id.intValue());
                }
            });
        }
        return ids;
    }

    public TableColumn withName(String newName) {
        return new TableColumn(
                newName, type, isNotNull, defaultValue, identity, missingValue, isDropped, defaultSource);
    }

    public TableColumn withType(SqlType newType) {
        return new TableColumn(
                name, newType, isNotNull, defaultValue, identity, missingValue, isDropped, defaultSource);
    }

    public TableColumn withNotNull(boolean newIsNotNull) {
        return new TableColumn(
                name, type, newIsNotNull, defaultValue, identity, missingValue, isDropped, defaultSource);
    }

    public TableColumn withDefault(@Nullable Expression newDefault, Identity newIdentity) {
        return new TableColumn(
                name,
                type,
                isNotNull,
                newDefault,
                newIdentity,
                missingValue,
                isDropped,
                newDefault == null ? null : defaultSource);
    }

    public TableColumn withDefaultSource(ExpressionSource newSource) {
        return new TableColumn(name, type, isNotNull, defaultValue, identity, missingValue, isDropped, newSource);
    }

    public TableColumn withMissingValue(@Nullable Object newValue) {
        return new TableColumn(name, type, isNotNull, defaultValue, identity, newValue, isDropped, defaultSource);
    }

    /** Keeps {@code missingValue}: an index that is built meanwhile is not rebuilt if a rollback restores the column. */
    public TableColumn markDropped() {
        return new TableColumn(name, type, false, null, Identity.NONE, missingValue, true, null);
    }

    /** Compares a bytea {@code missingValue} by content, so that a table equals its decoded copy. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TableColumn column && listComponents().equals(column.listComponents());
    }

    @Override
    public int hashCode() {
        return listComponents().hashCode();
    }

    private List<@Nullable Object> listComponents() {
        return Arrays.asList(
                name,
                type,
                isNotNull,
                defaultValue,
                identity,
                Values.wrapForEquality(missingValue),
                isDropped,
                defaultSource);
    }
}
