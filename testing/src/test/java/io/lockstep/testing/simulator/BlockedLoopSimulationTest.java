package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.work.LongTask;
import io.lockstep.runtime.work.TaskOwner;
import io.lockstep.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request blocks the event loop of a leader. A simulated task takes no time, so the test pauses the loop and acts as its watchdog. */
class BlockedLoopSimulationTest extends ScriptedSimulationBase {
    private static final String DESCRIPTION = "the next leader has run the request";

    private record BlockingRequest(Address leader, TaskOwner owner) {}

    @ParameterizedTest
    @CsvSource({
        "INSERT INTO items VALUES (1) RETURNING 1, false, 1",
        "INSERT INTO items VALUES (1) RETURNING 1, true, ERROR 54000",
        "CREATE SEQUENCE ids, false, ''",
        "CREATE SEQUENCE ids, true, ERROR 08007"
    })
    void nextLeaderRunsTheRequestOnlyIfItsTaskEnds(String sql, boolean isStuck, String expectedResult) {
        ScriptedSession session = startClusterWithGateway();
        SimulatedNode leader = sendBlockingRequest(session, sql, isStuck);
        assertThat(session.hasResponse()).as(DESCRIPTION).isFalse();
        leader.kill();

        assertThat(session.awaitResult()).isEqualTo(expectedResult);
        openSession(GATEWAY_ID).execute("DELETE FROM items WHERE k = 1", "CREATE SEQUENCE later_ids");
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, ERROR 40001"})
    void transactionOutlastsABlockedLeaderOnlyIfItsLoopIsReportedAsBusy(boolean isReported, String expectedResult) {
        ScriptedSession session = startClusterWithGateway();
        session.execute("CREATE TABLE items (k int, id int, PRIMARY KEY (k, id))");
        int shardId = session.queryInt("SELECT lockstep.shard_of(1)");
        runForSeconds(10);
        session.execute("BEGIN", "INSERT INTO items VALUES (1, 0) RETURNING id");
        session.sendQuery("INSERT INTO items VALUES (1, 1) RETURNING id");
        Address leader = blockLoopAtNextRequest(shardId).leader();
        var process = simulation.node(leader.nodeId()).process();
        for (int checkCount = 0; checkCount < 25; checkCount++) {
            simulation.runFor(Duration.ofMillis(100));
            if (isReported) {
                process.loop(leader.lane() + 1).taskTracker().reportBusyLoop();
            }
        }
        process.loop(leader.lane()).resume();

        assertThat(session.awaitResult()).isEqualTo(expectedResult);
    }

    /** Returns the leader whose loop {@code sql} has blocked for 8 s. */
    private SimulatedNode sendBlockingRequest(ScriptedSession session, String sql, boolean isStuck) {
        session.execute("CREATE TABLE items (k int PRIMARY KEY)");
        int shardId = session.queryInt("SELECT lockstep.shard_of(1)");
        runForSeconds(10);
        session.sendQuery(sql);
        BlockingRequest request = blockLoopAtNextRequest(shardId);
        SimulatedNode leader = simulation.node(request.leader().nodeId());
        for (int checkCount = 0; checkCount < 80; checkCount++) {
            simulation.runFor(Duration.ofMillis(100));
            leader.process()
                    .loop(request.leader().lane() + 1)
                    .taskTracker()
                    .reportLongTask(new LongTask(request.owner(), isStuck && checkCount == 79));
        }
        return leader;
    }

    private BlockingRequest blockLoopAtNextRequest(int shardId) {
        List<BlockingRequest> requests = new ArrayList<>();
        simulation.network().setInterceptor((sender, destination, message) -> {
            TaskOwner owner = findOwner(message, shardId);
            if (owner != null && sender.nodeId() == GATEWAY_ID && requests.isEmpty()) {
                requests.add(new BlockingRequest(destination, owner));
                simulation
                        .node(destination.nodeId())
                        .process()
                        .loop(destination.lane())
                        .pause();
            }
            return message;
        });
        simulation.runUntil(() -> !requests.isEmpty(), Duration.ofSeconds(5));
        return requests.getFirst();
    }

    private static TaskOwner findOwner(Message message, int shardId) {
        return switch (message) {
            // The gateway has sent no earlier request to a shard.
            case ShardMessage.RequestBatch batch -> new TaskOwner.ShardRequest(batch.clientId(), shardId, 1);
            case RpcEndpoint.Request envelope
            when envelope.body() instanceof ControllerMessage.Execute execute ->
                new TaskOwner.ControllerRequest(execute.requestId());
            default -> null;
        };
    }
}
