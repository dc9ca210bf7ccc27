package io.lockstep.cli.transfer;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import io.lockstep.client.DatabaseUrl;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Repeats work that may be repeated, on the next host, when a node fails or is overloaded. One thread uses it. */
public final class RetryingConnection implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /** Lost connections, lack of resources, shutdowns, timeouts of waits, a busy replication slot, deadlocks, and conflicts with schema changes. */
    private static final Pattern TRANSIENT_STATES = Pattern.compile("08...|53...|57P0[123]|55P03|55006|40001|40P01");

    public interface Work<T> {
        T run(Database database) throws IOException, SQLException;
    }

    private final DatabaseUrl url;
    private int hostIndex;
    private @Nullable Database database;

    public RetryingConnection(DatabaseUrl url, int hostIndex) {
        this.url = url;
        this.hostIndex = hostIndex;
    }

    public static boolean isTransient(SQLException error) {
        return TRANSIENT_STATES
                .matcher(Strings.nullToEmpty(error.getSQLState()))
                .matches();
    }

    /** Gives up on a failure that comes {@link Database#WAIT_TIMEOUT} or more after the first. */
    public <T> T run(Work<T> work) throws IOException, SQLException, InterruptedException {
        Stopwatch sinceFirstFailure = Stopwatch.createUnstarted();
        while (true) {
            try {
                if (database == null) {
                    database = Database.connect(url, hostIndex);
                }
                return work.run(database);
            } catch (SQLException e) {
                close();
                if (!isTransient(e) || sinceFirstFailure.elapsed().compareTo(Database.WAIT_TIMEOUT) > 0) {
                    throw e;
                }
                if (!sinceFirstFailure.isRunning()) {
                    sinceFirstFailure.start();
                }
                hostIndex++;
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    @Override
    public void close() throws SQLException {
        Database closed = database;
        database = null;
        if (closed != null) {
            closed.close();
        }
    }
}
