package io.lockstep.sql.system;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.sql.catalog.Namespace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one system relation. Rows that are added to any other relation are discarded. */
final class SystemRows {
    private final Namespace namespace;
    private final SystemRelation relation;
    private final List<Object[]> rows = new ArrayList<>();

    SystemRows(Namespace namespace, SystemRelation relation) {
        this.namespace = namespace;
        this.relation = relation;
    }

    List<Object[]> getRows() {
        return rows;
    }

    /** Records in {@code pg_depend} that an object of the system relation {@code className} needs one of {@code referencedClassName}. */
    Row addDependency(String className, long oid, String referencedClassName, long referencedOid) {
        return addRow("pg_depend")
                .set("classid", SystemRelation.getOid(className))
                .set("objid", oid)
                .set("refclassid", SystemRelation.getOid(referencedClassName))
                .set("refobjid", referencedOid);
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

        /** Sets the schema and the local name of the object {@code storedName}. */
        Row setName(String schemaColumn, String nameColumn, String storedName) {
            return values == null
                    ? this
                    : set(
                                    schemaColumn,
                                    relation.isOid(schemaColumn)
                                            ? (Object) namespace.getSchemaOid(storedName)
                                            : namespace.getSchemaName(storedName))
                            .set(nameColumn, namespace.getLocalName(storedName));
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
