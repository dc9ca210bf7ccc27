package io.lockstep.testing.differential;

import io.lockstep.testing.differential.Relation.ForeignKey;
import io.lockstep.testing.differential.Relation.Index;
import io.lockstep.testing.differential.Relation.SortColumn;
import io.lockstep.testing.differential.SchemaChange.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Random DDL, both for the initial schema of a seed and for its migrations. */
final class RandomSchemaChanges {
    /** Views use only these tables, so later ones can be dropped. */
    static final int PERMANENT_TABLE_COUNT = 3;

    /** Views use no column with this prefix, so those can be dropped, renamed and widened. */
    private static final String ADDED_COLUMN_PREFIX = "x";

    private static final int MAX_COLUMN_COUNT = 11;
    private static final int MAX_INDEX_COUNT = 3;

    private final Choices choices;
    private final String prefix;
    private final ValueType shardKeyType;

    /** A name keeps its type, because a prepared statement fails if its result type changes. */
    private final Map<String, String> addedColumnTypes = new HashMap<>();

    private int nameCount;

    RandomSchemaChanges(Choices choices, String prefix) {
        this.choices = choices;
        this.prefix = prefix;
        shardKeyType = choices.drawBoolean(0.65)
                ? ValueType.INTEGER
                : choices.drawOneOf(ValueType.TEXT, ValueType.TEXT, ValueType.UUID_VALUE, ValueType.DATE);
    }

    SchemaChange drawCreateTable(Schema schema) {
        String name = createName(prefix + "t");
        List<TypedSql> columns = new ArrayList<>(List.of(new TypedSql("k0", shardKeyType)));
        for (int remaining = choices.drawOneOf(0, 1, 1, 1, 2); remaining > 0; remaining--) {
            columns.add(new TypedSql("k" + columns.size(), drawType()));
        }
        Relation keyOnly = new Relation(name, List.copyOf(columns), columns.size(), List.of(), List.of());

        List<ForeignKey> foreignKeys = new ArrayList<>();
        List<Relation> parents = keyOnly.keyCount() > 1 ? append(schema.tables(), keyOnly) : schema.tables();
        if (!parents.isEmpty() && choices.drawBoolean(0.5)) {
            foreignKeys.add(addReferenceColumns(columns, choices.drawElement(parents), false));
        }
        if (!schema.tables().isEmpty() && choices.drawBoolean(0.2)) {
            foreignKeys.add(addReferenceColumns(columns, schema.tables().getFirst(), true));
        }

        List<String> definitions = new ArrayList<>();
        columns.forEach(
                column -> definitions.add(column.sql() + " " + column.type().drawColumnType(choices)));
        for (int index = choices.drawInt(1, 4); index >= 0; index--) {
            // Related types in one table allow comparisons that resolve differently for each column.
            ValueType type = choices.drawBoolean(0.3)
                    ? choices.drawElement(columns.getLast().type().listComparableTypes())
                    : drawType();
            columns.add(new TypedSql("v" + index, index == 0 ? ValueType.INTEGER : type));
            definitions.add(drawColumnDefinition(
                    columns.getLast(), columns.getLast().type().drawColumnType(choices)));
        }
        if (choices.drawBoolean(0.3)) {
            definitions.add(
                    Relation.SERIAL_COLUMN + choices.drawOneOf(" serial", " bigint GENERATED ALWAYS AS IDENTITY"));
        }
        definitions.add("PRIMARY KEY (" + TypedSql.joinSql(keyOnly.columns()) + ")");
        for (ForeignKey key : foreignKeys) {
            definitions.add("FOREIGN KEY (%s) REFERENCES %s%s"
                    .formatted(TypedSql.joinSql(key.columns()), key.parentName(), drawActions(key)));
        }

        String sql = "CREATE TABLE " + name + " (" + String.join(", ", definitions) + ")";
        Relation table = new Relation(name, columns, keyOnly.keyCount(), List.of(), foreignKeys);
        return new SchemaChange(
                sql,
                sql + "; " + ReferenceDatabase.formatTrigger(name),
                Kind.REVERSIBLE,
                new Schema(append(schema.tables(), table), schema.views()));
    }

    /** Returns a view with one row for each row of a table, so that its indexes can have a total order. */
    SchemaChange drawCreatePageView(Schema schema) {
        Relation table = choices.drawElement(schema.tables());
        Relation lookup = choices.drawElement(schema.tables());
        String query =
                "SELECT %s, total FROM %s %s (SELECT k0, sum(v0)::bigint AS total FROM %s GROUP BY k0) totals USING (k0)"
                        .formatted(
                                TypedSql.joinSql(table.columns()),
                                table.name(),
                                choices.drawOneOf("JOIN", "LEFT JOIN", "LEFT JOIN"),
                                lookup.name());
        return createView(
                schema, query, append(table.columns(), new TypedSql("total", ValueType.INTEGER)), table.keyCount());
    }

