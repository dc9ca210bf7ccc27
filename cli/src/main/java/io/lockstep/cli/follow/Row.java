package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The values of a row as text.
 *
 * @param unchangedIndexes the columns that an update has not sent, because they are stored out of line (TOAST) and kept their value
 */
record Row(@Nullable String[] values, BitSet unchangedIndexes) {
    private static final Pattern NUMBER = Pattern.compile("[0-9][0-9.eE+-]*");

    static Row createFrom(List<@Nullable String> values) {
        return new Row(values.toArray(String[]::new), new BitSet(0));
    }

    static Row readFrom(ResultSet result, int columnCount) throws SQLException {
        @Nullable String[] values = new String[columnCount];
        for (int i = 0; i < columnCount; i++) {
            values[i] = result.getString(i + 1);
        }
        return new Row(values, new BitSet(0));
    }

    boolean isComplete() {
        return unchangedIndexes.isEmpty();
    }

    List<String> selectKey(int[] keyIndexes) {
        return Arrays.stream(keyIndexes)
                .mapToObj(index -> requireNonNull(values[index]))
                .toList();
    }

    /** Returns the values in a form that is equal on both servers, which print a few floating-point values with different digits. */
    List<@Nullable String> normalizeValues(SourceTable table) {
        @Nullable String[] result = values.clone();
        for (int i = 0; i < result.length; i++) {
            SourceTable.Column column = table.columns().get(i);
            String value = result[i];
            if (value != null && column.isFloatingPoint()) {
                boolean isReal = column.castType().startsWith("real");
                result[i] = NUMBER.matcher(value)
                        .replaceAll(number -> isReal
                                ? Float.toString(Float.parseFloat(number.group()))
                                : Double.toString(Double.parseDouble(number.group())));
            }
        }
        return Arrays.asList(result);
    }

    /** Takes the unchanged values from the {@code previous} version, as far as that has them. */
    Row completeFrom(@Nullable Row previous) {
        if (previous == null || isComplete()) {
            return this;
        }
        Row result = new Row(values.clone(), (BitSet) unchangedIndexes.clone());
        unchangedIndexes.stream().forEach(index -> result.values[index] = previous.values[index]);
        result.unchangedIndexes.and(previous.unchangedIndexes);
        return result;
    }

    int estimateBytes() {
        int byteCount = 0;
        for (String value : values) {
            byteCount += 48 + (value == null ? 0 : value.length());
        }
        return byteCount;
    }
}
