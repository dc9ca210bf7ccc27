package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of a row as text.
 *
 * @param unchangedIndexes the columns that an update has not sent, because they are stored out of line (TOAST) and kept their value
 */
record Row(@Nullable String[] values, BitSet unchangedIndexes) {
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
