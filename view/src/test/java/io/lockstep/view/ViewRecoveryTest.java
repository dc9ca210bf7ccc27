package io.lockstep.view;

import static io.lockstep.view.SimulatedViews.GATEWAY_NODE_ID;
import static io.lockstep.view.SimulatedViews.VIEW_NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.protocol.view.client.ViewAuditClient;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.BlockFileEditor;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.SimulatedDisk;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ViewRecoveryTest {
    /** About a quarter of the model's data. */
    private static final long SMALL_MEMORY_BYTES = 64 << 10;

    private static final long LARGE_MEMORY_BYTES = 64 << 20;
    private static final String DIRECTORY = "views/" + ViewModel.DATAFLOW_ID + "-0";
    private static final ReplicaId REPLICA = new ReplicaId(ViewModel.DATAFLOW_ID, 0, 0);

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("lockstep.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesModelThroughCrashesAndLostDisks(long seed) {
        checkModelThroughFaults(new SimulatedViews(seed, seed % 3 == 0 ? LARGE_MEMORY_BYTES : SMALL_MEMORY_BYTES));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesModelWithWideRowsThroughCrashesAndLostDisks(long seed) {
        checkModelThroughFaults(new SimulatedViews(seed, seed % 2 == 0 ? LARGE_MEMORY_BYTES : 512 << 10, true));
    }

    private static void checkModelThroughFaults(SimulatedViews views) {
        Simulation simulation = views.simulation;
        RandomGenerator random = simulation.random();
        simulation
                .network()
                .setConditions(new NetworkConditions(Duration.ofMillis(2), 0.01, 0.01, 0.01, Duration.ofMillis(20)));
        List<SimulatedNode.StorageImage> oldDisks = new ArrayList<>(List.of(SimulatedNode.StorageImage.EMPTY));
        for (int round = 0; round < 8; round++) {
            for (int i = 0; i < 15; i++) {
                ReadRequest request =
                        ViewModel.drawRequest(random, views.writeCut(random.nextInt(100)), random.nextBoolean());
                Cancellable pin = views.call(
                        GATEWAY_NODE_ID, (client, onResult) -> onResult.accept(client.pinCut(request.cut())));
                assertThat(views.read(random.nextInt(GATEWAY_NODE_ID + 1), request)
                                .failure())
                        .isNull();
                pin.cancel();
                simulation.runFor(Duration.ofMillis(random.nextInt(300)));
            }
            views.projector.dropThrough(VIEW_NODE_IDS.stream()
                    .mapToLong(id -> views.findProgress(id).orElseThrow().checkpointCut())
                    .min()
                    .orElseThrow());
            views.writeCut(500);
            simulation.runFor(Duration.ofMillis(random.nextInt(30)));
            SimulatedNode node = simulation.node(simulation.drawElement(VIEW_NODE_IDS));
            assertThat(node.process()
                            .metrics()
                            .counter("lockstep.view.corruptions")
                            .count())
                    .isZero();
            node.crash();
            oldDisks.add(node.captureStorage());
            if (random.nextBoolean()) {
                node.restoreStorage(simulation.drawElement(oldDisks));
            }
            views.startViewNode(node.nodeId());
            views.awaitLatestCut(node.nodeId());
        }
    }

    @Test
    void resumesFromReportedCheckpointAfterPowerLossEverywhere() {
        var views = new SimulatedViews(1, SMALL_MEMORY_BYTES);
        views.writeFor(Duration.ofSeconds(10));
        assertThat(getUsedMemoryBytes(views)).isLessThan(SMALL_MEMORY_BYTES);
        long checkpointCut = views.findProgress(0).orElseThrow().checkpointCut();
        assertThat(checkpointCut).isGreaterThan(50);
        views.projector.dropThrough(checkpointCut);
        VIEW_NODE_IDS.forEach(nodeId -> views.simulation.node(nodeId).crash());

        views.startViewNode(0);

        assertThat(views.read(0, new ReadRequest(0, new byte[0], null, false, 0, ReadRequest.NO_LIMIT, 0, false))
                        .cut())
                .isEqualTo(views.model.getLatestCut());
    }

    @Test
    void copiesANewerCheckpointIfTheProjectorLostTheFramesAfterTheLastOne() {
        var views = new SimulatedViews(1, LARGE_MEMORY_BYTES);
        SimulatedNode node = views.simulation.node(0);
        VIEW_NODE_IDS.stream()
                .skip(2)
                .forEach(nodeId -> views.simulation.node(nodeId).crash());
        for (int round = 0; round < 2; round++) {
            views.writeCut(10);
            long lastCut = views.writeCut(10);
            views.awaitLatestCut(1);
            views.projector.dropThrough(lastCut);
            node.crash();
            node.restoreStorage(SimulatedNode.StorageImage.EMPTY);
            views.startViewNode(0);
            views.awaitLatestCut(0);
        }
    }

    @Test
    void logsEmptyCutsRarelyAndResumesAfterThem() {
        var views = new SimulatedViews(1, LARGE_MEMORY_BYTES);
        Set<Long> checkpointCuts = new HashSet<>();
        for (int i = 0; i < 300; i++) {
            views.writeCut(0);
            views.simulation.runFor(Duration.ofMillis(100));
            checkpointCuts.add(views.findProgress(0).orElseThrow().checkpointCut());
        }
        assertThat(checkpointCuts).hasSizeLessThanOrEqualTo(4);
        assertThat(Collections.max(checkpointCuts)).isGreaterThan(150);

        views.projector.dropThrough(Collections.max(checkpointCuts));
        VIEW_NODE_IDS.forEach(nodeId -> views.simulation.node(nodeId).crash());
        views.startViewNode(0);

        assertThat(views.read(0, ReadRequest.ofPartition(0, views.writeCut(20))).failure())
                .isNull();
    }

    @Test
    void copiesSiblingAfterDamagedLog() {
        var views = new SimulatedViews(1, LARGE_MEMORY_BYTES);
        views.writeFor(Duration.ofSeconds(5));
        views.simulation.runFor(Duration.ofSeconds(3));
        views.projector.dropThrough(views.model.getLatestCut());
        views.simulation.node(0).crash();
        views.simulation.node(0).disk().corruptRandomByte(DIRECTORY + "/log-");

        views.startViewNode(0);

        assertServesLatestCutAlone(views);
    }

    @Test
    void reportsACheckpointThatASiblingCannotCopy() throws IOException {
        var views = new SimulatedViews(1, SMALL_MEMORY_BYTES);
        views.writeFor(Duration.ofSeconds(3));
        views.simulation.runFor(Duration.ofSeconds(3));
        var source = views.simulation.node(1);
        for (String name : source.disk().list(DIRECTORY)) {
            if (name.startsWith("blocks-")) {
                try (DiskFile file = source.disk().open(DIRECTORY + "/" + name)) {
                    file.write(0, ByteBuffer.allocate((int) file.size() / 2));
                }
            }
        }
        var audit = new ViewAuditClient(views.simulation.node(GATEWAY_NODE_ID).process(), 0);

        views.call(
                GATEWAY_NODE_ID,
                (_, onResult) -> audit.quarantine(REPLICA, () -> onResult.accept(true), ViewRecoveryTest::throwError));
        views.simulation.runFor(Duration.ofSeconds(30));

        // The controller rebuilds the view once all replicas report a failure.
        assertThat(views.findProgress(1).orElseThrow().failure()).isNotNull();
    }

    @Test
    void keepsTheLastReplicaAfterATransientReadErrorInACopy() throws IOException {
        var views = new SimulatedViews(1, LARGE_MEMORY_BYTES);
        views.writeFor(Duration.ofSeconds(3));
        SimulatedDisk disk = views.simulation.node(1).disk();
        var audit = new ViewAuditClient(views.simulation.node(GATEWAY_NODE_ID).process(), 0);
        views.call(
                GATEWAY_NODE_ID,
                (_, onResult) -> audit.quarantine(REPLICA, () -> onResult.accept(true), ViewRecoveryTest::throwError));
        Supplier<List<String>> blockPaths = () -> disk.list(DIRECTORY).stream()
                .filter(name -> name.startsWith("blocks-"))
                .map(name -> DIRECTORY + "/" + name)
                .toList();
        views.simulation.runUntil(() -> disk.list(DIRECTORY).contains("root"), SimulatedViews.TIMEOUT);

        blockPaths.get().forEach(path -> disk.setUnreadableOffset(path, 0));
        views.simulation.runFor(Duration.ofSeconds(2));
        blockPaths.get().forEach(path -> disk.setUnreadableOffset(path, -1));
        views.simulation.runFor(Duration.ofSeconds(30));

        assertThat(views.findProgress(1).orElseThrow().failure()).isNull();
        assertServesLatestCutAlone(views);
    }

    @Test
    void replacesCorruptStoreWithoutFailingReads() throws IOException {
        var views = new SimulatedViews(1, SMALL_MEMORY_BYTES);
        views.writeFor(Duration.ofSeconds(3));
        views.projector.dropThrough(ViewModel.START_CUT);

        SimulatedDisk disk = views.simulation.node(0).disk();
        for (String name : disk.list(DIRECTORY)) {
            try (DiskFile file = disk.open(DIRECTORY + "/" + name)) {
                file.write(0, ByteBuffer.allocate((int) file.size()));
            }
        }

        assertThat(views.read(0, ReadRequest.ofPartition(0, views.model.getLatestCut()))
                        .failure())
                .isNull();
        assertServesLatestCutAlone(views);
        assertThat(views.simulation
                        .node(0)
                        .process()
                        .metrics()
                        .counter("lockstep.view.corruptions")
                        .count())
                .isOne();
    }

    @Test
    void keepsServingWhileDiskIsFull() {
        var views = new SimulatedViews(1, LARGE_MEMORY_BYTES);
        views.simulation.node(0).disk().setFull(true);
        views.writeFor(Duration.ofSeconds(5));
        assertServesLatestCutAlone(views);
        assertThat(views.findProgress(0).orElseThrow().checkpointCut()).isLessThanOrEqualTo(ViewModel.START_CUT);

        views.simulation.node(0).disk().setFull(false);
        views.simulation.runFor(Duration.ofSeconds(5));
        assertThat(views.findProgress(0).orElseThrow().checkpointCut()).isEqualTo(views.model.getLatestCut());
    }

    @Test
    void quarantinedReplicaServesNothingUntilItHasCopiedSibling() {
        var views = new SimulatedViews(1, SMALL_MEMORY_BYTES);
        var audit = new ViewAuditClient(views.simulation.node(GATEWAY_NODE_ID).process(), 0);
        views.simulation.node(1).process().pause();

        views.<Boolean>call(
                GATEWAY_NODE_ID,
                (_, onResult) -> audit.quarantine(REPLICA, () -> onResult.accept(true), ViewRecoveryTest::throwError));

        assertThat(views.read(0, ReadRequest.ofPartition(0, 1)).failure()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
        assertThat(views.findProgress(0).orElseThrow().failure()).asString().contains("audit");
        views.simulation.node(1).process().resume();
        assertServesLatestCutAlone(views);
        assertThat(views.findProgress(0).orElseThrow().failure()).isNull();
    }

    @Test
    void auditSeesEveryRowAndChangedStoredBlocks() throws IOException {
        var views = new SimulatedViews(1, SMALL_MEMORY_BYTES);
        views.simulation.runFor(Duration.ofSeconds(3));
        var audit = new ViewAuditClient(views.simulation.node(GATEWAY_NODE_ID).process(), 0);
        RowDigests expected = RowDigests.createEmpty(16);
        PackedRows.decode(views.model.computeRows(ReadRequest.ofPartition(0, 1), 1))
                .forEach(row -> expected.addRowHash(RowDigests.hashRow(row)));
        int columnCount = ViewModel.SHAPE.outputs().size();
        Supplier<Boolean> verifyStorage = () -> views.call(
                GATEWAY_NODE_ID,
                (_, onResult) -> audit.verifyStorage(
                        REPLICA,
                        /* maxConcurrency= */ 2,
                        ViewAuditClient.Pacer.NONE,
                        difference -> onResult.accept(difference.isEmpty()),
                        ViewRecoveryTest::throwError));

        RowDigests actual = views.call(
                GATEWAY_NODE_ID,
                (_, onResult) -> audit.computeDigests(
                        REPLICA,
                        columnCount,
                        1,
                        16,
                        4,
                        ViewAuditClient.Pacer.NONE,
                        onResult,
                        ViewRecoveryTest::throwError));
        List<SampledRow> bucket = views.call(
                GATEWAY_NODE_ID,
                (_, onResult) -> audit.readBucketRows(
                        REPLICA,
                        columnCount,
                        1,
                        new RowEncoding.BucketRows(16, List.of(5)),
                        10_000,
                        onResult,
                        ViewRecoveryTest::throwError));

        assertThat(actual.findDifferingBuckets(expected)).isEmpty();
        assertThat(bucket).hasSize((int) expected.rowCounts()[5]).isNotEmpty();
        assertThat(verifyStorage.get()).isTrue();
        BlockFileEditor.editBlocks(views.simulation.node(0).disk(), "views", block -> new byte[block.length]);
        assertThat(verifyStorage.get()).isFalse();
    }

    @Test
    void auditFindsADamagedBucketThatIsNeitherCachedNorReferenced() throws IOException {
        var views = new SimulatedViews(1, SMALL_MEMORY_BYTES);
        byte[] marker = "unreferenced".getBytes(StandardCharsets.UTF_8);
        var payload = new ByteWriter();
        for (long key = 1_000_000; key < 1_005_000; key++) {
            byte[] row = RowCodec.encode(new Object[] {key == 1_000_000 ? marker : key});
            ChangeFormat.writeChange(payload, ChangeFormat.FIRST_LOOKUP_CHANNEL, KeyCodec.encodeValue(key), row, 1);
        }
        long cut = views.model.getLatestCut() + 1;
        views.appendCut(List.of(new Frame(cut, cut, 0, true, payload.toByteArray())));
        views.simulation.runFor(Duration.ofSeconds(10));
        views.simulation.node(0).kill();
        views.startViewNode(0);
        views.simulation.runFor(Duration.ofSeconds(3));
        var audit = new ViewAuditClient(views.simulation.node(GATEWAY_NODE_ID).process(), 0);
        Supplier<Object> verifyStorage = () -> views.call(
                GATEWAY_NODE_ID,
                (_, onResult) -> audit.verifyStorage(
                        REPLICA,
                        /* maxConcurrency= */ 1,
                        ViewAuditClient.Pacer.NONE,
                        difference -> onResult.accept(difference.orElse("equal")),
                        ViewRecoveryTest::throwError));
        assertThat(verifyStorage.get()).isEqualTo("equal");

        SimulatedDisk disk = views.simulation.node(0).disk();
        for (String name : disk.list(DIRECTORY)) {
            try (DiskFile file = disk.open(DIRECTORY + "/" + name)) {
                ByteBuffer content = ByteBuffer.allocate((int) file.size());
                file.read(0, content);
                file.write(
                        0,
                        ByteBuffer.wrap(new String(content.array(), StandardCharsets.ISO_8859_1)
                                .replace("unreferenced", "UNREFERENCED")
                                .getBytes(StandardCharsets.ISO_8859_1)));
            }
        }

        assertThat(verifyStorage.get()).asString().contains("its storage cannot be read", "is corrupt at offset");
    }

    @Test
    void auditReplacesCorruptRootFile() throws IOException {
        var views = new SimulatedViews(1, SMALL_MEMORY_BYTES);
        views.simulation.runFor(Duration.ofSeconds(3));
        var audit = new ViewAuditClient(views.simulation.node(GATEWAY_NODE_ID).process(), 0);
        Supplier<Boolean> verifyStorage = () -> views.call(
                GATEWAY_NODE_ID,
                (_, onResult) -> audit.verifyStorage(
                        REPLICA,
                        /* maxConcurrency= */ 2,
                        ViewAuditClient.Pacer.NONE,
                        difference -> onResult.accept(difference.isEmpty()),
                        ViewRecoveryTest::throwError));

        views.simulation.node(0).disk().corruptRandomByte(DIRECTORY + "/root");

        assertThat(verifyStorage.get()).isFalse();
        views.writeFor(Duration.ofSeconds(3));
        assertThat(verifyStorage.get()).isTrue();
        assertServesLatestCutAlone(views);
    }

    @Test
    void deletesStateOfReplicaThatMoved() {
        var views = new SimulatedViews(1, SMALL_MEMORY_BYTES);
        views.writeFor(Duration.ofSeconds(3));
        assertThat(views.simulation.node(0).disk().list("views")).hasSize(1);

        views.updateDataflow(dataflow -> dataflow.withPlacement(dataflow.projectorNodeIds(), List.of(List.of(1))));
        views.writeFor(Duration.ofSeconds(1));

        assertThat(views.simulation.node(0).disk().list("views")).isEmpty();
        assertThat(getUsedMemoryBytes(views)).isZero();
        assertThat(views.read(0, ReadRequest.ofPartition(0, views.model.getLatestCut()))
                        .failure())
                .isNull();
    }

    private static void assertServesLatestCutAlone(SimulatedViews views) {
        views.awaitLatestCut(0);
        views.simulation.node(1).crash();
        assertThat(views.read(0, ReadRequest.ofPartition(0, views.writeCut(20))).failure())
                .isNull();
    }

    private static double getUsedMemoryBytes(SimulatedViews views) {
        return views.simulation
                .node(0)
                .process()
                .metrics()
                .get("lockstep.view.memory.used.bytes")
                .gauge()
                .value();
    }

    private static void throwError(SqlError error) {
        throw new SqlException(error);
    }
}
