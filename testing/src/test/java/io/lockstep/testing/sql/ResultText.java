package io.lockstep.testing.sql;

import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.stream.Stream;

/** Formats JDBC results as text, so that a comparison of two servers shows a readable difference. */
public final class ResultText {
    private ResultText() {}

    /** Returns the name and type of each column. */
    public static String formatColumns(ResultSetMetaData columns) throws SQLException {
        StringBuilder text = new StringBuilder();
        for (int i = 1; i <= columns.getColumnCount(); i++) {
            text.append(columns.getColumnLabel(i))
                    .append(' ')
                    .append(columns.getColumnTypeName(i))
                    .append('|');
        }
        return text.toString();
    }

    /** Returns a line per row, without the columns {@code ignoredLabels}, and closes {@code rows}. */
    public static String formatRows(ResultSet rows, String... ignoredLabels) throws SQLException {
        try (rows) {
            ResultSetMetaData columns = rows.getMetaData();
            StringBuilder text = new StringBuilder();
            while (rows.next()) {
                text.append('\n');
                for (int i = 1; i <= columns.getColumnCount(); i++) {
                    if (Stream.of(ignoredLabels).noneMatch(columns.getColumnLabel(i)::equalsIgnoreCase)) {
                        text.append(rows.getString(i)).append('|');
                    }
                }
            }
            return text.toString();
        }
    }
}
