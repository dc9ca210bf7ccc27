package io.lockstep.testing.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A random table, and random statements that each change it under one shard key value. */
final class RandomTable {
    private final Choices choices;
    private final String name;
    private final List<TypedSql> columns = new ArrayList<>();
    private final int keyCount;
    private final TextWidth textWidth;

    RandomTable(Choices choices, String name, TextWidth textWidth) {
        this.choices = choices;
        this.name = name;
        this.textWidth = textWidth;
        keyCount = choices.drawInt(1, 2);
        for (int i = 0; i < keyCount; i++) {
            columns.add(new TypedSql(
                    "k" + i,
                    choices.drawBoolean(0.8)
                            ? ValueType.INTEGER
                            : choices.drawOneOf(ValueType.TEXT, ValueType.UUID_VALUE)));
        }
        columns.add(new TypedSql("r", ValueType.INTEGER));
        for (int i = choices.drawInt(1, 4); i > 0; i--) {
            columns.add(new TypedSql("v" + i, ValueType.draw(choices)));
        }
        if (textWidth == TextWidth.MIXED) {
            columns.add(new TypedSql("w", ValueType.TEXT));
        }
    }

    FromItem toFromItem() {
        return new FromItem(name, columns, 1);
    }

    String drawDefinition() {
        String definitions = columns.stream()
                .map(column -> column.sql() + " "
                        + (isWide(column) ? "text" : column.type().drawColumnType(choices)))
                .collect(Collectors.joining(", "));
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s))".formatted(name, definitions, TypedSql.joinSql(getKeyColumns()));
    }

    String drawUpsert() {
        return drawUpsert(drawValue(columns.getFirst()));
    }

    private String drawUpsert(String shardKey) {
        String values = columns.stream().skip(1).map(this::drawValue).collect(Collectors.joining(", "));
        return "INSERT INTO %s VALUES (%s, %s) ON CONFLICT (%s) DO UPDATE SET %s"
                .formatted(name, shardKey, values, TypedSql.joinSql(getKeyColumns()), drawAssignments(keyCount));
    }

    /** Returns the statements of one transaction. */
    List<String> drawTransaction() {
        String shardKey = drawValue(columns.getFirst());
        return choices.drawList(1, 3, () -> switch (choices.drawInt(0, 4)) {
            case 0 -> "DELETE FROM " + name + drawWhere(shardKey);
            case 1, 2 -> "UPDATE " + name + " SET " + drawAssignments(1) + drawWhere(shardKey);
            default -> drawUpsert(shardKey);
        });
    }

    private String drawWhere(String shardKey) {
        return " WHERE k0 = " + shardKey
                + (keyCount > 1 && choices.drawBoolean(0.6) ? " AND k1 = " + drawValue(columns.get(1)) : "");
    }

    private String drawAssignments(int firstColumn) {
        return choices.drawSubset(columns.subList(firstColumn, columns.size()), 3).stream()
                .map(column -> column.sql() + " = " + drawValue(column))
                .collect(Collectors.joining(", "));
    }

    private String drawValue(TypedSql column) {
        return !getKeyColumns().contains(column) && choices.drawBoolean(0.2)
                ? "NULL"
                : isWide(column) ? textWidth.drawValue(choices) : column.type().drawLiteral(choices);
    }

    private boolean isWide(TypedSql column) {
        return textWidth == TextWidth.MIXED
                && column.type() == ValueType.TEXT
                && !getKeyColumns().contains(column);
    }

    private List<TypedSql> getKeyColumns() {
        return columns.subList(0, keyCount);
    }
}
