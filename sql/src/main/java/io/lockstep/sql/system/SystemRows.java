package io.lockstep.sql.system;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one system relation. Rows that are added to any other relation are discarded. */
final class SystemRows {
    private final SystemRelation relation;
    private final List<Object[]> rows = new ArrayList<>();

    SystemRows(SystemRelation relation) {
        this.relation = relation;
    }

    List<Object[]> getRows() {
        return rows;
    }

    /** Adds a row of default values to the relation {@code name}, which is in {@code pg_catalog} unless qualified. */
    Row addRow(String name) {
        String qualifiedName = name.contains(".") ? name : "pg_catalog." + name;
        checkArgument(SystemRelation.BY_NAME.containsKey(qualifiedName), "%s is not a system relation", name);
        if (!qualifiedName.equals(relation.qualifiedName())) {
            return new Row(null);
        }
        rows.add(relation.defaultRow().clone());
        return new Row(rows.getLast());
    }

    /** Sets the columns of an added row. */
    final class Row {
        private final Object @Nullable [] values;

        private Row(Object @Nullable [] values) {
            this.values = values;
        }

        /** Calls {@code value} only if the row is not discarded. */
        Row setLazily(String column, Supplier<@Nullable Object> value) {
            return values == null ? this : set(column, value.get());
        }

        Row set(String column, @Nullable Object value) {
            if (values != null) {
                values[relation.getOrdinal(column)] =
                        value instanceof Integer integer ? (Object) integer.longValue() : value;
            }
            return this;
        }
    }
}
