package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.util.List;

/** A session whose calls run the simulation until they are answered. A result is {@code a,b;c,d} or {@code ERROR 42P01}. */
final class ScriptedSession {
    private final Simulation simulation;
    private final SqlClient client;
    private Response response;

    ScriptedSession(SimulatedCluster cluster, int nodeId) {
        simulation = cluster.simulation();
        client = new SqlClient(cluster, nodeId);
    }

    /** Sends each of {@code queries} as one simple query, fails unless it succeeds, and returns the last result. */
    String execute(String... queries) {
        String result = "";
        for (String sql : queries) {
            result = query(sql);
            assertThat(response.isSuccess()).as("%s: %s", sql, response).isTrue();
        }
        return result;
    }

    /** Returns the result of the last statement of {@code sql}, or the error. */
    String query(String sql) {
        sendQuery(sql);
        return awaitResult();
    }

    int queryInt(String sql) {
        return Integer.parseInt(execute(sql));
    }

    int findKeyOfShard(int shardId) {
        return queryInt("SELECT min(g) FROM generate_series(1, 999) g WHERE lockstep.shard_of(g) = " + shardId);
    }

    void sendQuery(String sql) {
        sendMessages(new FrontendMessages().addQuery(sql));
    }

    void sendMessages(FrontendMessages messages) {
        response = null;
        client.sendRequest(messages, SqlClient.NO_TIMEOUT, received -> response = received);
    }

    void cancelStatement() {
        client.sendCancelRequest();
    }

    void finishCopy() {
        client.continueRequest(new FrontendMessages().addCopyDone());
    }

    boolean hasResponse() {
        return response != null;
    }

    String awaitResult() {
        simulation.runUntil(this::hasResponse, SimulatedCluster.RECOVERY_TIMEOUT);
        if (!response.isSuccess()) {
            return "ERROR " + response.sqlState();
        }
        return response.results().isEmpty()
                ? ""
                : String.join(";", response.results().getLast());
    }

    /** Returns the value of {@code lockstep.token} in the last ParameterStatus. */
    String getReportedToken() {
        return client.token();
    }

    String getErrorMessage() {
        return response.message();
    }

    List<Integer> getDescribedColumnCounts() {
        return client.getDescribedColumnCounts();
    }

    void close() {
        client.close();
    }
}
