package io.lockstep.testing.simulator.feature;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lockstep.simulation.SimulatedThread;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.FrontendMessages;
import io.lockstep.testing.simulator.SqlClient;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One session of a workload. An error fails the run, unless a fault explains it or the session has allowed it. */
final class BlockingClient {
    static final String APPLICATION_NAME = "simulation";

    private static final Logger LOG = LoggerFactory.getLogger(BlockingClient.class);
    private static final int MAX_DESCRIPTION_LENGTH = 600;

    private final WorkloadContext context;
    private final Simulation simulation;
    private final SimulatedThread thread;
    private final int nodeId;
    private final SqlClient connection;
    private final Duration responseTimeout;
    private final Set<String> allowedErrors = new HashSet<>();
    private final Set<String> transientErrors = new HashSet<>();
    private Object lastRequest;

    static final class RequestFailedException extends RuntimeException {
        final Response response;

        RequestFailedException(Response response) {
            this.response = response;
        }
    }

    BlockingClient(WorkloadContext context, SimulatedThread thread, int nodeId) {
        this.context = context;
        this.thread = thread;
        this.nodeId = nodeId;
        simulation = context.cluster.simulation();
        connection = new SqlClient(context.cluster, nodeId, "-c application_name=" + APPLICATION_NAME);
        // Without a timeout, a request that is never answered becomes a liveness failure.
        boolean hasTimeout = context.allowsTransientErrors() && simulation.drawBoolean(0.6);
        responseTimeout = hasTimeout
                ? Duration.ofMillis(simulation.drawElement(List.of(20, 1000, 1000, 3000)))
                : SqlClient.NO_TIMEOUT;
    }

    SqlClient connection() {
        return connection;
    }

    int getNodeId() {
        return nodeId;
    }

    void allowErrors(String... sqlStates) {
        Collections.addAll(allowedErrors, sqlStates);
    }

    /** Allows {@code sqlState} only once a fault explains it. */
    void allowTransientError(String sqlState) {
        transientErrors.add(sqlState);
    }

    /** Returns the rows of the last statement. An allowed error ends the session. */
    List<String> executeSql(String... statements) {
        return requireSuccess(tryExecuteSql(statements)).results().getLast();
    }

    List<String> queryRows(String sql, long... parameters) {
        return requireSuccess(tryExecute(List.of(new Statement(sql, parameters))))
                .results()
                .getLast();
    }

    String queryValue(String sql, long... parameters) {
        return Iterables.getOnlyElement(queryRows(sql, parameters));
    }

    Response tryExecuteSql(String... statements) {
        return tryExecute(Arrays.stream(statements).map(Statement::new).toList());
    }

    Response tryExecute(List<Statement> statements) {
        return awaitResponse(
                Lists.transform(statements, Statement::inlineParameters),
                onResponse -> connection.execute(statements, responseTimeout, onResponse));
    }

    Response trySend(String description, FrontendMessages messages) {
        return awaitResponse(description, onResponse -> connection.sendRequest(messages, responseTimeout, onResponse));
    }

    /** Cancels whichever statement runs after a random delay. */
    void scheduleCancel(Duration maxDelay) {
        allowErrors("57014");
        simulation.schedule(simulation.random().nextLong(maxDelay.toNanos()), connection::sendCancelRequest);
    }

    void sleepUpTo(Duration maxDuration) {
        thread.sleep(Duration.ofNanos(simulation.random().nextLong(maxDuration.toNanos())));
    }

    /** Sometimes waits long enough for a fault to meet what this session has open. */
    void pauseWithProbability(double probability) {
        if (simulation.drawBoolean(probability)) {
            sleepUpTo(Duration.ofMillis(500L * context.faults.getTimeScale()));
        }
    }

    static Response requireSuccess(Response response) {
        if (!response.isSuccess()) {
            throw new RequestFailedException(response);
        }
        return response;
    }

    @Override
    public String toString() {
        return abbreviate(lastRequest) + " through node " + nodeId;
    }

    private Response awaitResponse(Object request, Consumer<Consumer<Response>> send) {
        lastRequest = request;
        long startMillis = Duration.ofNanos(simulation.nowNanos()).toMillis();
        Response response = thread.awaitResult(send);
        if (LOG.isDebugEnabled()) {
            LOG.debug(
                    "From {} to {} ms: {} returned {}",
                    startMillis,
                    Duration.ofNanos(simulation.nowNanos()).toMillis(),
                    this,
                    abbreviate(response));
        }
        checkState(
                response.isSuccess()
                        || allowedErrors.contains(response.sqlState())
                        || (transientErrors.contains(response.sqlState()) && context.allowsTransientErrors())
                        || ("53200".equals(response.sqlState()) && context.allowsMemoryErrors())
                        || (response.isTransientError() && (context.allowsTransientErrors() || isOverload(response))),
                "unexpected error %s (%s) for %s",
                response.sqlState(),
                response.message(),
                this);
        return response;
    }

    /** Small memory budgets cause overload without any fault. After a partial commit its code is {@code 08007}. */
    private static boolean isOverload(Response response) {
        return response.sqlState().equals("53000")
                || Objects.toString(response.message()).contains("overloaded");
    }

    private static String abbreviate(Object value) {
        return Ascii.truncate(String.valueOf(value), MAX_DESCRIPTION_LENGTH, "...");
    }
}
