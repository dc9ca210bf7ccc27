package io.lockstep.sql.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.analyzer.ViewText;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.User;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.EnumReference;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes tables, views, indexes and sequences, and their columns. */
final class RelationDescriber {
    private static final int DEFAULT_FRACTION_DIGITS = 6;

    /** Shown for a sequence of an earlier release, so that it still reserves ranges after a dump has been loaded. */
    private static final long EARLIER_CACHE_SIZE = 32;

    private final Catalog catalog;
    private final Definitions definitions;
    private final SystemRows rows;
    private final @Nullable String owner;
    private final Set<Integer> indexedIds;
    private final Set<Integer> referencedIds;
    private int defaultCount;

    RelationDescriber(Namespace namespace, SystemRows rows) {
        this.catalog = namespace.catalog();
        this.definitions = new Definitions(namespace);
        this.rows = rows;
        owner = DatabaseDescriber.getRoleNames(catalog).get(DatabaseDescriber.OWNER_OID);
        indexedIds = catalog.getAllIndexes().stream().map(Index::relationId).collect(Collectors.toSet());
        referencedIds = catalog.tables().stream()
                .flatMap(table -> table.foreignKeys().stream())
                .map(ForeignKey::parentTableId)
                .collect(Collectors.toSet());
    }

    void describe() {
        catalog.tables().forEach(this::describeTable);
        catalog.views().forEach(this::describeView);
        catalog.getAllIndexes().forEach(this::describeIndex);
        catalog.sequences().forEach(this::describeSequence);
    }

    private void describeTable(Table table) {
        // PostgreSQL enforces foreign keys with triggers, and psql looks for them only if a table has triggers.
        boolean hasTriggers = !table.foreignKeys().isEmpty() || referencedIds.contains(table.id());
        addClass(table, "r")
                .set("relam", DatabaseDescriber.HEAP_METHOD_OID)
                .set("relnatts", table.columns().size())
                .set("relchecks", table.checks().size())
                .set("relhastriggers", hasTriggers);
        rows.addRow("pg_statio_all_tables").set("relid", table.id()).setName("schemaname", "relname", table.name());
        rows.addRow("pg_tables")
                .setName("schemaname", "tablename", table.name())
                .set("tableowner", owner)
                .set("hasindexes", indexedIds.contains(table.id()))
                .set("hastriggers", hasTriggers);
        rows.addRow("information_schema.tables")
                .setName("table_schema", "table_name", table.name())
                .set("table_type", "BASE TABLE");
        table.getVisibleColumns().forEach(ordinal -> describeColumn(table, ordinal));
    }

    private void describeColumn(Table table, int ordinal) {
        TableColumn column = table.columns().get(ordinal);
        String defaultText = definitions.printDefault(table, ordinal);
        SystemRows.Row attribute = addAttribute(table, ordinal, column.name(), column.type())
                .set("attnotnull", column.isNotNull())
                .set("atthasdef", defaultText != null)
                .set("atthasmissing", column.missingValue() != null);
        SystemRows.Row standardColumn = rows.addRow("information_schema.columns")
                .setName("table_schema", "table_name", table.name())
                .set("column_name", column.name())
                .set("ordinal_position", ordinal + 1)
                .set("column_default", defaultText)
                .set("is_nullable", column.isNotNull() ? "NO" : "YES");
        describeType(standardColumn, column.type());
        if (defaultText != null) {
            int oid = Catalog.FIRST_ID + defaultCount++;
            Sequence ownedSequence = catalog.findOwnedSequence(table.id(), ordinal);
            (column.identity() == TableColumn.Identity.SERIAL
                            ? List.of(requireNonNull(ownedSequence).id())
                            : column.getReferencedRelationIds())
                    .forEach(id -> rows.addDependency("pg_attrdef", oid, "pg_class", id));
            rows.addRow("pg_attrdef")
                    .set("oid", oid)
                    .set("adrelid", table.id())
                    .set("adnum", ordinal + 1)
                    .set("adbin", defaultText);
        }
        boolean isAlways = column.identity() == TableColumn.Identity.ALWAYS;
        if (isAlways || column.identity() == TableColumn.Identity.BY_DEFAULT) {
            attribute.set("attidentity", isAlways ? "a" : "d");
            standardColumn.set("is_identity", "YES").set("identity_generation", isAlways ? "ALWAYS" : "BY DEFAULT");
        }
    }

