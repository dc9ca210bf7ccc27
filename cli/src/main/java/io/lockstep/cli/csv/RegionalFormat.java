package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lockstep.cli.csv.AmbiguousValueException.checkUnambiguous;

import com.google.common.base.CharMatcher;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The regional conventions in which a file spells numbers and dates. Where one is null it is unknown, and a value that
 * depends on it is refused.
 */
record RegionalFormat(
        @Nullable DecimalMark decimalMark,
        @Nullable DateOrder dateOrder,
        String delimiter,
        boolean isDecimalMarkDeclared,
        boolean isDateOrderDeclared) {
    private static final int MONTH_COUNT = 12;
    private static final int GROUP_DIGIT_COUNT = 3;
    /** An optional weekday, then two numbers with the separator between them. */
    private static final String DAY_AND_MONTH =
            TimeSpellings.OPTIONAL_WEEKDAY + "(\\d{1,2})([./,\\s-]+)(\\d{1,2})[./,\\s-]+";

    private static final Pattern ISO_YEAR = Pattern.compile("\\d{4}-");
    private static final Pattern YEAR_LAST_DATE = Pattern.compile(DAY_AND_MONTH + "(\\d{4})(?!\\d)(.*)");
    private static final Pattern YEAR_FIRST_DATE = Pattern.compile("(\\d{4})[./](\\d{1,2})[./](\\d{1,2})\\b(.*)");
    private static final Pattern TWO_DIGIT_YEAR_DATE = Pattern.compile(DAY_AND_MONTH + "\\d{1,2}(?!\\d).*");
    private static final Pattern SERIAL_DATE = Pattern.compile("\\d{1,6}([.,]\\d+)?");
    private static final Pattern INTERVAL_QUANTITY = Pattern.compile("(?<![:\\d.])\\d++(?:[.,]\\d++)++(?!:)");

    enum DateOrder {
        DMY,
        MDY
    }

    enum DecimalMark {
        POINT('.', ','),
        COMMA(',', '.');

        private final char mark;
        private final CharMatcher groupSeparators;
        private final Pattern pattern;

        DecimalMark(char mark, char groupSeparator) {
            String separators = groupSeparator + "' \u00a0\u202f";
            this.mark = mark;
            this.groupSeparators = CharMatcher.anyOf(separators);
            this.pattern = Pattern.compile(
                    "[+-]?(\\d*|[1-9]\\d{0,2}([" + separators + "]\\d{3})+)([" + mark + "]\\d*)?([eE][+-]?\\d+)?");
        }

        boolean accepts(String number) {
            return pattern.matcher(number).matches();
        }

        String normalize(String number) {
            return groupSeparators.removeFrom(number).replace(mark, '.');
        }
    }

    RegionalFormat(@Nullable DecimalMark declaredMark, @Nullable DateOrder declaredOrder, String delimiter) {
        this(declaredMark, declaredOrder, delimiter, declaredMark != null, declaredOrder != null);
    }

    /** Returns this format with the convention that {@code text} proves, if that was unknown. */
    RegionalFormat inferConvention(String text, SqlType type) {
        if (decimalMark == null && provesDecimalMark(text, type)) {
            return new RegionalFormat(
                    DecimalMark.POINT.accepts(text) ? DecimalMark.POINT : DecimalMark.COMMA,
                    dateOrder,
                    delimiter,
                    false,
                    isDateOrderDeclared);
        }
        Matcher date = YEAR_LAST_DATE.matcher(text);
        if (dateOrder == null && hasDate(type) && date.matches()) {
            if (Integer.parseInt(date.group(3)) > MONTH_COUNT) {
                return new RegionalFormat(decimalMark, DateOrder.MDY, delimiter, isDecimalMarkDeclared, false);
            }
            if (Integer.parseInt(date.group(1)) > MONTH_COUNT || isDotted(date)) {
                return new RegionalFormat(decimalMark, DateOrder.DMY, delimiter, isDecimalMarkDeclared, false);
            }
        }
        return this;
    }

    static boolean provesDecimalMark(String text, SqlType type) {
        return isNumber(type) && DecimalMark.POINT.accepts(text) != DecimalMark.COMMA.accepts(text);
    }

    /**
     * Returns {@code text} in PostgreSQL's input syntax for {@code type}, or unchanged if it is not recognized.
     *
     * @param isMarkProvedByColumn whether {@link #provesDecimalMark} holds for a value of the same column
     */
    String normalize(String text, SqlType type, boolean isMarkProvedByColumn) {
        if (isNumber(type) && !CharMatcher.inRange('0', '9').matchesAllOf(text)) {
            return type.isInteger()
                    ? normalizeInteger(text, type)
                    : normalizeNumber(text, isMarkProvedByColumn ? type.withoutTypmod() : type);
        }
        return switch (type.kind()) {
            case DATE -> normalizeDate(text);
            case TIME -> TimeSpellings.normalizeFraction(text);
            case TIMESTAMP, TIMESTAMPTZ ->
                TimeSpellings.normalizeOffset(
                        TimeSpellings.normalizeFraction(normalizeDate(TimeSpellings.separateTimeFromDate(text))));
            case INTERVAL ->
                INTERVAL_QUANTITY
                        .matcher(TimeSpellings.normalizeFraction(text))
                        .replaceAll(quantity -> normalizeNumber(quantity.group(), SqlType.NUMERIC));
            default -> text;
        };
    }

    private String normalizeInteger(String text, SqlType type) {
        try {
            BigDecimal number = new BigDecimal(normalizeNumber(text, type));
            // A spreadsheet saves a long identifier as 1.23457E+15, which has lost its last digits.
            checkArgument(
                    number.scale() >= 0 || number.precision() - number.scale() < 12,
                    "\"%s\" may have been rounded by a spreadsheet; export the column as text",
                    text);
            return Long.toString(number.longValueExact());
        } catch (NumberFormatException | ArithmeticException e) {
            return text;
        }
    }

    private String normalizeNumber(String text, SqlType type) {
        DecimalMark mark = Objects.requireNonNullElse(decimalMark, DecimalMark.POINT);
        checkUnambiguous(
                isDecimalMarkDeclared || !isAmbiguousNumber(text, type),
                text,
                "pass --decimal-mark point or --decimal-mark comma");
        return mark.accepts(text) ? mark.normalize(text) : text;
    }

    private boolean isAmbiguousNumber(String text, SqlType type) {
        if (decimalMark == null) {
            return DecimalMark.COMMA.accepts(text)
                    && (text.contains(",") || (text.contains(".") && mayHavePointAsSeparator(type)));
        }
        // A number in the other convention refutes the inference.
        DecimalMark otherMark = decimalMark == DecimalMark.POINT ? DecimalMark.COMMA : DecimalMark.POINT;
        return ((!holdsThreeDecimals(type) && text.indexOf(decimalMark.mark) >= 0) || !decimalMark.accepts(text))
                && otherMark.accepts(text);
    }

    /** Decides {@code 1.299} in a file that proves no decimal mark. Regions with a decimal comma avoid it as a delimiter. */
    private boolean mayHavePointAsSeparator(SqlType type) {
        return !holdsThreeDecimals(type) || delimiter.equals(";") || (!delimiter.equals(",") && type.typmod() < 0);
    }

    /** If not, three digits after a separator suggest thousands. */
    private static boolean holdsThreeDecimals(SqlType type) {
        return !type.isInteger() && (type.typmod() < 0 || type.scale() >= GROUP_DIGIT_COUNT);
    }

    private String normalizeDate(String text) {
        if (ISO_YEAR.matcher(text).lookingAt()) {
            return text;
        }
        checkArgument(
                !SERIAL_DATE.matcher(text).matches(),
                "\"%s\" is a spreadsheet serial number; format the column as a date before exporting",
                text);
        checkUnambiguous(!TWO_DIGIT_YEAR_DATE.matcher(text).matches(), text, "export the year with four digits");
        Matcher date = YEAR_LAST_DATE.matcher(text);
        if (date.matches()) {
            checkUnambiguous(
                    isDateOrderDeclared || !isAmbiguousDate(date), text, "pass --date-order dmy or --date-order mdy");
            return date.replaceFirst(dateOrder == DateOrder.DMY ? "$4-$3-$1$5" : "$4-$1-$3$5");
        }
        return date.usePattern(YEAR_FIRST_DATE).matches() ? date.replaceFirst("$1-$2-$3$4") : text;
    }

    /** An impossible month contradicts the inferred order, and so do dots, which suggest that the day comes first. */
    private boolean isAmbiguousDate(Matcher date) {
        int month = Integer.parseInt(date.group(dateOrder == DateOrder.DMY ? 3 : 1));
        int day = Integer.parseInt(date.group(dateOrder == DateOrder.DMY ? 1 : 3));
        return dateOrder == null
                || (month > MONTH_COUNT && day <= MONTH_COUNT)
                || (dateOrder == DateOrder.MDY && isDotted(date) && Integer.parseInt(date.group(3)) <= MONTH_COUNT);
    }

    private static boolean isDotted(Matcher date) {
        return date.group(2).contains(".");
    }

    private static boolean isNumber(SqlType type) {
        return type.isInteger() || type.isFloatingPoint() || type.is(TypeKind.NUMERIC);
    }

    private static boolean hasDate(SqlType type) {
        return type.is(TypeKind.DATE) || type.is(TypeKind.TIMESTAMP) || type.is(TypeKind.TIMESTAMPTZ);
    }
}
