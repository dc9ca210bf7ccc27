package io.lockstep.sql.system;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A constraint of any kind, as the system relations show it.
 *
 * @param oid identifies the constraint within one catalog version only
 * @param indexId the index that enforces a key, or that a foreign key references; otherwise 0
 */
record ConstraintDescription(
        long oid,
        Table table,
        String name,
        Kind kind,
        List<Integer> columns,
        int indexId,
        @Nullable Expression condition,
        @Nullable ForeignKey foreignKey) {
    private static final long FIRST_OID = 1L << 30;

    /** A query may look up every constraint of a catalog. */
    private static final LoadingCache<Catalog, List<ConstraintDescription>> BY_CATALOG =
            CacheBuilder.newBuilder().weakKeys().maximumSize(2).build(CacheLoader.from(ConstraintDescription::listAll));

    /** The first letter of each name is its {@code contype}. */
    enum Kind {
        PRIMARY_KEY,
        UNIQUE,
        CHECK,
        FOREIGN_KEY
    }

    static @Nullable ConstraintDescription findByOid(Catalog catalog, long oid) {
        List<ConstraintDescription> all = BY_CATALOG.getUnchecked(catalog);
        return oid >= FIRST_OID && oid - FIRST_OID < all.size() ? all.get((int) (oid - FIRST_OID)) : null;
    }

    static List<ConstraintDescription> listAll(Catalog catalog) {
        List<ConstraintDescription> all = new ArrayList<>();
        for (Table table : catalog.tables()) {
            if (table.hasDeclaredKey()) {
                all.add(new ConstraintDescription(
                        FIRST_OID + all.size(),
                        table,
                        table.primaryKeyName(),
                        Kind.PRIMARY_KEY,
                        table.primaryKey(),
                        table.getPrimaryKeyIndexId(),
                        null,
                        null));
            }
            for (Index index : table.localIndexes()) {
                if (index.isConstraint()) {
                    all.add(new ConstraintDescription(
                            FIRST_OID + all.size(),
                            table,
                            index.name(),
                            Kind.UNIQUE,
                            index.getColumns(),
                            index.id(),
                            null,
                            null));
                }
            }
            for (CheckConstraint check : table.checks()) {
                all.add(new ConstraintDescription(
                        FIRST_OID + all.size(),
                        table,
                        check.name(),
                        Kind.CHECK,
                        Expressions.getReferencedColumns(check.condition()).stream()
                                .boxed()
                                .toList(),
                        0,
                        check.condition(),
                        null));
            }
            for (ForeignKey key : table.foreignKeys()) {
                Table parent = catalog.getTable(key.parentTableId());
                all.add(new ConstraintDescription(
                        FIRST_OID + all.size(),
                        table,
                        key.name(),
                        Kind.FOREIGN_KEY,
                        key.columns(),
                        key.referencesPrimaryKey()
                                ? parent.getPrimaryKeyIndexId()
                                : key.getUniqueIndex(parent).id(),
                        null,
                        key));
            }
        }
        return all;
    }

    String printDefinition(Namespace namespace) {
        String definition = getKeywords() + " ("
                + (condition != null
                        ? new Definitions(namespace).createPrinter(table).print(condition)
                        : printColumns(table, columns))
                + ")";
        String deferral = (isDeferrable() ? " DEFERRABLE" : "") + (isInitiallyDeferred() ? " INITIALLY DEFERRED" : "");
        if (foreignKey == null) {
            return definition + deferral;
        }
        Table parent = namespace.catalog().getTable(foreignKey.parentTableId());
        return "%s REFERENCES %s(%s)%s"
                .formatted(
                        definition,
                        namespace.formatName(parent.name()),
                        printColumns(parent, foreignKey.listParentColumns(parent)),
                        printAction("UPDATE", foreignKey.onUpdate())
                                + printAction("DELETE", foreignKey.onDelete())
                                + deferral);
    }

    void describe(Namespace namespace, SystemRows rows) {
        SystemRows.Row row = rows.addRow("pg_constraint")
                .set("oid", oid)
                .setName("connamespace", "conname", name)
                .set("contype", kind.name().substring(0, 1).toLowerCase(Locale.ROOT))
                .set("conrelid", table.id())
                .set("conindid", indexId)
                .set("condeferrable", isDeferrable())
                .set("condeferred", isInitiallyDeferred())
                .set("conkey", RelationDescriber.toAttributeNumbers(columns));
        rows.addRow("information_schema.table_constraints")
                .setName("constraint_schema", "constraint_name", name)
                .setName("table_schema", "table_name", table.name())
                .set("constraint_type", getKeywords())
                .set("is_deferrable", isDeferrable() ? "YES" : "NO")
                .set("initially_deferred", isInitiallyDeferred() ? "YES" : "NO");
        Table usedTable = foreignKey == null ? table : namespace.catalog().getTable(foreignKey.parentTableId());
        for (int ordinal : foreignKey == null ? columns : foreignKey.listParentColumns(usedTable)) {
            rows.addRow("information_schema.constraint_column_usage")
                    .setName("constraint_schema", "constraint_name", name)
                    .setName("table_schema", "table_name", usedTable.name())
                    .set("column_name", usedTable.columns().get(ordinal).name());
        }
        if (condition != null) {
            row.set("conbin", new Definitions(namespace).createPrinter(table).print(condition));
            return;
        }
        for (int i = 0; i < columns.size(); i++) {
            rows.addRow("information_schema.key_column_usage")
                    .setName("constraint_schema", "constraint_name", name)
                    .setName("table_schema", "table_name", table.name())
                    .set("column_name", table.columns().get(columns.get(i)).name())
                    .set("ordinal_position", i + 1)
                    .set("position_in_unique_constraint", foreignKey == null ? null : i + 1);
        }
        if (foreignKey != null) {
            Table parent = namespace.catalog().getTable(foreignKey.parentTableId());
            rows.addDependency("pg_constraint", oid, "pg_class", indexId);
            row.set("confrelid", parent.id())
                    .set("confkey", RelationDescriber.toAttributeNumbers(foreignKey.listParentColumns(parent)))
                    .set("confupdtype", getActionCode(foreignKey.onUpdate()))
                    .set("confdeltype", getActionCode(foreignKey.onDelete()))
                    .set("confmatchtype", "s");
            rows.addRow("information_schema.referential_constraints")
                    .setName("constraint_schema", "constraint_name", name)
                    .setName(
                            "unique_constraint_schema", "unique_constraint_name", foreignKey.getParentIndexName(parent))
                    .set("update_rule", foreignKey.onUpdate().getKeywords())
                    .set("delete_rule", foreignKey.onDelete().getKeywords());
        }
    }

    private boolean isDeferrable() {
        return getDeferral() != ForeignKey.Deferral.NOT_DEFERRABLE;
    }

    private boolean isInitiallyDeferred() {
        return getDeferral() == ForeignKey.Deferral.INITIALLY_DEFERRED;
    }

    private ForeignKey.Deferral getDeferral() {
        return foreignKey != null
                ? foreignKey.deferral()
                : table.localIndexes().stream()
                        .filter(index -> index.id() == indexId)
                        .map(Index::deferral)
                        .findFirst()
                        .orElse(ForeignKey.Deferral.NOT_DEFERRABLE);
    }

    private static String printAction(String event, ForeignKey.Action action) {
        return action == ForeignKey.Action.NO_ACTION ? "" : " ON " + event + " " + action.getKeywords();
    }

    private static String getActionCode(ForeignKey.Action action) {
        return switch (action) {
            case NO_ACTION -> "a";
            case RESTRICT -> "r";
            case CASCADE -> "c";
            case SET_NULL -> "n";
            case SET_DEFAULT -> "d";
        };
    }

    private String getKeywords() {
        return kind.name().replace('_', ' ');
    }

    private static String printColumns(Table table, List<Integer> ordinals) {
        return String.join(
                ", ",
                Lists.transform(
                        ordinals,
                        ordinal ->
                                Identifiers.quote(table.columns().get(ordinal).name())));
    }
}
