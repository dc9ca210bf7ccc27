package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.host.RaftBatch;
import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.replication.raft.RaftMessage.SnapshotChunk;
import io.lockstep.runtime.Message;
import io.lockstep.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 installs a snapshot of eight chunks. */
class SlowSnapshotTest {
    private final RaftCluster cluster = RaftCluster.startCluster(3, 1);
    private final SimulatedNetwork network = cluster.simulation.network();
    private final List<Long> sentChunkIndexes = new ArrayList<>();
    private long linkBusyUntilNanos;
    private int copiedEntryCount;

    @BeforeEach
    void replaceNode() {
        cluster.commitEntries(0, 1000);
        cluster.restartWithEmptyDisk(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 40})
    void slowLinkCarriesEachChunkOnce(int secondsPerChunk) {
        network.setInterceptor((sender, destination, message) -> {
            if (destination.nodeId() != 2) {
                return message;
            }
            if (message instanceof RaftBatch batch) {
                for (RaftMessage part : batch.messages()) {
                    copiedEntryCount += part instanceof RaftMessage.CopyResponse copy
                            ? copy.entries().size()
                            : 0;
                }
            }
            long nowNanos = cluster.simulation.nowNanos();
            linkBusyUntilNanos = Math.max(nowNanos, linkBusyUntilNanos)
                    + (recordChunk(message)
                            ? Duration.ofSeconds(secondsPerChunk).toNanos()
                            : 1);
            cluster.simulation.schedule(
                    linkBusyUntilNanos - nowNanos, () -> network.deliver(sender, destination, message));
            return null;
        });
        cluster.simulation.runUntil(() -> cluster.isConverged(0), Duration.ofSeconds(10L * secondsPerChunk + 10));

        assertThat(sentChunkIndexes).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L);
        // The chunks delay the heartbeats, so the node also asks for a copy of the log, which it cannot use yet.
        assertThat(copiedEntryCount).isZero();
    }

    @Test
    void lostChunkIsSentAgain() {
        network.setInterceptor(
                (_, _, message) -> recordChunk(message) && sentChunkIndexes.size() == 4 ? null : message);
        cluster.waitUntilConverged();

        assertThat(sentChunkIndexes).containsExactly(0L, 1L, 2L, 3L, 3L, 4L, 5L, 6L, 7L);
    }

    /** Returns whether {@code message} has a chunk. */
    private boolean recordChunk(Message message) {
        return message instanceof RaftBatch batch
                && sentChunkIndexes.addAll(batch.messages().stream()
                        .filter(SnapshotChunk.class::isInstance)
                        .map(chunk -> ((SnapshotChunk) chunk).chunkIndex())
                        .toList());
    }
}
