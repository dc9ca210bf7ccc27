package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.host.EntryBatch;
import io.lockstep.replication.host.RaftBatch;
import io.lockstep.replication.raft.RaftMessage.Append;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 leads group 0 at the start of each test. */
class EntryBatchTest {
    private static final int GROUP_COUNT = 12;
    private static final int LINK_COUNT = 6;

    private final RaftCluster cluster = new RaftCluster(1, 3, GROUP_COUNT);
    private final SimulatedNetwork network = cluster.simulation.network();

    @BeforeEach
    void startCluster() {
        cluster.options = ReplicationOptions.forMemoryBudget(64 << 20);
        cluster.startStoppedNodes();
        cluster.waitUntilConverged();
        runForMillis(500);
    }

    @Test
    void allGroupsShareOneBatchAndOneAcknowledgementPerLink() {
        List<Message> messages = new ArrayList<>();
        network.setInterceptor((_, _, message) -> {
            messages.add(message);
            return message instanceof RaftBatch ? null : message;
        });
        List<LogPosition> positions = IntStream.range(0, 10 * GROUP_COUNT)
                .mapToObj(i -> cluster.proposeRandomCommand(cluster.waitForLeader(i % GROUP_COUNT)))
                .toList();
        runForMillis(10);

        assertThat(IntStream.range(0, positions.size()))
                .allMatch(i -> cluster.histories.get(i % GROUP_COUNT).contains(positions.get(i)));
        assertThat(messages).filteredOn(EntryBatch.class::isInstance).hasSize(LINK_COUNT);
        assertThat(messages)
                .filteredOn(EntryBatch.Acknowledgement.class::isInstance)
                .hasSize(LINK_COUNT);
    }

    @Test
    void batchIsAcknowledgedOnlyAfterItsFsync() {
        List.of(1, 2).forEach(nodeId -> {
            cluster.simulation.node(nodeId).setHaltHandler(_ -> {});
            cluster.simulation.node(nodeId).disk().setFailNextSync(true);
        });
        LogPosition position = proposeCommand();
        runForMillis(500);

        assertThat(isCommitted(position)).isFalse();
    }

    @Test
    void refusedEntryDoesNotCommitUntilAnAppendHasRepeatedIt() {
        network.setInterceptor((_, _, _) -> null);
        proposeCommand();
        runForMillis(10);
        network.setInterceptor((_, _, message) -> message instanceof RaftBatch ? null : message);
        LogPosition afterGap = proposeCommand();
        runForMillis(10);
        assertThat(isCommitted(afterGap)).isFalse();

        network.setInterceptor(SimulatedNetwork.Interceptor.NONE);
        runForMillis(200);
        assertThat(isCommitted(afterGap)).isTrue();
    }

    @Test
    void acknowledgementForAnEarlierProcessCommitsNothing() {
        List<Runnable> redeliveries = new ArrayList<>();
        network.setInterceptor((sender, destination, message) -> {
            if (message instanceof EntryBatch.Acknowledgement) {
                redeliveries.add(() -> network.deliver(sender, destination, message));
            }
            return message;
        });
        cluster.commitEntries(0, 3);
        cluster.restartNode(0);
        cluster.simulation.runUntil(
                () -> {
                    cluster.findLeader(0).ifPresent(leader -> leader.transferLeadership(0));
                    return cluster.findReplica(0, 0).isLeader();
                },
                RaftCluster.TIMEOUT);
        runForMillis(500);

        network.setInterceptor((_, _, _) -> null);
        LogPosition position = proposeCommand();
        runForMillis(10);
        assertThat(redeliveries).isNotEmpty();
        redeliveries.forEach(Runnable::run);
        runForMillis(10);
        assertThat(isCommitted(position)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, 1, true",
        "2, 0, 1, false",
        "0, -1, 1, false",
        "0, 1, 1, false",
        "0, 0, 0, false",
        "0, 0, 2, false"
    })
    void followerAcceptsOnlyTheNextEntryOfItsLeadersTerm(
            int senderId, int termDifference, int indexDifference, boolean expectsAcceptance) {
        List<EntryBatch.Acknowledgement> acknowledgements = new ArrayList<>();
        network.setInterceptor((_, _, message) -> {
            if (message instanceof EntryBatch.Acknowledgement acknowledgement) {
                acknowledgements.add(acknowledgement);
            }
            return null;
        });
        LogPosition last = cluster.findReplica(1, 0).lastPosition();
        ByteWriter entries = new ByteWriter();
        var entry = new LogEntry(last.term() + termDifference, last.index() + indexDifference, new byte[1], null);
        EntryBatch.writeEntry(entries, 0, EntryView.of(entry));
        network.deliver(new Address(senderId, 0, 1), new Address(1, 0, 1), new EntryBatch(0, 0, entries.toByteArray()));
        runForMillis(10);

        assertThat(acknowledgements).hasSize(1);
        assertThat(acknowledgements.getFirst().refusedOrdinals()).hasSize(expectsAcceptance ? 0 : 1);
    }

    @Test
    void unacknowledgedBytesAreBoundedAndBatchingResumesAfterTheirLoss() {
        List<EntryBatch> lostBatches = new ArrayList<>();
        network.setInterceptor((_, destination, message) -> {
            if (destination.nodeId() == 2 && message instanceof EntryBatch batch) {
                lostBatches.add(batch);
            }
            return destination.nodeId() == 2 ? null : message;
        });
        IntStream.range(0, 1000).forEach(_ -> cluster.findReplica(0, 0).propose(new byte[8 << 10]));
        runForMillis(100);
        assertThat(lostBatches.stream()
                        .mapToInt(batch -> batch.entries().length)
                        .sum())
                .isBetween(1 << 20, 3 << 20);

        network.setInterceptor(SimulatedNetwork.Interceptor.NONE);
        runForMillis(2000);
        network.setInterceptor((_, _, message) -> hasAppendedEntries(message) ? null : message);
        LogPosition position = proposeCommand();
        runForMillis(10);
        assertThat(cluster.findReplica(2, 0).lastPosition()).isEqualTo(position);
    }

    @Test
    void followersApplyTheFirstEntryOfANewLeaderWithoutWaitingForATick() {
        assertThat(cluster.findReplica(0, 0).transferLeadership(2)).isTrue();
        cluster.simulation.runUntil(cluster.findReplica(2, 0)::isLeader, RaftCluster.TIMEOUT);
        runForMillis(2);

        assertThat(cluster.findReplica(0, 0).appliedPosition())
                .isEqualTo(cluster.findReplica(2, 0).lastPosition());
    }

    private static boolean hasAppendedEntries(Message message) {
        return message instanceof RaftBatch batch
                && batch.messages().stream()
                        .anyMatch(member -> member instanceof Append append
                                && !append.entries().isEmpty());
    }

    private LogPosition proposeCommand() {
        return cluster.proposeRandomCommand(cluster.findReplica(0, 0));
    }

    private boolean isCommitted(LogPosition position) {
        return cluster.histories.getFirst().contains(position);
    }

    private void runForMillis(long millis) {
        cluster.simulation.runFor(Duration.ofMillis(millis));
    }
}
