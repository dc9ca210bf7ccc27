package io.lockstep.protocol.view.client;

import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;

/** The errors that SQL clients see when no replica answers. */
final class ReadErrors {
    static final SqlError TOO_MANY_FORWARDED_READS = new SqlError(
                    SqlState.INSUFFICIENT_RESOURCES, "too many reads are waiting for view replicas on other nodes")
            .withHint("Retry later, add view nodes, or use a driver that routes reads.");

    private ReadErrors() {}

    static SqlError create(ViewMessage.Reason reason, String subject, long cut) {
        return switch (reason) {
            case BEHIND, LAGGING ->
                new SqlError(SqlState.LOCK_NOT_AVAILABLE, "timed out waiting for " + subject + " to reach cut " + cut)
                        .withHint("Retry, or raise lockstep.wait_timeout. lockstep.view_positions shows the lag.");
            case FAR_BEHIND ->
                new SqlError(
                                SqlState.LOCK_NOT_AVAILABLE,
                                subject + " has not reached cut " + cut
                                        + ", and lags by more than lockstep.wait_timeout")
                        .withHint(
                                "Retry later, or raise lockstep.wait_timeout. lockstep.view_positions shows the lag.");
            case EXPIRED, RETIRED ->
                new SqlError(SqlState.SNAPSHOT_TOO_OLD, subject + " no longer has cut " + cut)
                        .withHint("Retry the statement or transaction.");
            case UNAVAILABLE -> new SqlError(SqlState.CANNOT_CONNECT_NOW, "no replica of " + subject + " is available");
            case OVERLOADED ->
                new SqlError(SqlState.INSUFFICIENT_RESOURCES, "too many reads are waiting for " + subject);
        };
    }

    static SqlError createFanOutRefusal(String viewName, long delayMillis) {
        return new SqlError(
                        SqlState.LOCK_NOT_AVAILABLE,
                        "view \"" + viewName + "\" cannot catch up within lockstep.wait_timeout")
                .withDetail("It is rewriting the rows of a changed flat column, which will take about " + delayMillis
                        + " ms more.")
                .withHint("Retry later, or raise lockstep.wait_timeout.");
    }

    /** Explains {@code error} by the {@code failure} of the view's dataflow. Only an exceeded limit changes its SQLSTATE. */
    static SqlError addCause(SqlError error, String viewName, SqlError failure) {
        return ReplicaFailures.isLimitExceeded(failure)
                ? new SqlError(
                                failure.sqlState(),
                                "view \"" + viewName + "\" cannot be maintained: " + failure.message())
                        .withHint("Correct the data or add resources. An automatic rebuild starts within five minutes.")
                : error.withDetail("The view is being rebuilt: " + failure.message() + ".");
    }
}
