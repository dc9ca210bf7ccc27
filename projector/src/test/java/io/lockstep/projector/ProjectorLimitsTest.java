package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Bytes;
import io.lockstep.projector.stage.StageId;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.storage.StorageException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wide rows, and dataflows that fail. A simulated node that halts fails the test. */
class ProjectorLimitsTest {
    private static final long MEMORY_BYTES = 1 << 20;
    private static final Duration CHECKPOINT_DURATION = Duration.ofSeconds(25);
    private static final String AGGREGATE = "SELECT ref, count(*), max(label) FROM a GROUP BY ref";
    private static final ImmutableList<String> QUERIES = ImmutableList.of(
            AGGREGATE,
            "SELECT a.id, b.label FROM a JOIN b ON b.id = a.ref",
            "SELECT a.id, b.id FROM a LEFT JOIN b ON a.label = b.label",
            "SELECT a.id, b.id FROM a FULL JOIN b ON a.ref = b.ref AND a.label < b.label",
            "SELECT count(*), label, min(id) FROM a GROUP BY label",
            "SELECT count(DISTINCT label), min(label) FROM b",
            "SELECT id, label FROM a ORDER BY label DESC, id LIMIT 3 OFFSET 1");

    private final ProjectorFixture fixture = new ProjectorFixture(1, MEMORY_BYTES);

