package io.lockstep.bench.data;

import static com.google.common.base.Preconditions.checkState;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/** Lets the processes of one load wait for each other, through a table in the database that they fill. */
final class LoadBarrier {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final String UNDEFINED_TABLE = "42P01";

    private final Connection connection;
    private final Loader.Share share;
    private int stepNumber;

    LoadBarrier(Connection connection, Loader.Share share) {
        this.connection = connection;
        this.share = share;
    }

    /** Process 0 calls it once it has created the schema, and the others wait for that. */
    void open() throws SQLException, InterruptedException {
        if (share.processCount() > 1 && share.processIndex() == 0) {
            executeSql("CREATE TABLE load_steps (step int, process_index int, PRIMARY KEY (step, process_index))");
        }
        while (share.processCount() > 1) {
            try {
                countArrivals();
                return;
            } catch (SQLException e) {
                if (!UNDEFINED_TABLE.equals(e.getSQLState())) {
                    throw e;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Returns once all processes have finished this step. After the last step only process 0 waits, and drops the table. */
    void finishStep(boolean isLast) throws SQLException, InterruptedException {
        if (share.processCount() == 1) {
            return;
        }
        executeSql("INSERT INTO load_steps VALUES (" + stepNumber + ", " + share.processIndex() + ")");
        if (isLast && share.processIndex() > 0) {
            return;
        }
        while (countArrivals() < share.processCount()) {
            Thread.sleep(POLL_INTERVAL);
        }
        stepNumber++;
        if (isLast) {
            executeSql("DROP TABLE load_steps");
        }
    }

    private long countArrivals() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT count(*) FROM load_steps WHERE step = " + stepNumber)) {
            checkState(rows.next(), "count(*) returned no row");
            return rows.getLong(1);
        }
    }

    private void executeSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
