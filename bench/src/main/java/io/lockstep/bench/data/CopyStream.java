package io.lockstep.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lockstep.bench.data.RowGenerator.TableSource;
import io.lockstep.client.DatabaseUrl;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Copies every {@code rankStride}th group of a table over one connection. The rows of a group commit together, so after a
 * failure it connects to the next host, and repeats those groups of the failed statement that are missing.
 */
final class CopyStream {
    private static final int CHUNK_CHARACTERS = 64 << 10;

    /** A node sorts a much larger COPY on its disk. */
    private static final int STATEMENT_CHARACTERS = 2 << 20;

    private static final int MAX_CONSECUTIVE_FAILURES = 10;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final DatabaseUrl url;
    private final TableSource table;
    private final long rankStride;
    private int hostIndex;

    /** The groups before this rank have committed. */
    private long nextRank;

    /** The groups from this rank on have never been sent. */
    private long unsentRank;

    private long rowCount;
    private int failureCount;

    CopyStream(DatabaseUrl url, int hostIndex, TableSource table, long firstRank, long rankStride) {
        this.url = url;
        this.hostIndex = hostIndex;
        this.table = table;
        this.nextRank = firstRank;
        this.rankStride = rankStride;
    }

    /** Returns the number of rows. */
    long copyRows() throws SQLException, InterruptedException {
        while (nextRank <= table.groupCount()) {
            try (Connection connection = url.connect(hostIndex++);
                    Statement statement = connection.createStatement()) {
                // The first reference checks of all connections can queue for longer than the default timeout.
                statement.execute("SET lockstep.atomicity = 'per_key'; SET lockstep.wait_timeout = '1min'");
                while (nextRank <= table.groupCount()) {
                    copyNextGroups(connection);
                    failureCount = 0;
                }
            } catch (SQLException e) {
                if (++failureCount == MAX_CONSECUTIVE_FAILURES) {
                    throw e;
                }
                System.err.printf("Repeating a COPY into %s after: %s%n", table.name(), e.getMessage());
                Thread.sleep(RETRY_DELAY);
            }
        }
        return rowCount;
    }

    private void copyNextGroups(Connection connection) throws SQLException {
        StringBuilder csv = new StringBuilder();
        long rank = nextRank;
        long storedRowCount = 0;
        for (; rank < unsentRank; rank += rankStride) {
            long groupRowCount = countStoredRows(connection, rank);
            storedRowCount += groupRowCount;
            if (groupRowCount == 0) {
                table.groupWriter().accept(csv, rank);
            }
        }
        CopyIn copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + table.name() + " FROM STDIN WITH (FORMAT csv)");
        int sentCount = 0;
        do {
            for (; csv.length() < CHUNK_CHARACTERS && rank <= table.groupCount(); rank += rankStride) {
                table.groupWriter().accept(csv, rank);
            }
            unsentRank = rank;
            byte[] bytes = csv.toString().getBytes(UTF_8);
            copy.writeToCopy(bytes, 0, bytes.length);
            sentCount += csv.length();
            csv.setLength(0);
        } while (sentCount < STATEMENT_CHARACTERS && rank <= table.groupCount());
        rowCount += copy.endCopy() + storedRowCount;
        nextRank = rank;
    }

    private long countStoredRows(Connection connection, long rank) throws SQLException {
        try (PreparedStatement count = connection.prepareStatement(
                "SELECT count(*) FROM %s WHERE %s = ?".formatted(table.name(), table.keyColumn()))) {
            count.setLong(1, table.keyOfRank().applyAsLong(rank));
            try (ResultSet result = count.executeQuery()) {
                return result.next() ? result.getLong(1) : 0;
            }
        }
    }
}