    /** Stages wait for each other's writes, so most would otherwise hold a row that no pool counts. */
    @Test
    void computedRowsCountUntilTheyAreUsed() {
        int viewCount = 12;
        int rowBytes = 5 << 20;
        for (int i = 0; i < viewCount; i++) {
            fixture.createView("SELECT id, repeat(label, ref::int) FROM a", false, 1, 1);
        }
        fixture.publishCutAndAwaitViews();
        AtomicInteger sentRowCount = new AtomicInteger();
        fixture.simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof StreamMessage.Frames batch
                    && batch.frames().stream().anyMatch(frame -> frame.payload().length >= rowBytes)) {
                sentRowCount.incrementAndGet();
            }
            return message;
        });
        BooleanSupplier isMemoryReserved = () -> ProjectorFixture.PROJECTOR_NODE_IDS.stream()
                .anyMatch(nodeId -> fixture.simulation
                                .node(nodeId)
                                .process()
                                .loop(0)
                                .computationMemory()
                                .getReservedBytes()
                        > 0);

        fixture.upsertRow("a", 1, (long) rowBytes, null, "x");
        fixture.publishCut();
        fixture.simulation.runUntil(isMemoryReserved, Duration.ofMinutes(1));
        fixture.simulation.runUntil(() -> !isMemoryReserved.getAsBoolean(), Duration.ofMinutes(1));

        assertThat(sentRowCount).hasValueGreaterThan(viewCount / 2);
        fixture.assertViewsAreExact();
    }

    /** Together the stages would exceed the limit at which one of them fails. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT b.id, length(x.body) FROM (SELECT id, max(repeat(label, ref::int)) AS body FROM a GROUP BY id) x"
                        + " JOIN b ON b.id = x.id AND x.body > b.label",
                "SELECT b.id, length(c.label || b.label) FROM b JOIN c ON b.ref = c.ref"
            })
    void stagesWithWideRowsWaitForEachOther(String query) {
        int rowBytes = 5 << 20;
        fixture.simulation.node(2).crash();
        IntStream.range(0, 32).forEach(_ -> fixture.createView(query, true, 1, 1));
        fixture.publishCutAndAwaitViews();
        fixture.upsertRow("a", 1, (long) rowBytes, null, "x");
        fixture.upsertRow("c", 1, 1L, null, "x".repeat(rowBytes));
        fixture.publishCutAndAwaitViews();
        fixture.upsertRow("b", 1, 1L, null, "a");

        fixture.assertViewsAreExact();
    }

    /** Each stage keeps the first deleted row while it waits for the page with the second, so none can wait for the others. */
    @Test
    void stagesFailWhenTheirWaitingRowsExceedTheLimit() {
        fixture.simulation.node(2).crash();
        IntStream.range(0, 32)
                .forEach(_ -> fixture.createView("SELECT a.id, b.label FROM a JOIN b ON b.id = a.ref", false, 1, 2));
        IntStream.range(0, 2).forEach(id -> fixture.upsertRow("b", id, null, null, "x".repeat(5 << 20)));
        fixture.publishCutAndAwaitViews();
        IntStream.range(0, 2).forEach(id -> fixture.deleteRow("b", id));
        fixture.publishCut();
        fixture.simulation.runFor(Duration.ofSeconds(30));

        assertThat(listFailureStates()).containsOnly(SqlState.OUT_OF_MEMORY, null);
    }

    /** The frames exceed the memory of their subscriber, which refuses each until a stage demands it. */
    @Test
    void exchangesOfWideRowsStayExactOnAFaultyNetwork() {
        SeedRunner.runSeeds(2, seed -> {
            var seeded = new ProjectorFixture(seed, MEMORY_BYTES, 2);
            String query = "SELECT count(DISTINCT label) FROM (SELECT repeat(label, ref::int) AS label FROM a) x";
            IntStream.range(0, 6).forEach(_ -> seeded.createView(query, false, 4, 1));
            seeded.publishCutAndAwaitViews();
            seeded.simulation.network().setConditions(NetworkConditions.drawFaulty(seeded.simulation.random()));
            for (int id = 0; id < 8; id++) {
                seeded.upsertRow("a", id, 2L << 20, null, String.valueOf(id));
                if (id % 4 == 3) {
                    seeded.publishCut();
                    seeded.publishCut();
                }
            }

            seeded.assertViewsAreExact();
        });
    }

    /** Stages move between readers, so the one that asked for a large entry may not be there to take it. */
    @Test
    void largeEntriesDoNotStallStagesAtDifferentCuts() {
        SeedRunner.runSeeds(16, seed -> {
            var seeded = new ProjectorFixture(seed, MEMORY_BYTES);
            seeded.shards.limitsStreams = true;
            seeded.simulation.node(2).crash();
            RandomGenerator random = seeded.simulation.random();
            int viewCount = 6;
            for (int i = 0; i < viewCount; i++) {
                seeded.createView(
                        "SELECT id, length(label) FROM a" + " UNION ALL SELECT id, length(label) FROM b".repeat(i % 2),
                        false,
                        1,
                        1);
            }
            seeded.publishCutAndAwaitViews();
            for (int cut = 0; cut < 24; cut++) {
                seeded.toggleMergedSpan(random.nextInt(viewCount) + 1);
                seeded.upsertRow(random.nextBoolean() ? "a" : "b", cut, null, null, "x".repeat(300_000));
                seeded.publishCut();
                if (cut < 12) {
                    seeded.simulation.runFor(cut == 11 ? CHECKPOINT_DURATION : Duration.ofMillis(50));
                }
            }
            seeded.simulation.node(1).crash();
            seeded.closeMergedSpan();
            seeded.startProjector(1, 1);

            seeded.assertViewsAreExact();
        });
    }

    @Test
    void wideRowsStayExactThroughSpillsAndCrashesAndReleaseTheirMemory() {
        SeedRunner.runSeeds(2, seed -> {
            var seeded = new ProjectorFixture(seed, MEMORY_BYTES);
            RandomGenerator random = seeded.simulation.random();
            changeWideRows(seeded);
            QUERIES.forEach(query -> seeded.createView(query, false, random.nextInt(1, 3), random.nextInt(1, 4)));
            for (int step = 0; step < 6; step++) {
                if (step % 3 == 2) {
                    seeded.openMergedSpan();
                }
                for (int cut = 0; cut < 2; cut++) {
                    changeWideRows(seeded);
                    seeded.publishCut();
                }
                seeded.closeMergedSpan();
                seeded.simulation.runFor(Duration.ofMillis(random.nextInt(40)));
                if (step == 1 || step == 3) {
                    seeded.pools.clear();
                    seeded.simulation.node(1).crash();
                    seeded.startProjector(1);
                }
                seeded.assertViewsAreExact();
            }
            // These cuts replace those that a reader keeps for slower stages.
            for (int cut = 0; cut < 50; cut++) {
                seeded.publishCut();
                seeded.simulation.runFor(Duration.ofSeconds(1));
            }
            assertThat(seeded.getProgress(1))
                    .extracting(ReplicaProgress::appliedCut)
                    .containsOnly(seeded.getProgress(2).getFirst().appliedCut());
            assertThat(seeded.pools).allMatch(pool -> pool.getReservedBytes() == 0);
            assertThat(seeded.simulation
                            .node(2)
                            .process()
                            .largeArrays()
                            .getPool()
                            .getReservedBytes())
                    .isZero();
            assertThat(seeded.simulation.node(2).disk().writtenBytes())
                    .as("spilled bytes")
                    .isPositive();
            assertThat(seeded.simulation.node(2).disk().list("projector-spill")).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT label, id FROM a",
                "SELECT b.id, t.n FROM b LEFT JOIN (SELECT label, count(*) n FROM a GROUP BY label) t ON t.label = b.label"
            })
    void longKeyIsAnErrorRowUntilItIsDeleted(String query) {
        var view = fixture.createView(query, false, 1, 2);
        for (int id = 0; id < 2; id++) {
            fixture.upsertRow("a", id, null, null, "x".repeat(ChangeFormat.MAX_KEY_BYTES));
            fixture.publishCutAndAwaitViews();
        }
        assertThat(view.partitions().stream().flatMap(ViewModel::listErrorStates))
                .containsOnly(SqlState.PROGRAM_LIMIT_EXCEEDED);

        fixture.deleteRow("a", 0);
        fixture.deleteRow("a", 1);
        fixture.assertViewsAreExact();
        assertThat(view.partitions().stream().flatMap(ViewModel::listErrorStates))
                .isEmpty();
    }

    @Test
    void mergedCutsWaitForTheMemoryOfTheirHeldRows() {
        var view = fixture.createView("SELECT id, label FROM a", false, 1, 1);
        fixture.assertViewsAreExact();
        List<MemoryPool> pools = fixture.pools.stream()
                .filter(pool -> pool.getName().equals("merged_changes"))
                .toList();
        pools.forEach(pool -> pool.forceReserve(MEMORY_BYTES));
        fixture.openMergedSpan();
        IntStream.range(0, 200).forEach(id -> fixture.upsertRow("a", id, null, null, "x".repeat(500)));
        fixture.publishCut();
        fixture.publishCut();
        fixture.closeMergedSpan();
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(view.countChanges()).isZero();

        pools.forEach(pool -> pool.release(MEMORY_BYTES));
        fixture.assertViewsAreExact();
    }

    @Test
    void oversizedRowFailsOnlyItsDataflow() {
        fixture.createView("SELECT id, repeat(label, 10000000), repeat(label, 10000001) FROM a", false, 1, 1);
        var unaffected = fixture.createView(AGGREGATE, false, 1, 1);
        fixture.upsertRow("a", 1, 1L, null, "x");
        fixture.publishCut();
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(listFailureStates()).containsExactly(SqlState.OUT_OF_MEMORY, null);
        assertThat(unaffected.countChanges()).isEqualTo(1);
    }

    @Test
    void oversizedIntermediateValueFailsItsDataflowWith53200() {
        fixture.createView("SELECT id, cardinality(string_to_array(repeat(label, 10000000), ',')) FROM a", false, 1, 1);
        fixture.upsertRow("a", 1, 1L, null, "x,");
        fixture.publishCut();
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(listFailureStates()).containsExactly(SqlState.OUT_OF_MEMORY);
    }

    @Test
    void explodingJoinStopsBeforeTheDiskIsFullAndItsOutputIsDeleted() {
        fixture.simulation.node(2).crash();
        fixture.simulation.node(1).disk().setUsableBytes(1L << 30);
        IntStream.range(0, 1000).forEach(id -> fixture.upsertRow("a", id, 1L, null, "x".repeat(1000)));
        fixture.simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Frames ? null : message);
        fixture.createView(AGGREGATE, true, 1, 1);
        fixture.createView("SELECT x.id, y.id, y.label FROM a x JOIN a y USING (ref)", true, 1, 1);
        fixture.simulation.runFor(CHECKPOINT_DURATION);

        assertThat(listFailureStates()).containsExactly(null, SqlState.DISK_FULL);
        fixture.simulation.node(1).kill();
        try (StateStore store = fixture.simulation.node(1).stateStores().open("projector")) {
            assertThat(ProjectorStore.listStagePrefixes(store)).hasSize(1);
        }
    }

    @Test
    void undecodableCheckpointIsReplacedByThatOfASibling() {
        checkpointAggregateAndCrashFirstNode();
        try (StateStore store = fixture.simulation.node(1).stateStores().open("projector")) {
            StateStore.Batch batch = store.newBatch();
            batch.put(Bytes.concat(new StageId(1, 0, 0).toPrefix(), new byte[1]), new byte[] {-1});
            batch.write();
            store.flush();
        }
        assertFirstNodeRecovers();
    }

    @Test
    void storeThatCannotBeOpenedIsReplacedWithoutARestart() {
        checkpointAggregateAndCrashFirstNode();
        fixture.storeDecorator = stores -> new FailingStores(stores, new AtomicInteger(3));
        assertFirstNodeRecovers();
    }

    @Test
    void quarantinedReplicaReportsItsFailureAndLaterRecovers() {
        checkpointAggregateAndCrashFirstNode();
        fixture.admission = _ -> new ReplicaAdmission.Quarantine(ReplicaFailures.create("quarantined"));
        fixture.startProjector(1);
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(listFailureStates()).containsExactly(SqlState.CANNOT_CONNECT_NOW);

        fixture.simulation.node(1).crash();
        fixture.admission = ReplicaAdmission.UNRESTRICTED;
        assertFirstNodeRecovers();
    }

    @Test
    void dataflowOfTheLastReleaseContinuesUntilItMeetsALongValue() {
        fixture.compilerVersion = 2;
        fixture.createView(AGGREGATE, false, 2, 2);
        fixture.upsertRow("a", 1, 1L, null, "x".repeat(1000));
        fixture.assertViewsAreExact();

        fixture.upsertRow("a", 2, 1L, null, "x".repeat(10_000));
        fixture.publishCut();
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(listFailureStates()).contains(SqlState.CANNOT_CONNECT_NOW);
    }

    private void checkpointAggregateAndCrashFirstNode() {
        fixture.createView(AGGREGATE, false, 1, 1);
        changeWideRows(fixture);
        fixture.assertViewsAreExact();
        fixture.simulation.runFor(CHECKPOINT_DURATION);
        fixture.discardHistory();
        fixture.simulation.node(1).crash();
    }

    private void assertFirstNodeRecovers() {
        fixture.startProjector(1);
        fixture.simulation.runFor(CHECKPOINT_DURATION);
        fixture.simulation.node(2).crash();
        changeWideRows(fixture);
        fixture.assertViewsAreExact();
    }

    private Stream<String> listFailureStates() {
        return fixture.getProgress(1).stream()
                .map(progress ->
                        progress.failure() == null ? null : progress.failure().sqlState());
    }

    /** Labels share long prefixes, and their lengths lie around the thresholds for keys, elements and frames. */
    private static void changeWideRows(ProjectorFixture target) {
        RandomGenerator random = target.simulation.random();
        for (int i = 0; i < 20; i++) {
            String table = random.nextBoolean() ? "a" : "b";
            int length = target.simulation.drawElement(List.of(520, 1020, 1045, 1050, 4090, 9000, 20_000, 270_000))
                    + random.nextInt(8);
            if (random.nextInt(5) == 0) {
                target.deleteRow(table, random.nextInt(16));
            } else {
                target.upsertRow(
                        table, random.nextInt(16), random.nextLong(4), null, "x".repeat(length) + random.nextInt(2));
            }
        }
    }

    private record FailingStores(StateStoreFactory delegate, AtomicInteger remainingFailureCount)
            implements StateStoreFactory {
        @Override
        public StateStore open(String name) {
            if (remainingFailureCount.getAndDecrement() > 0) {
                throw new StorageException("input/output error", false, null);
            }
            return delegate.open(name);
        }

        @Override
        public List<String> listNames() {
            return delegate.listNames();
        }

        @Override
        public void delete(String name) {
            delegate.delete(name);
        }
    }
}
