package io.lockstep.testing.ddl;

import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** One session on a simulated or a real cluster. An error fails the run, unless it is transient or allowed. */
public interface DdlClient {
    void allowErrors(String... sqlStates);

    /** Sends {@code statements} as one query string or pipeline. */
    Response tryExecute(List<String> statements);

    /** Passes each row of a {@code COPY TO} to {@code listener}, until the statement fails. */
    void copyRows(String sql, Consumer<String> listener);

    /** Cancels whichever statement runs after a random delay. */
    void scheduleCancel(Duration maxDelay);

    void sleepUpTo(Duration maxDuration);

    /** Announces a request that a fault on this session's node should interrupt. */
    void recordTargetRequest();
}
