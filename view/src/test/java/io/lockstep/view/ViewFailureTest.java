package io.lockstep.view;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replicas that cannot be loaded or maintained report that, and leave their node running. */
class ViewFailureTest {
    @Test
    void quarantinedReplicaDeletesItsStateWithoutLoadingIt() {
        var views = new SimulatedViews(1, 64 << 10);
        views.writeFor(Duration.ofSeconds(3));
        SqlError failure = ReplicaFailures.create("loading it has ended the process");
        views.admission = _ -> new ReplicaAdmission.Quarantine(failure);

        views.simulation.node(0).crash();
        views.startViewNode(0);
        views.writeFor(Duration.ofSeconds(3));

        assertThat(views.findProgress(0).orElseThrow().failure()).isEqualTo(failure);
        assertThat(views.simulation.node(0).disk().list("views")).isEmpty();
        assertThat(views.isCaughtUp(0)).isTrue();
        assertThat(views.read(0, ReadRequest.ofPartition(0, views.writeCut(1))).failure())
                .isNull();
    }

    @Test
    void replicaWhoseDirectoryExceedsItsNodeIsCopiedWithBackoff() {
        var views = new SimulatedViews(1, 256 << 20);
        views.simulation.node(0).crash();
        views.startViewNode(0, 4 << 20);
        views.awaitLatestCut(0);

        views.appendCut(createFramesWithLongCommonKeyPrefix(views.model.getLatestCut() + 1));
        views.simulation.runFor(Duration.ofMinutes(2));

        assertThat(requireNonNull(views.findProgress(0).orElseThrow().failure()).sqlState())
                .isEqualTo(SqlState.OUT_OF_MEMORY);
        assertThat(views.simulation
                        .node(0)
                        .process()
                        .metrics()
                        .counter("lockstep.view.corruptions")
                        .count())
                .isBetween(3.0, 11.0);
        assertThat(views.isCaughtUp(0)).isTrue();
        assertThat(views.findProgress(1).orElseThrow().failure()).isNull();
    }

    @Test
    void cutThatWouldFillDiskFailsOnlyThatReplica() {
        var views = new SimulatedViews(1, 256 << 20);
        views.simulation.node(0).disk().setUsableBytes(10 << 20);

        views.appendCut(createFramesWithLongCommonKeyPrefix(views.model.getLatestCut() + 1));
        views.simulation.runUntil(() -> views.findProgress(0).orElseThrow().failure() != null, SimulatedViews.TIMEOUT);

        assertThat(requireNonNull(views.findProgress(0).orElseThrow().failure()).sqlState())
                .isEqualTo(SqlState.DISK_FULL);
        assertThat(views.findProgress(1).orElseThrow().failure()).isNull();
    }

    private static List<Frame> createFramesWithLongCommonKeyPrefix(long cut) {
        int frameCount = 100;
        return IntStream.range(0, frameCount)
                .mapToObj(part -> {
                    ByteWriter payload = new ByteWriter();
                    ChangeFormat.writeChange(
                            payload,
                            ChangeFormat.SPINE_CHANNEL,
                            KeyCodec.encodeValue("x".repeat(200_000) + part),
                            new byte[1],
                            1);
                    return new Frame(cut, cut, part, part == frameCount - 1, payload.toByteArray());
                })
                .toList();
    }
}