    private void describeType(SystemRows.Row column, SqlType type) {
        EnumReference enumType = type.enumType();
        column.set(
                        "data_type",
                        type.isArray()
                                ? "ARRAY"
                                : enumType != null
                                        ? "USER-DEFINED"
                                        : type.kind().displayName())
                .set("udt_name", DatabaseDescriber.getTypeName(type));
        if (enumType != null) {
            column.setName(
                    "udt_schema",
                    "udt_name",
                    type.isArray()
                            ? DatabaseDescriber.getArrayName(definitions.namespace(), enumType.name())
                            : enumType.name());
        }
        if (type.isInteger()) {
            column.set("numeric_precision", type.length() * Byte.SIZE).set("numeric_scale", 0);
        } else if (type.isFloatingPoint()) {
            column.set("numeric_precision", type.is(TypeKind.REAL) ? Float.PRECISION : Double.PRECISION);
        } else if (type.category() == 'D' || type.category() == 'T') {
            column.set(
                    "datetime_precision",
                    type.is(TypeKind.DATE) ? 0 : type.typmod() < 0 ? DEFAULT_FRACTION_DIGITS : type.typmod());
        } else if (type.is(TypeKind.NUMERIC) && type.typmod() >= 0) {
            column.set("numeric_precision", type.precision()).set("numeric_scale", type.scale());
        } else if (type.isString() && type.typmod() >= 0) {
            column.set("character_maximum_length", type.maxLength());
        }
    }

    private void describeView(View view) {
        if (view.isPlain()) {
            describePlainView(view);
        } else {
            describeMaterializedView(view);
        }
        // PostgreSQL records the inputs of a view as dependencies of its rule.
        rows.addRow("pg_rewrite").set("oid", view.id()).set("ev_class", view.id());
        rows.addDependency("pg_rewrite", view.id(), "pg_class", view.id()).set("deptype", "i");
        view.listInputIds().forEach(id -> rows.addDependency("pg_rewrite", view.id(), "pg_class", id));
        for (int i = 0; i < view.columns().size(); i++) {
            addAttribute(
                    view, i, view.columns().get(i).name(), view.columns().get(i).type());
        }
    }

    private void describePlainView(View view) {
        addClass(view, "v").set("relnatts", view.columns().size());
        rows.addRow("pg_views")
                .setName("schemaname", "viewname", view.name())
                .set("viewowner", owner)
                .setLazily("definition", () -> ViewText.formatQuery(definitions.namespace(), view));
        rows.addRow("information_schema.tables")
                .setName("table_schema", "table_name", view.name())
                .set("table_type", "VIEW")
                .set("is_insertable_into", "NO");
        rows.addRow("information_schema.views")
                .setName("table_schema", "table_name", view.name())
                .setLazily("view_definition", () -> ViewText.formatQuery(definitions.namespace(), view));
        for (int i = 0; i < view.columns().size(); i++) {
            describeType(
                    rows.addRow("information_schema.columns")
                            .setName("table_schema", "table_name", view.name())
                            .set("column_name", view.columns().get(i).name())
                            .set("ordinal_position", i + 1)
                            .set("is_nullable", "YES"),
                    view.columns().get(i).type());
        }
    }

    private void describeMaterializedView(View view) {
        addClass(view, "m")
                .set("relam", DatabaseDescriber.HEAP_METHOD_OID)
                .set("relnatts", view.columns().size())
                .set("reloptions", view.isFlat() ? List.of("join_strategy=flat") : null);
        rows.addRow("pg_matviews")
                .setName("schemaname", "matviewname", view.name())
                .set("matviewowner", owner)
                .set("hasindexes", indexedIds.contains(view.id()))
                .setLazily("definition", () -> ViewText.formatQuery(definitions.namespace(), view));
    }

    private void describeIndex(Index index) {
        int keyCount = index.keys().size();
        List<Integer> keyColumns = Lists.transform(index.keys(), key -> Math.max(-1, key.column()));
        Table table = catalog.findTable(index.relationId());
        addClass(index, "i").set("relam", DatabaseDescriber.BTREE_METHOD_OID).set("relnatts", keyCount);
        rows.addRow("pg_index")
                .set("indexrelid", index.id())
                .set("indrelid", index.relationId())
                .set("indnatts", keyCount)
                .set("indnkeyatts", keyCount)
                .set("indisunique", index.isUnique())
                .set("indimmediate", !index.isDeferrable())
                .set(
                        "indisprimary",
                        table != null
                                && table.hasDeclaredKey()
                                && table.primaryKeyName().equals(index.name()))
                .set("indkey", toAttributeNumbers(keyColumns))
                .setLazily(
                        "indexprs",
                        () -> index.expressions().isEmpty()
                                ? null
                                : definitions.printExpressions(index, index.expressions()))
                .setLazily(
                        "indpred",
                        () -> index.predicate() == null
                                ? null
                                : "(" + definitions.printExpressions(index, List.of(index.predicate())) + ")")
                .set("indclass", Collections.nCopies(keyCount, DatabaseDescriber.OPERATOR_CLASS_OID))
                .set("indcollation", Collections.nCopies(keyCount, 0L))
                .set(
                        "indoption",
                        index.keys().stream()
                                .map(key -> (key.descending() ? 1L : 0L) | (key.nullsFirst() ? 2L : 0L))
                                .toList());
        rows.addRow("pg_indexes")
                .setName("schemaname", "tablename", definitions.getRelationName(index))
                .setName("schemaname", "indexname", index.name())
                .set("indexdef", definitions.printIndex(index));
        for (ResultColumn column : catalog.getColumns(index.relationId())) {
            int position = keyColumns.indexOf(column.attributeNumber() - 1);
            if (position >= 0) {
                addAttribute(index, position, column.name(), column.type());
            }
        }
    }

