package io.lockstep.testing.differential;

import com.google.common.collect.ImmutableList;

/** The column types of random schemas. Each has few values, so that joins match and groups collide. */
enum ValueType {
    INTEGER(ImmutableList.of("integer", "smallint", "bigint"), "0", "1", "2", "3", "4", "-2", "200"),
    NUMERIC(ImmutableList.of("numeric", "numeric(12,2)"), "0", "1", "1.0", "2.50", "-0.125", "3.00", "9999999.99"),
    TEXT(ImmutableList.of("text", "varchar(20)"), "", "a", "A", "ab", "b", "é"),
    BOOLEAN(ImmutableList.of("boolean"), "true", "false"),
    DATE(ImmutableList.of("date"), "1999-12-31", "2024-02-29", "2024-03-01"),
    TIMESTAMP(ImmutableList.of("timestamp"), "1999-12-31 23:59:59.5", "2024-02-29 08:00:00", "2024-02-29 20:00:00"),
    FLOAT8(ImmutableList.of("float8"), "0.1", "-3", "1e100", "NaN"),
    UUID_VALUE(
            ImmutableList.of("uuid"),
            "00000000-0000-0000-0000-000000000001",
            "7fffffff-0000-4000-8000-00000000000a",
            "f0000000-0000-4000-8000-000000000000"),
    BYTEA(ImmutableList.of("bytea"), "\\x", "\\x00", "\\x00ff");

    private final ImmutableList<String> columnTypes;
    private final ImmutableList<String> values;

    ValueType(ImmutableList<String> columnTypes, String... values) {
        this.columnTypes = columnTypes;
        this.values = ImmutableList.copyOf(values);
    }

    static ValueType draw(Choices choices) {
        return choices.drawBoolean(0.75)
                ? choices.drawOneOf(INTEGER, INTEGER, NUMERIC, TEXT)
                : choices.drawOneOf(values());
    }

    String drawColumnType(Choices choices) {
        return choices.drawElement(columnTypes);
    }

    String drawLiteral(Choices choices) {
        return "'" + choices.drawElement(values) + "'::" + columnTypes.getFirst();
    }
}
