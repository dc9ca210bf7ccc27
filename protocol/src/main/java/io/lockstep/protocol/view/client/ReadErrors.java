package io.lockstep.protocol.view.client;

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
            case EXPIRED, RETIRED ->
                new SqlError(SqlState.SNAPSHOT_TOO_OLD, subject + " no longer has cut " + cut)
                        .withHint("Retry the statement or transaction.");
            case UNAVAILABLE -> new SqlError(SqlState.CANNOT_CONNECT_NOW, "no replica of " + subject + " is available");
            case OVERLOADED ->
                new SqlError(SqlState.INSUFFICIENT_RESOURCES, "too many reads are waiting for " + subject);
        };
    }
}