    private void describeSequence(Sequence sequence) {
        addClass(sequence, "S");
        rows.addRow("pg_sequence")
                .set("seqrelid", sequence.id())
                .set("seqtypid", sequence.type().oid())
                .set("seqstart", sequence.start())
                .set("seqincrement", sequence.increment())
                .set("seqmin", sequence.minValue())
                .set("seqmax", sequence.maxValue())
                .set("seqcache", sequence.cacheSize() == 0 ? EARLIER_CACHE_SIZE : sequence.cacheSize());
        TableColumn.Identity identity = sequence.ownerTableId() == 0
                ? TableColumn.Identity.NONE
                : catalog.getTable(sequence.ownerTableId())
                        .columns()
                        .get(sequence.ownerColumn())
                        .identity();
        boolean isIdentity = identity == TableColumn.Identity.ALWAYS || identity == TableColumn.Identity.BY_DEFAULT;
        if (sequence.ownerTableId() != 0) {
            rows.addDependency("pg_class", sequence.id(), "pg_class", sequence.ownerTableId())
                    .set("refobjsubid", sequence.ownerColumn() + 1)
                    .set("deptype", isIdentity ? "i" : "a");
        }
        if (!isIdentity) {
            rows.addRow("information_schema.sequences")
                    .setName("sequence_schema", "sequence_name", sequence.name())
                    .set("data_type", sequence.type().toString())
                    .set("numeric_precision", sequence.type().length() * Byte.SIZE)
                    .set("start_value", Long.toString(sequence.start()))
                    .set("minimum_value", Long.toString(sequence.minValue()))
                    .set("maximum_value", Long.toString(sequence.maxValue()))
                    .set("increment", Long.toString(sequence.increment()));
        }
    }

    static List<Long> toAttributeNumbers(List<Integer> ordinals) {
        return ordinals.stream().map(ordinal -> ordinal + 1L).toList();
    }

    /** Returns PostgreSQL's {@code aclitem}s, the owner's first, or null if the relation has no grants. */
    private @Nullable List<String> formatAccessList(CatalogObject relation) {
        Map<String, String> lettersByUser = new LinkedHashMap<>();
        for (User user : catalog.users()) {
            for (Grant.Operation operation : List.of(
                    Grant.Operation.INSERT,
                    Grant.Operation.SELECT,
                    Grant.Operation.UPDATE,
                    Grant.Operation.DELETE,
                    Grant.Operation.USAGE)) {
                if (!user.name().equals(owner) && user.hasGrant(new Grant(relation.id(), operation))) {
                    lettersByUser.merge(user.name(), String.valueOf(operation.getLetter()), String::concat);
                }
            }
        }
        if (lettersByUser.isEmpty() || owner == null) {
            return null;
        }
        return Stream.concat(
                        Stream.of(Map.entry(
                                owner, DatabaseDescriber.getOwnerPrivileges(relation instanceof Sequence ? "s" : "r"))),
                        lettersByUser.entrySet().stream())
                .map(entry ->
                        Identifiers.quote(entry.getKey()) + "=" + entry.getValue() + "/" + Identifiers.quote(owner))
                .toList();
    }

    private SystemRows.Row addClass(CatalogObject relation, String kind) {
        rows.addDependency(
                "pg_class",
                relation.id(),
                "pg_namespace",
                definitions.namespace().getSchemaOid(relation.name()));
        catalog.listEnums(relation)
                .forEach(type -> rows.addDependency("pg_class", relation.id(), "pg_type", type.id()));
        return rows.addRow("pg_class")
                .set("oid", relation.id())
                .setName("relnamespace", "relname", relation.name())
                .set("relkind", kind)
                .setLazily("relacl", () -> formatAccessList(relation))
                .set("relhasindex", indexedIds.contains(relation.id()));
    }

    private SystemRows.Row addAttribute(CatalogObject relation, int ordinal, String name, SqlType type) {
        return rows.addRow("pg_attribute")
                .set("attrelid", relation.id())
                .set("attname", name)
                .set("attnum", ordinal + 1)
                .set("atttypid", type.oid())
                .set("attlen", type.length())
                .set("atttypmod", type.getPublicTypmod())
                .set("attndims", type.isArray() ? 1 : 0)
                .set("attstorage", DatabaseDescriber.getStorage(type))
                .set("attcollation", DatabaseDescriber.getCollation(type));
    }
}
