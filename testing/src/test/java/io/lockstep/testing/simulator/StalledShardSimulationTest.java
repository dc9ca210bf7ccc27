package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.feed.CommitList;
import io.lockstep.controller.feed.FeedMessage.Commit;
import io.lockstep.controller.feed.FeedMessage.GroupReport;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.host.EntryBatch;
import io.lockstep.replication.host.RaftBatch;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.KeyCodec;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shard acknowledges writes that never reach the controller, and then stops. Sessions have seen those writes. */
class StalledShardSimulationTest {
    private static final int SHARD_COUNT = 64;
    private static final int STALLED_SHARD_ID = 7;
    private static final int SESSION_COUNT = 16;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(SHARD_COUNT, 3, 1, 0, 1, 2, 300));
    private long lastKey;
    private long acknowledgedCount;
    private boolean shardDown;
    private boolean stopped;

    @Test
    void otherShardsKeepCommittingAndReachingTheViews() {
        try (var _ = SimulationLogFilter.install()) {
            cluster.startNodesAndWait();
            cluster.executeAndWait(0, "CREATE TABLE events (id bigint PRIMARY KEY)");
            cluster.executeAndWait(
                    0, "CREATE MATERIALIZED VIEW event_count AS SELECT count(*) AS row_count FROM events");
            simulation.network().setInterceptor((_, _, message) -> removeStalledShard(message));
            SqlClient dependent = new SqlClient(cluster, 0);
            dependent.execute(List.of(createInsert(true)), TIMEOUT, response -> shardDown = response.isSuccess());
            simulation.runUntil(() -> shardDown, TIMEOUT);

            writeInLoop(dependent);
            IntStream.range(1, SESSION_COUNT).forEach(index -> writeInLoop(new SqlClient(cluster, index % 3)));
            simulation.runFor(Duration.ofSeconds(1));
            stopped = true;
            simulation.runFor(Duration.ofMillis(100));

            assertThat(acknowledgedCount).isGreaterThan(100L * SESSION_COUNT);
            assertThat(cluster.executeAndWait(1, "SELECT row_count FROM event_count")
                            .results()
                            .getLast())
                    .containsExactly(Long.toString(acknowledgedCount));
        }
    }

    private Message removeStalledShard(Message message) {
        return switch (message) {
            case GroupReport report -> {
                List<Commit> commits = new ArrayList<>();
                report.commits().forEach(commits::add);
                commits.removeIf(commit -> commit.shardId() == STALLED_SHARD_ID);
                yield new GroupReport(report.clusterId(), CommitList.of(commits), report.ledGroups());
            }
            case RaftBatch batch
            when shardDown ->
                new RaftBatch(
                        batch.messages().stream()
                                .filter(member -> member.groupId() != STALLED_SHARD_ID)
                                .toList(),
                        batch.round(),
                        batch.tokensByGroupId());
            case EntryBatch batch when shardDown -> readdressStalledEntries(batch);
            default -> message;
        };
    }

    /** The entries go to a group that does not exist, so that the ordinals of the others stay the same. */
    private static EntryBatch readdressStalledEntries(EntryBatch batch) {
        ByteReader input = new ByteReader(batch.entries());
        ByteWriter output = new ByteWriter();
        EntryView entry = new EntryView();
        while (input.hasRemaining()) {
            int groupId = EntryBatch.readEntry(input, entry);
            EntryBatch.writeEntry(output, groupId == STALLED_SHARD_ID ? Integer.MAX_VALUE : groupId, entry);
        }
        return new EntryBatch(batch.sequence(), batch.round(), output.toByteArray());
    }

    private void writeInLoop(SqlClient client) {
        client.execute(List.of(createInsert(false)), TIMEOUT, response -> {
            acknowledgedCount += response.isSuccess() ? 1 : 0;
            if (!stopped) {
                writeInLoop(client);
            }
        });
    }

    private Statement createInsert(boolean onStalledShard) {
        do {
            lastKey++;
        } while ((KeyCodec.partitionOfValue(lastKey, SHARD_COUNT) == STALLED_SHARD_ID) != onStalledShard);
        return new Statement("INSERT INTO events VALUES ($1)", lastKey);
    }
}
