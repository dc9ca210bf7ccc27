import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/**
 * For time-interfaces.sh: inserts batches of 1,000 rows with distinct keys, and prints the number of rows. The arguments are the
 * URL and whether to use autocommit, under which pgjdbc divides each batch into four transactions.
 */
final class JdbcBatches {
    static void main(String[] arguments) throws SQLException {
        URI url = URI.create(arguments[0]);
        boolean isAutoCommit = Boolean.parseBoolean(arguments[1]);
        int rowCount = 100_000;
        long runId = System.currentTimeMillis();
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() + "?sslmode=disable",
                        url.getUserInfo(),
                        System.getenv("PGPASSWORD"));
                PreparedStatement insert = connection.prepareStatement("INSERT INTO timing_events VALUES (?, ?)")) {
            connection.setAutoCommit(isAutoCommit);
            for (int id = 1; id <= rowCount; id++) {
                insert.setLong(1, id);
                insert.setLong(2, runId);
                insert.addBatch();
                if (id % 1000 == 0) {
                    insert.executeBatch();
                    if (!isAutoCommit) {
                        connection.commit();
                    }
                }
            }
        }
        IO.println(rowCount);
    }
}
