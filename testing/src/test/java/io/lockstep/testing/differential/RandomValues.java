package io.lockstep.testing.differential;

import io.lockstep.testing.differential.Outcome.Row;
import io.lockstep.testing.differential.Relation.ForeignKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Draws the values of one statement, mostly from existing rows so that conditions match. They come from other random
 * numbers than the statement's shape, so one shape can be executed again with new values.
 */
final class RandomValues {
    private static final Pattern MARKER = Pattern.compile("\\$(\\d+)");

    private final Choices choices;
    private final Contents contents;
    private final String shardKey;
    private final List<Parameter> parameters = new ArrayList<>();
    private final Map<String, Row> targetRows = new HashMap<>();

    /** {@code shardKey} is the value under which the statement's transaction mostly works. */
    RandomValues(Choices choices, Contents contents, String shardKey) {
        this.choices = choices;
        this.contents = contents;
        this.shardKey = shardKey;
    }

    static String formatArray(List<? extends @Nullable String> elements) {
        return elements.stream()
                .map(element -> element == null ? "NULL" : '"' + element.replace("\\", "\\\\") + '"')
                .collect(Collectors.joining(",", "{", "}"));
    }

    String getShardKey() {
        return shardKey;
    }

    /** Returns a marker that stands for a value until {@link #createRequest}. It may occur any number of times. */
    String addParameter(ValueType type, @Nullable String text, boolean isTyped) {
        parameters.add(new Parameter(type, text, isTyped));
        return "$" + (parameters.size() - 1);
    }

    String addInteger(int maximum) {
        return addParameter(ValueType.INTEGER, Integer.toString(choices.drawInt(0, maximum)), true);
    }

    Request createRequest(String sql, boolean isPrepared) {
        List<Parameter> values = MARKER.matcher(sql)
                .results()
                .map(marker -> parameters.get(Integer.parseInt(marker.group(1))))
                .toList();
        return new Request(MARKER.matcher(sql).replaceAll("?"), List.of(values), isPrepared, null);
    }

    /** Returns the value of {@code column} in one row that all conditions of the statement prefer. */
    @Nullable
    String getTargetValue(Relation relation, TypedSql column) {
        Row row = targetRows.computeIfAbsent(relation.name(), name -> drawRow(contents.getRows(name), shardKey));
        return row.values().containsKey(column.sql())
                ? row.getValue(column.sql())
                : column.type().drawCommonValue(choices);
    }

    /** Returns a value of {@code type} to compare with {@code column}. */
    @Nullable
    String drawComparand(Relation relation, TypedSql column, ValueType type) {
        int percentile = choices.drawInt(0, 99);
        if (percentile < 4) {
            return null;
        }
        if (percentile < 9) {
            return type.drawExtremeValue(choices);
        }
        boolean acceptsColumnValues = switch (type) {
            case INTEGER -> column.type() == type;
            case NUMERIC, REAL -> column.type() != ValueType.FLOAT8;
            default -> true;
        };
        if (percentile < 25 || !acceptsColumnValues) {
            return choices.drawBoolean(0.7) ? type.drawCommonValue(choices) : type.drawRareValue(choices);
        }
        return percentile < 70
                ? getTargetValue(relation, column)
                : drawRow(contents.getRows(relation.name()), null).getValue(column.sql());
    }

    /** Returns a value that fits every column of {@code type}. */
    @Nullable
    String drawStoredValue(ValueType type, double rareProbability, double nullProbability) {
        if (choices.drawBoolean(nullProbability)) {
            return null;
        }
        return choices.drawBoolean(rareProbability) ? type.drawRareValue(choices) : type.drawCommonValue(choices);
    }

    /**
     * Returns rows to insert, most of which satisfy the constraints of {@code table}.
     *
     * @param conflictProbability for each row, of repeating the unique keys of an existing or earlier row
     */
    List<Row> drawNewRows(Relation table, int rowCount, boolean hasOneShardKey, double conflictProbability) {
        List<Row> rows = new ArrayList<>();
        while (rows.size() < rowCount) {
            Map<String, @Nullable String> values = drawNewValues(table, 1.0 / rowCount);
            if (choices.drawBoolean(conflictProbability)) {
                Row original = drawRow(
                        choices.drawBoolean(0.1) ? rows : contents.getRows(table.name()),
                        hasOneShardKey ? shardKey : null);
                for (TypedSql column : choices.drawElement(table.listUniqueKeys())) {
                    values.put(column.sql(), original.values().getOrDefault(column.sql(), values.get(column.sql())));
                }
            }
            if (hasOneShardKey) {
                values.put("k0", shardKey);
            }
            rows.add(new Row(values));
        }
        for (ForeignKey key : table.foreignKeys()) {
            // A row may reference a later row of the same statement.
            List<Row> parents = key.parentName().equals(table.name()) && choices.drawBoolean(0.5)
                    ? rows
                    : contents.getRows(key.parentName());
            rows.forEach(row -> setReference(
                    row, key, parents, hasOneShardKey || key.parentName().equals(table.name()), 0.05 / rowCount));
        }
        return rows;
    }

    private Map<String, @Nullable String> drawNewValues(Relation table, double errorScale) {
        Map<String, @Nullable String> values = new HashMap<>();
        for (TypedSql column : table.columns()) {
            boolean isDistinguishing = column.equals(table.getKeyColumns().getLast())
                    || (!column.equals(table.getShardKey())
                            && table.listUniqueKeys().stream().skip(1).anyMatch(key -> key.contains(column)));
            double nullProbability = (table.getKeyColumns().contains(column) ? 0.01 : 0.3) * errorScale;
            values.put(column.sql(), drawStoredValue(column.type(), isDistinguishing ? 0.9 : 0.15, nullProbability));
            if (column.type() == ValueType.INTEGER && choices.drawBoolean(0.03 * errorScale)) {
                values.put(column.sql(), choices.drawOneOf("32767", "32768"));
            } else if (column.type() == ValueType.TEXT && choices.drawBoolean(0.05 * errorScale)) {
                values.put(column.sql(), column.type().drawExtremeValue(choices));
            } else if (column.type() == ValueType.TEXT && choices.drawBoolean(0.1 * errorScale)) {
                // Several such values still fit one index key.
                values.put(
                        column.sql(),
                        "a".repeat(choices.drawOneOf(255, 1_020, 1_500))
                                + column.type().drawRareValue(choices));
            }
        }
        return values;
    }

    private void setReference(
            Row row, ForeignKey key, List<Row> parents, boolean keepsShardKey, double errorProbability) {
        if (choices.drawBoolean(errorProbability)) {
            return;
        }
        boolean isRestricted = keepsShardKey && !key.isCrossShard();
        Row parent = drawRow(parents, isRestricted ? row.getValue("k0") : null);
        boolean isUsable =
                !parents.isEmpty() && (!isRestricted || Objects.equals(parent.getValue("k0"), row.getValue("k0")));
        for (int index = 0; index < key.columns().size(); index++) {
            if (isUsable || index > 0 || key.isCrossShard()) {
                row.values().put(key.columns().get(index).sql(), isUsable ? parent.getValue("k" + index) : null);
            }
        }
    }

    /** Returns a row under {@code preferredShardKey}, or else any row, or else a row without columns. */
    private Row drawRow(List<Row> rows, @Nullable String preferredShardKey) {
        List<Row> preferred = rows.stream()
                .filter(row -> Objects.equals(row.getValue("k0"), preferredShardKey))
                .toList();
        return rows.isEmpty() ? new Row(new HashMap<>()) : choices.drawElement(preferred.isEmpty() ? rows : preferred);
    }
}
