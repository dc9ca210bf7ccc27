import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;

/** For time-interfaces.sh: inserts batches of 1,000 rows with distinct keys, and prints the number of rows. */
final class JdbcBatches {
    static void main(String[] arguments) throws SQLException {
        URI url = URI.create(arguments[0]);
        int rowCount = 200_000;
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() + "?sslmode=disable",
                        url.getUserInfo(),
                        System.getenv("PGPASSWORD"));
                Statement setup = connection.createStatement();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO timing_events VALUES (?, 0)")) {
            setup.execute("SET lockstep.atomicity = 'per_key'");
            for (int id = 1; id <= rowCount; id++) {
                insert.setLong(1, id);
                insert.addBatch();
                if (id % 1000 == 0) {
                    insert.executeBatch();
                }
            }
        }
        IO.println(rowCount);
    }
}