    SchemaChange drawCreateView(Schema schema) {
        List<FromItem> inputs = new ArrayList<>();
        for (Relation table : schema.tables()) {
            inputs.add(new FromItem(
                    table.name(),
                    table.columns().stream()
                            .filter(column -> column.type().isUsableInRandomViews())
                            .toList(),
                    1));
        }
        FromItem query = new RandomQueries(choices, inputs).drawQuery(2);
        return createView(schema, query.sql(), query.columns(), 0);
    }

    private String drawActions(ForeignKey key) {
        String onDelete = choices.drawOneOf(
                "NO ACTION", "RESTRICT", "CASCADE", "CASCADE", key.isCrossShard() ? "SET NULL" : "CASCADE");
        return " ON DELETE " + onDelete + " ON UPDATE " + choices.drawOneOf("NO ACTION", "RESTRICT", "CASCADE");
    }

    SchemaChange drawCreateIndex(Schema schema, Relation relation) {
        boolean isTable = schema.tables().contains(relation);
        boolean isUnique = isTable && choices.drawBoolean(0.35);
        Set<TypedSql> columns = new LinkedHashSet<>();
        if (choices.drawBoolean(isTable ? 0.7 : 0.4)) {
            columns.add(relation.getShardKey());
        }
        columns.addAll(choices.drawSubset(relation.columns(), 3));
        if (isUnique) {
            // With the shard key in any position the index is local, and otherwise global.
            if (choices.drawBoolean(0.4)) {
                columns.add(relation.getShardKey());
            }
            columns.add(choices.drawElement(relation.getNonKeyColumns()));
        } else if (choices.drawBoolean(0.5)) {
            columns.addAll(relation.getKeyColumns());
        }
        boolean hasMixedOrder = choices.drawBoolean(0.6);
        List<SortColumn> order = columns.stream()
                .map(column -> hasMixedOrder ? SortColumn.draw(choices, column) : SortColumn.createAscending(column))
                .toList();

        Index index = new Index(createName(prefix + "i"), order, isUnique);
        String sql = "CREATE %sINDEX %s ON %s (%s)"
                .formatted(isUnique ? "UNIQUE " : "", index.name(), relation.name(), SortColumn.joinSql(order));
        return new SchemaChange(
                sql,
                isTable ? sql : "",
                isTable ? Kind.REVERSIBLE : Kind.VIEW,
                schema.withRelation(relation.withIndexes(append(relation.indexes(), index))));
    }

    /** Returns changes of {@code table} or of the set of tables, each of which requires the success of the previous one. */
    List<SchemaChange> drawMigration(Schema schema, Relation table) {
        TypedSql column = choices.drawElement(table.getNonKeyColumns());
        String alterColumn = "ALTER COLUMN " + column.sql();
        String checkName = table.name() + "_check" + choices.drawInt(1, 2);
        return switch (choices.drawInt(0, 11)) {
            case 0, 1, 2, 3 -> drawColumnChanges(schema, table);
            case 4 ->
                List.of(alterTable(
                        schema,
                        table,
                        alterColumn
                                + choices.drawOneOf(
                                        " SET NOT NULL",
                                        " SET DEFAULT " + column.type().drawLiteral(choices)),
                        Kind.REVERSIBLE));
            case 5 ->
                List.of(alterTable(
                        schema,
                        table,
                        choices.drawOneOf(
                                alterColumn + " DROP NOT NULL",
                                alterColumn + " DROP DEFAULT",
                                "DROP CONSTRAINT IF EXISTS " + checkName),
                        Kind.IRREVERSIBLE));
            case 6 -> List.of(drawAddCheck(schema, table));
            case 7, 8 ->
                List.of(
                        table.indexes().size() < choices.drawInt(1, MAX_INDEX_COUNT)
                                ? drawCreateIndex(schema, table)
                                : drawDropIndex(schema, table));
            case 9 -> List.of(new SchemaChange("TRUNCATE " + table.name() + " CASCADE", Kind.PROVISIONAL, schema));
            default ->
                List.of(
                        schema.tables().size() == PERMANENT_TABLE_COUNT
                                ? drawCreateTable(schema)
                                : dropLastTable(schema));
        };
    }

    SchemaChange drawAddCheck(Schema schema, Relation table) {
        TypedSql column = choices.drawElement(table.getNonKeyColumns());
        String action = "ADD CONSTRAINT %s_check%d CHECK (%s <> %s OR %s)"
                .formatted(
                        table.name(),
                        choices.drawInt(1, 2),
                        column.sql(),
                        column.type().drawLiteral(choices),
                        new RandomExpressions(choices, table.columns()).drawPredicate());
        return alterTable(schema, table, action, Kind.REVERSIBLE);
    }

