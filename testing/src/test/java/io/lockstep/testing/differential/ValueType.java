package io.lockstep.testing.differential;

import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;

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
    BYTEA(ImmutableList.of("bytea"), "\\x", "\\x00", "\\x00ff"),
    REAL(ImmutableList.of("real"), "0.1", "2.5", "-3", "16777216"),
    CHAR(ImmutableList.of("char(4)"), "", "a", "a ", "ab", "b"),
    TIMESTAMPTZ(ImmutableList.of("timestamptz"), "2024-02-29 08:00:00+00", "2024-03-01 02:00:00+02");

    private final ImmutableList<String> columnTypes;
    private final ImmutableList<String> values;

    ValueType(ImmutableList<String> columnTypes, String... values) {
        this.columnTypes = columnTypes;
        this.values = ImmutableList.copyOf(values);
    }

    static ValueType draw(Choices choices) {
        return choices.drawBoolean(0.75)
                ? choices.drawOneOf(INTEGER, INTEGER, NUMERIC, TEXT)
                : choices.drawElement(Stream.of(values())
                        .filter(ValueType::isUsableInRandomViews)
                        .toList());
    }

    /** Returns whether a view may compute, group and index by any random expression of this type. */
    boolean isUsableInRandomViews() {
        return this != REAL && this != CHAR && this != TIMESTAMPTZ;
    }

    /** Returns the types that compare with this one without a cast, including itself. */
    List<ValueType> listComparableTypes() {
        return switch (this) {
            case INTEGER, NUMERIC, FLOAT8, REAL -> List.of(INTEGER, NUMERIC, FLOAT8, REAL);
            case TEXT, CHAR -> List.of(TEXT, CHAR);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> List.of(DATE, TIMESTAMP, TIMESTAMPTZ);
            default -> List.of(this);
        };
    }

    /** Returns a type that holds the values of all column types. */
    String getWidestType() {
        return this == INTEGER ? "bigint" : columnTypes.getFirst();
    }

    String drawCommonValue(Choices choices) {
        return choices.drawElement(values);
    }

    /** Draws from enough values that a new key seldom collides. */
    String drawRareValue(Choices choices) {
        int number = choices.drawInt(0, 250);
        LocalDate date = LocalDate.of(2024, 1, 1).plusDays(number);
        return switch (this) {
            case INTEGER -> Integer.toString(number - 20);
            case NUMERIC, FLOAT8, REAL -> BigDecimal.valueOf(number - 20L, 1).toString();
            case TEXT, CHAR -> choices.drawOneOf("a", "b", "é", "_") + number;
            case DATE -> date.toString();
            case TIMESTAMP, TIMESTAMPTZ -> date + choices.drawOneOf(" 00:00:00", " 10:00:00");
            case UUID_VALUE -> "%02x000000-0000-4000-8000-000000000000".formatted(number);
            case BYTEA -> "\\x%02xff".formatted(number);
            case BOOLEAN -> drawCommonValue(choices);
        };
    }

    /** Returns a value at or beyond a limit of one of the column types. */
    String drawExtremeValue(Choices choices) {
        return switch (this) {
            case INTEGER ->
                choices.drawOneOf(
                        "32767",
                        "32768",
                        "-32769",
                        "2147483647",
                        "2147483648",
                        "-2147483649",
                        "9223372036854775807",
                        "-9223372036854775808");
            case NUMERIC -> choices.drawOneOf("0.0000001", "2.504", "9223372036854775808", "-99999999999999999999.5");
            case FLOAT8, REAL -> choices.drawOneOf("Infinity", "-Infinity", "NaN", "-0");
            case TEXT, CHAR -> choices.drawOneOf("a" + " ".repeat(25), "ab".repeat(15), "\uD83D\uDE00", "\uFFFD");
            case DATE, TIMESTAMP, TIMESTAMPTZ -> choices.drawOneOf("infinity", "-infinity", "0001-01-01");
            case UUID_VALUE -> "ffffffff-ffff-ffff-ffff-ffffffffffff";
            case BYTEA -> "\\xffff";
            case BOOLEAN -> drawCommonValue(choices);
        };
    }

    String drawColumnType(Choices choices) {
        return choices.drawElement(columnTypes);
    }

    String drawLiteral(Choices choices) {
        return "'" + drawCommonValue(choices) + "'::" + columnTypes.getFirst();
    }
}
