package io.lockstep.cli.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/** Runs statements with parameters, on the source or on the cluster. */
final class Sql {
    private static final int FETCH_ROW_COUNT = 2000;

    interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    interface RowConsumer {
        void accept(Row row) throws SQLException;
    }

    private Sql() {}

    static void execute(Connection connection, String sql, @Nullable Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            bindParameters(statement, parameters);
            statement.execute();
        }
    }

    static <T> List<T> query(Connection connection, RowReader<T> reader, String sql, @Nullable Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return query(statement, reader, parameters);
        }
    }

    static <T> List<T> query(PreparedStatement statement, RowReader<T> reader, @Nullable Object[] parameters)
            throws SQLException {
        bindParameters(statement, parameters);
        List<T> results = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery()) {
            while (rows.next()) {
                results.add(reader.readRow(rows));
            }
        }
        return results;
    }

    static List<String> queryTexts(Connection connection, String sql, @Nullable Object... parameters)
            throws SQLException {
        return query(connection, row -> row.getString(1), sql, parameters);
    }

    /** Streams the rows of {@code query}. The connection must not be in auto-commit mode. */
    static void scanRows(Connection connection, String query, RowConsumer consumer) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(FETCH_ROW_COUNT);
            try (ResultSet rows = statement.executeQuery(query)) {
                int columnCount = rows.getMetaData().getColumnCount();
                while (rows.next()) {
                    consumer.accept(Row.readFrom(rows, columnCount));
                }
            }
        }
    }

    static void bindParameters(PreparedStatement statement, @Nullable Object[] parameters) throws SQLException {
        for (int i = 0; i < parameters.length; i++) {
            statement.setObject(i + 1, parameters[i]);
        }
    }

    static String quoteLiteral(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    static long parseLsn(String text) {
        return LogSequenceNumber.valueOf(text).asLong();
    }

    static String formatLsn(long lsn) {
        return LogSequenceNumber.valueOf(lsn).asString();
    }

    static String loadQuery(String fileName) {
        try {
            return Resources.toString(Resources.getResource(Sql.class, fileName), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