    private List<SchemaChange> drawColumnChanges(Schema schema, Relation table) {
        TypedSql last = table.columns().getLast();
        if (!last.sql().startsWith(ADDED_COLUMN_PREFIX)
                || (table.columns().size() < MAX_COLUMN_COUNT && choices.drawBoolean(0.2))) {
            return List.of(drawAddColumn(schema, table, new TypedSql(createName(ADDED_COLUMN_PREFIX), drawType())));
        }
        Relation narrowed =
                table.withColumns(table.columns().subList(0, table.columns().size() - 1));
        SchemaChange drop = alterTable(schema, narrowed, "DROP COLUMN " + last.sql(), Kind.PROVISIONAL);
        return switch (choices.drawInt(0, 2)) {
            case 0 -> List.of(drop);
            case 1 -> List.of(drop, drawAddColumn(schema, narrowed, last));
            default -> {
                TypedSql renamed = new TypedSql(createName(ADDED_COLUMN_PREFIX), last.type());
                addedColumnTypes.put(renamed.sql(), last.type().getWidestType());
                Relation changed = narrowed.withColumns(append(narrowed.columns(), renamed));
                yield List.of(
                        alterTable(
                                schema,
                                changed,
                                "RENAME COLUMN " + last.sql() + " TO " + renamed.sql(),
                                Kind.REVERSIBLE),
                        alterTable(
                                schema,
                                changed,
                                "ALTER COLUMN " + renamed.sql() + " TYPE "
                                        + last.type().getWidestType(),
                                Kind.IRREVERSIBLE));
            }
        };
    }

    private SchemaChange drawAddColumn(Schema schema, Relation table, TypedSql column) {
        String columnType = addedColumnTypes.computeIfAbsent(
                column.sql(), _ -> column.type().drawColumnType(choices));
        return alterTable(
                schema,
                table.withColumns(append(table.columns(), column)),
                "ADD COLUMN " + drawColumnDefinition(column, columnType),
                Kind.REVERSIBLE);
    }

    private SchemaChange drawDropIndex(Schema schema, Relation table) {
        List<Index> indexes = choices.shuffle(table.indexes());
        return new SchemaChange(
                "DROP INDEX " + indexes.getFirst().name(),
                Kind.IRREVERSIBLE,
                schema.withRelation(table.withIndexes(indexes.subList(1, indexes.size()))));
    }

    private static SchemaChange dropLastTable(Schema schema) {
        return new SchemaChange(
                "DROP TABLE " + schema.tables().getLast().name(),
                Kind.PROVISIONAL,
                new Schema(schema.tables().subList(0, PERMANENT_TABLE_COUNT), schema.views()));
    }

    private static SchemaChange alterTable(Schema schema, Relation changed, String action, Kind kind) {
        return new SchemaChange("ALTER TABLE " + changed.name() + " " + action, kind, schema.withRelation(changed));
    }

    private SchemaChange createView(Schema schema, String query, List<TypedSql> columns, int keyCount) {
        Relation view = new Relation(createName(prefix + "v"), columns, keyCount, List.of(), List.of());
        String definition = "VIEW " + view.name() + " AS " + query;
        return new SchemaChange(
                "CREATE MATERIALIZED " + definition,
                "CREATE " + definition,
                Kind.VIEW,
                new Schema(schema.tables(), append(schema.views(), view)));
    }

    private static ForeignKey addReferenceColumns(List<TypedSql> columns, Relation parent, boolean isCrossShard) {
        List<TypedSql> referencing = new ArrayList<>(columns.subList(0, isCrossShard ? 0 : 1));
        for (TypedSql key : parent.getKeyColumns().subList(referencing.size(), parent.keyCount())) {
            columns.add(new TypedSql("r" + columns.size(), key.type()));
            referencing.add(columns.getLast());
        }
        return new ForeignKey(referencing, parent.name(), isCrossShard);
    }

    private String drawColumnDefinition(TypedSql column, String columnType) {
        return column.sql() + " " + columnType
                + (choices.drawBoolean(0.4)
                        ? " DEFAULT " + column.type().drawLiteral(choices) + choices.drawOneOf("", "", " NOT NULL")
                        : "");
    }

    private ValueType drawType() {
        return choices.drawBoolean(0.5) ? ValueType.draw(choices) : choices.drawOneOf(ValueType.values());
    }

    private String createName(String namePrefix) {
        return namePrefix + nameCount++;
    }

    private static <T> List<T> append(List<T> elements, T last) {
        return Stream.concat(elements.stream(), Stream.of(last)).toList();
    }
}
