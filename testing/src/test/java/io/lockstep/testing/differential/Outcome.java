package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A server's response to one {@link Request}.
 *
 * @param sqlState empty after a success
 * @param messages the notices and warnings, followed by the error message
 */
record Outcome(List<Result> results, String sqlState, List<String> messages) {
    /**
     * The result of one statement.
     *
     * @param commandTag empty if the client exposes only the row count
     * @param columns the name and type of each column
     */
    record Result(String commandTag, long rowCount, String columns, List<Row> rows) {}

    /** The values of a row as text, by column name. */
    record Row(Map<String, @Nullable String> values) {
        @Nullable
        String getValue(String columnName) {
            return values.get(columnName);
        }

        /** Returns the values that must be equal on both servers. */
        String formatValues() {
            return values.entrySet().stream()
                    .filter(entry -> !entry.getKey().equals(Relation.SERIAL_COLUMN))
                    .map(entry -> Parameter.quoteLiteral(entry.getValue()))
                    .collect(Collectors.joining(", ", "(", ")"));
        }
    }

    boolean isSuccess() {
        return sqlState.isEmpty();
    }

    Outcome requireSuccess() {
        assertThat(sqlState).as("SQLSTATE of %s", messages).isEmpty();
        return this;
    }

    long countRows() {
        return results.stream().mapToLong(Result::rowCount).sum();
    }

    /** Returns whether an error or a warning says that rows stay committed although their transaction does not. */
    boolean reportsPartialCommit() {
        return messages.stream().anyMatch(message -> message.contains("(already committed: "));
    }

    /** Returns the parts that must be equal on both servers. */
    List<String> formatLines(boolean isOrdered) {
        if (!isSuccess()) {
            return List.of("SQLSTATE " + sqlState);
        }
        List<String> lines = new ArrayList<>();
        for (Result result : results) {
            lines.add("%s [%d rows] %s".formatted(result.commandTag, result.rowCount, result.columns));
            Stream<String> rows = result.rows.stream().map(Row::formatValues);
            (isOrdered ? rows : rows.sorted()).forEach(lines::add);
        }
        return lines;
    }
}
