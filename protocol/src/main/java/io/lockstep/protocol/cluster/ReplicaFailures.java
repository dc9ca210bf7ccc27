package io.lockstep.protocol.cluster;

import com.google.common.base.Ascii;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.Objects;

/** Creates and classifies the values of {@link ReplicaProgress#failure}. */
public final class ReplicaFailures {
    private static final int MAX_MESSAGE_LENGTH = 400;

    /** Once a step has run for this long, a rebuild starts beside it. */
    public static final int SLOW_STEP_SECONDS = 20;

    /** Reported by a view replica that only lacks a recent enough state. */
    public static final SqlError INPUT_EXPIRED = create("its input is no longer retained");

    private ReplicaFailures() {}

    /** Returns a failure that a sibling's state or a rebuild is expected to repair. */
    public static SqlError create(String reason) {
        return new SqlError(SqlState.CANNOT_CONNECT_NOW, Ascii.truncate(reason, MAX_MESSAGE_LENGTH, "..."));
    }

    /** Returns the error of {@code cause} if it names an exceeded limit, and otherwise the result of {@link #create}. */
    public static SqlError convert(Throwable cause) {
        return cause instanceof SqlException e && isLimitExceeded(e.error())
                ? e.error()
                : create(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }

    /** Returns the report of a replica that still runs, but so slowly that a rebuild may overtake it. */
    public static SqlError createSlowStep(long cut, long minDurationSeconds) {
        return new SqlError(
                SqlState.LOCK_NOT_AVAILABLE,
                "cut " + cut + " has been running for more than " + minDurationSeconds + " s");
    }

    /** Returns whether the data caused {@code failure}, so that a rebuild succeeds only after the data has changed. */
    public static boolean isLimitExceeded(SqlError failure) {
        return switch (failure.sqlState()) {
            case SqlState.DISK_FULL, SqlState.OUT_OF_MEMORY, SqlState.PROGRAM_LIMIT_EXCEEDED -> true;
            default -> false;
        };
    }

    public static boolean isSlowStep(SqlError failure) {
        return failure.sqlState().equals(SqlState.LOCK_NOT_AVAILABLE);
    }

    /** Returns whether {@code failure} is {@link #INPUT_EXPIRED}, with or without the name of its replica. */
    public static boolean isInputExpired(SqlError failure) {
        return failure.message().endsWith(INPUT_EXPIRED.message());
    }
}
