package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.postgresql.PGConnection;

/** A pgjdbc connection with short forms for assertions. */
public record SqlSession(Connection connection) implements AutoCloseable {
    public void execute(String... statements) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    /** Returns the result as {@code a,b;c,d}. */
    public String query(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            return format(result);
        }
    }

    static String format(ResultSet result) throws SQLException {
        StringJoiner rows = new StringJoiner(";");
        while (result.next()) {
            StringJoiner row = new StringJoiner(",");
            for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                row.add(result.getString(i));
            }
            rows.add(row.toString());
        }
        return rows.toString();
    }

    void assertFails(String expectedState, String sql, String... expectedMessageParts) {
        SQLException failure = Assertions.catchThrowableOfType(SQLException.class, () -> execute(sql));
        assertThat((Throwable) failure).as(sql).isNotNull();
        assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo(expectedState);
        Stream.of(expectedMessageParts)
                .forEach(part -> assertThat(failure.getMessage()).contains(part));
    }

    public String getToken() throws SQLException {
        return connection.unwrap(PGConnection.class).getParameterStatus("lockstep.token");
    }

    public void mergeToken(SqlSession other) throws SQLException {
        execute("SET lockstep.token = '" + other.getToken() + "'");
    }

    long copyIn(String sql, byte[] data) throws SQLException, IOException {
        return connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new ByteArrayInputStream(data));
    }

    byte[] copyOut(String sql) throws SQLException, IOException {
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, data);
        return data.toByteArray();
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
