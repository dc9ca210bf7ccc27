package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the maintained views with the batch executor, with faults and with far too little memory. */
class ProjectorHostTest {
    private static final long SMALL_MEMORY_BYTES = 64 << 10;
    private static final long LARGE_MEMORY_BYTES = 256 << 20;
    private static final Duration CHECKPOINT_DURATION = Duration.ofSeconds(25);
    private static final String JOIN = "SELECT a.id, b.label FROM a JOIN b ON b.id = a.ref";
    private static final String AGGREGATE =
            "SELECT ref, count(*), sum(amount), avg(id), min(label), max(id) FROM a GROUP BY ref";
    private static final ImmutableList<String> QUERIES = ImmutableList.of(
            JOIN,
            AGGREGATE,
            "SELECT count(*), sum(amount), count(DISTINCT label), sum(id) FILTER (WHERE ref > 3) FROM a",
            "SELECT a.label, b.amount, coalesce(c.label, 'none') FROM a LEFT JOIN b ON b.id = a.ref LEFT JOIN c ON c.id = b.ref",
            "SELECT a.ref, a.id, t.n FROM a JOIN (SELECT ref, count(*) n FROM b GROUP BY ref) t ON t.ref = a.ref",
            "SELECT a.id, b.label, t.n FROM a JOIN b ON b.id = a.ref LEFT JOIN (SELECT ref, count(*) n FROM c GROUP BY ref) t ON t.ref = a.ref",
            "SELECT b.label, a.id, b.amount FROM b JOIN a ON a.ref = b.id WHERE b.ref > 2",
            "SELECT a.id, t.label FROM a LEFT JOIN (SELECT b.id, c.label FROM b JOIN c ON c.id = b.ref) t ON t.id = a.ref",
            "SELECT a.label, b.label FROM a LEFT JOIN b ON a.ref = b.ref AND a.amount < b.amount",
            "SELECT a.id, b.id FROM a FULL JOIN b ON a.ref = b.id + 1",
            "SELECT a.id, c.label FROM a CROSS JOIN (SELECT max(ref) m FROM b) t LEFT JOIN c ON c.id = t.m",
            "SELECT DISTINCT label, ref FROM a UNION ALL SELECT label, ref FROM b UNION ALL SELECT 'constant', 1",
            "SELECT ref, label FROM a ORDER BY ref DESC, label LIMIT 9 OFFSET 3");

    /** The last release could not maintain these. */
    private static final ImmutableList<String> LATER_QUERIES = ImmutableList.of(
            "SELECT * FROM (SELECT ref, label, row_number() OVER (PARTITION BY ref ORDER BY label) n FROM a) t WHERE n <= 4",
            "SELECT * FROM (SELECT a.id, rank() OVER (PARTITION BY b.label ORDER BY a.amount) n FROM a JOIN b ON b.id = a.ref) t WHERE n <= 9",
            "SELECT ref, array_agg(label ORDER BY id DESC), string_agg(label, ',' ORDER BY id) FROM a GROUP BY ref",
            "SELECT id, generate_series(1, ref) FROM a");

    @Test
    void viewsStayExactUnderCrashesAndMessageFaults() {
        SeedRunner.runSeeds(6, seed -> {
            var fixture = new ProjectorFixture(seed, seed % 2 == 0 ? SMALL_MEMORY_BYTES : LARGE_MEMORY_BYTES);
            RandomGenerator random = fixture.simulation.random();
            int keyCount = random.nextBoolean() ? 12 : 400;
            changeRandomRows(fixture, keyCount, keyCount);
            QUERIES.forEach(query ->
                    fixture.createView(query, random.nextInt(4) == 0, random.nextInt(1, 4), random.nextInt(1, 4)));
            for (int step = 0; step < 12; step++) {
                if (step % 3 == 2) {
                    fixture.openMergedSpan();
                }
                for (int cut = 0; cut < 3; cut++) {
                    changeRandomRows(fixture, keyCount, random.nextInt(keyCount / 2));
                    fixture.publishCut();
                    injectRandomFault(fixture);
                }
                fixture.closeMergedSpan();
                injectRandomFault(fixture);
                fixture.simulation.network().setConditions(NetworkConditions.HEALTHY);
                fixture.assertViewsAreExact();
            }
        });
    }

    @Test
    void deferredFanOutsStayExactUnderCrashesAndMessageFaults() {
        SeedRunner.runSeeds(4, seed -> {
            var fixture = new ProjectorFixture(seed, seed % 2 == 0 ? SMALL_MEMORY_BYTES : LARGE_MEMORY_BYTES);
            RandomGenerator random = fixture.simulation.random();
            fixture.fanOutBudgetRows = fixture.simulation.drawElement(List.of(1, 8));
            int keyCount = random.nextBoolean() ? 20 : 100;
            changeRandomRows(fixture, keyCount, 2 * keyCount);
            List<ProjectorFixture.MaintainedView> views = Stream.concat(QUERIES.stream(), LATER_QUERIES.stream())
                    .map(query ->
                            fixture.createView(query, random.nextBoolean(), random.nextInt(1, 4), random.nextInt(1, 4)))
                    .toList();
            int spanCount = 0;
            // Few keys and a large budget defer rarely, and then need further steps to reach the required spans.
            for (int step = 0; step < 8 || (spanCount <= 8 && step < 16); step++) {
                for (int cut = 0; cut < 6; cut++) {
                    changeRandomRows(fixture, keyCount, random.nextInt(keyCount / 2));
                    fixture.publishCut();
                    injectRandomFault(fixture);
                    spanCount += fixture.announceBacklogSpan() ? 1 : 0;
                }
                fixture.simulation.network().setConditions(NetworkConditions.HEALTHY);
                spanCount += fixture.resolveDeferredFanOuts();
                fixture.assertViewsAreExact();
                assertThat(views.stream()
                                .flatMap(view -> view.partitions().stream())
                                .flatMap(ViewModel::listErrorStates))
                        .isEmpty();
            }
            assertThat(spanCount).isGreaterThan(8);
        });
    }

    /** A view may resume in the middle of a cut after an upgrade. Other frames need a new compiler version. */
    @Test
    void framesEqualThoseOfTheLastRelease() {
        var fixture = new ProjectorFixture(1, LARGE_MEMORY_BYTES);
        fixture.compilerVersion = 2;
        var rowGenerator = new Simulation(1);
        changeRandomRows(fixture, rowGenerator, 300, 600);
        IntStream.range(1000, 19_000).forEach(id -> fixture.upsertRow("c", id * 7919L % 100_003, 9L, "1.5", null));
        List<ViewModel> partitions = new ArrayList<>();
        for (String query : Iterables.concat(QUERIES, List.of("SELECT id, sum(amount) FROM c GROUP BY id"))) {
            partitions.addAll(fixture.createView(query, true, 1, 1).partitions());
            partitions.addAll(fixture.createView(query, false, 2, 3).partitions());
        }
        for (int cut = 0; cut < 30; cut++) {
            if (cut == 20) {
                fixture.openMergedSpan();
            }
            changeRandomRows(fixture, rowGenerator, cut % 2 == 0 ? 12 : 300, 60);
            fixture.publishCut();
        }
        fixture.closeMergedSpan();
        fixture.assertViewsAreExact();

        assertThat(partitions.stream().mapToLong(ViewModel::frameHash).reduce(0, (first, next) -> first * 31 + next))
                .isEqualTo(182526560772660034L);
    }

    @Test
    void idleViewsWakeForRareChangesUnderCrashesAndMessageFaults() {
        SeedRunner.runSeeds(4, seed -> {
            var fixture = new ProjectorFixture(seed, LARGE_MEMORY_BYTES);
            RandomGenerator random = fixture.simulation.random();
            changeRandomRows(fixture, 12, 20);
            QUERIES.forEach(query ->
                    fixture.createView(query, random.nextInt(4) == 0, random.nextInt(1, 4), random.nextInt(1, 4)));
            for (int step = 0; step < 12; step++) {
                int firstMergedCut = random.nextInt(200);
                for (int cut = 0; cut < 60; cut++) {
                    if (cut == firstMergedCut) {
                        fixture.openMergedSpan();
                    }
                    changeRandomRows(fixture, 12, random.nextInt(20) / 19);
                    fixture.publishCut();
                    fixture.simulation.runFor(Duration.ofMillis(random.nextInt(8)));
                    if (random.nextInt(15) == 0) {
                        injectRandomFault(fixture);
                    }
                }
                fixture.closeMergedSpan();
                fixture.simulation.network().setConditions(NetworkConditions.HEALTHY);
                fixture.assertViewsAreExact();
            }
        });
    }

    @Test
    void linkCarriesOneWatermarkAndOnlyTheFramesWithChanges() {
        var fixture = new ProjectorFixture(1, LARGE_MEMORY_BYTES);
        IntStream.range(0, 50).forEach(_ -> fixture.createView(AGGREGATE, false, 1, 2));
        fixture.createView("SELECT id FROM b", false, 1, 8);
        publishEmptyCuts(fixture);
        List<StreamMessage.Frames> messages = new ArrayList<>();
        List<Integer> senderIds = new ArrayList<>();
        fixture.simulation.network().setInterceptor((sender, _, message) -> {
            if (message instanceof StreamMessage.Frames frames) {
                messages.add(frames);
                senderIds.add(sender.nodeId());
            }
            return message;
        });
        fixture.upsertRow("b", 1, null, null, null);
        fixture.assertViewsAreExact();
        fixture.simulation.runFor(Duration.ofMillis(20));

        assertThat(senderIds).containsExactlyInAnyOrderElementsOf(ProjectorFixture.PROJECTOR_NODE_IDS);
        assertThat(messages).allSatisfy(message -> {
            assertThat(message.frames()).hasSize(1);
            assertThat(message.progress().watermarks()).as("id and cut").hasSize(2);
        });
    }

    @Test
    void stalledDataflowLeavesTheSharedWatermark() {
        var fixture = new ProjectorFixture(1, LARGE_MEMORY_BYTES, 3);
        var healthy = fixture.createView(AGGREGATE, false, 2, 1).partitions().getFirst();
        var stalled = fixture.createView(AGGREGATE, false, 3, 1).partitions().getFirst();
        publishEmptyCuts(fixture);
        fixture.simulation.node(5).crash();
        fixture.simulation.node(6).crash();
        fixture.publishCut();
        fixture.simulation.runFor(Duration.ofMillis(50));

        assertThat(healthy.appliedCut()).isEqualTo(stalled.appliedCut() + 1);
    }

    @Test
    void watermarkDoesNotSkipALostFrame() {
        var fixture = new ProjectorFixture(1, LARGE_MEMORY_BYTES);
        fixture.createView(AGGREGATE, false, 1, 1);
        fixture.assertViewsAreExact();
        fixture.simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Frames ? null : message);
        fixture.upsertRow("a", 1, 1L, null, "x");
        fixture.publishCut();
        fixture.simulation.runFor(Duration.ofMillis(10));
        fixture.simulation.network().setInterceptor((_, _, message) -> message);

        fixture.assertViewsAreExact();
    }

    @Test
    void changingLookedUpRowIsOneChangePerViewPartition() {
        var fixture = new ProjectorFixture(1, LARGE_MEMORY_BYTES);
        insertFanOut(fixture, 1000);
        var factorised = fixture.createView(JOIN, false, 1, 1);
        var flat = fixture.createView(JOIN, true, 1, 1);
        fixture.upsertRow("b", 1, null, null, "new");
        fixture.assertViewsAreExact();
        assertThat(factorised.countChanges()).isEqualTo(1000 + 1 + 1);
        assertThat(flat.countChanges()).isEqualTo(1000 + 2 * 1000);
    }

    @Test
    void fanOutReplacesOneRowAtATime() {
        var fixture = new ProjectorFixture(1, LARGE_MEMORY_BYTES);
        insertFanOut(fixture, 1000);
        var flat = fixture.createView(JOIN, true, 2, 1);
        fixture.upsertRow("b", 1, null, null, "new");
        fixture.assertViewsAreExact();

        assertThat(flat.partitions().getFirst().adjacentUpdateCount()).isEqualTo(1000);
    }

    @Test
    void rowThatChangesInEveryMergedCutCausesOneFanOut() {
        var fixture = new ProjectorFixture(1, LARGE_MEMORY_BYTES);
        insertFanOut(fixture, 1000);
        var flat = fixture.createView(JOIN, true, 1, 1);
        fixture.openMergedSpan();
        for (int cut = 0; cut < 40; cut++) {
            fixture.upsertRow("b", 1, null, null, "version " + cut);
            // Together these unreferenced rows exceed what a step holds back.
            fixture.upsertRow("b", 2 + cut % 30, null, null, "x".repeat(256 << 10) + cut);
            fixture.publishCut();
        }
        fixture.closeMergedSpan();

        fixture.assertViewsAreExact();
        assertThat(flat.countChanges()).isEqualTo(1000 + 2 * 1000);
    }

    @Test
    void replayOfManySpansSubscribesToEachShardOnce() {
        var fixture = new ProjectorFixture(1, LARGE_MEMORY_BYTES);
        insertFanOut(fixture, 10);
        fixture.createView(JOIN, true, 1, 1);
        fixture.assertViewsAreExact();
        fixture.simulation.runFor(CHECKPOINT_DURATION);
        ProjectorFixture.PROJECTOR_NODE_IDS.forEach(
                nodeId -> fixture.simulation.node(nodeId).crash());
        for (int cut = 0; cut < 80; cut++) {
            if (cut % 4 == 0) {
                fixture.openMergedSpan();
            }
            changeRandomRows(fixture, 10, 5);
            fixture.publishCut();
            if (cut % 4 == 2 + cut / 40) {
                fixture.closeMergedSpan();
            }
        }
        int earlierCount = fixture.shards.getOpenedSubscriptionCount();

        fixture.startProjector(1);

        fixture.assertViewsAreExact();
        assertThat(fixture.shards.getOpenedSubscriptionCount() - earlierCount).isEqualTo(fixture.shards.shardCount());
    }

    @Test
    void consumerFailsOverInTheMiddleOfALargeCut() {
        var fixture = new ProjectorFixture(2, 1 << 20);
        insertFanOut(fixture, 40_000);
        var view = fixture.createView("SELECT a.id, repeat(b.label, 30) FROM a JOIN b ON b.id = a.ref", true, 2, 1);
        fixture.createView("SELECT id, count(*) FROM a GROUP BY id", false, 1, 1);
        fixture.assertViewsAreExact();
        fixture.upsertRow("b", 1, null, null, "new");
        fixture.publishCut();
        fixture.simulation.runUntil(() -> view.countChanges() > 45_000, CHECKPOINT_DURATION);
        assertThat(view.countChanges()).isLessThan(100_000);
        fixture.simulation.node(1).crash();
        fixture.assertViewsAreExact();
    }

    @Test
    void replicaWithAnEmptyDiskCopiesItsSibling() {
        var fixture = createFixtureWithoutHistory();
        eraseProjector(fixture, 1);
        fixture.simulation.runFor(CHECKPOINT_DURATION);
        fixture.simulation.node(2).crash();
        changeRandomRows(fixture, 100, 100);
        fixture.assertViewsAreExact();
    }

    @Test
    void allReplicasResumeFromTheirCheckpointsAfterPowerLoss() {
        var fixture = createFixtureWithoutHistory();
        ProjectorFixture.PROJECTOR_NODE_IDS.forEach(
                nodeId -> fixture.simulation.node(nodeId).crash());
        ProjectorFixture.PROJECTOR_NODE_IDS.forEach(fixture::startProjector);
        changeRandomRows(fixture, 100, 100);
        fixture.assertViewsAreExact();
    }

    @Test
    void outputIsRetainedForAConnectedSubscriberThatLags() {
        var fixture = new ProjectorFixture(7, LARGE_MEMORY_BYTES);
        insertFanOut(fixture, 3000);
        fixture.simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Frames ? null : message);
        fixture.createView("SELECT id, repeat('x', 1000) FROM a", true, 1, 1);
        fixture.simulation.runFor(CHECKPOINT_DURATION);
        fixture.publishCut();
        fixture.discardHistory();
        fixture.simulation.runFor(CHECKPOINT_DURATION);
        fixture.simulation.network().setInterceptor((_, _, message) -> message);
        fixture.assertViewsAreExact();
    }

    @Test
    void buildRetainsOnlyItsOwnOutput() {
        var fixture = new ProjectorFixture(7, LARGE_MEMORY_BYTES);
        fixture.createView("SELECT id FROM a", true, 1, 1);
        fixture.createView("SELECT id, ref FROM a", true, 1, 1);
        for (long id = 1; id <= 3; id++) {
            fixture.upsertRow("a", id, id, null, null);
            fixture.publishCutAndAwaitViews();
        }

        fixture.releaseOutputOfActiveDataflow(1);
        fixture.simulation.runFor(CHECKPOINT_DURATION);

        Map<Long, Long> firstRetainedCutsBySubscription = new TreeMap<>();
        fixture.simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof StreamMessage.Statuses(List<StreamMessage.Status> statuses)) {
                statuses.forEach(status -> firstRetainedCutsBySubscription.merge(
                        status.subscriptionId(), status.firstRetainedCut(), Math::max));
            }
            return message;
        });
        fixture.simulation.runFor(Duration.ofSeconds(5));
        long startCut = fixture.getStartCut(2);
        assertThat(firstRetainedCutsBySubscription.values()).containsOnly(startCut, startCut + 3);
    }

    @Test
    void partitionWithoutAnyStateReportsFailure() {
        var fixture = createFixtureWithoutHistory();
        ProjectorFixture.PROJECTOR_NODE_IDS.forEach(nodeId -> eraseProjector(fixture, nodeId));
        fixture.simulation.runFor(CHECKPOINT_DURATION);
        assertThat(fixture.getProgress(1)).hasSize(2).allMatch(progress -> progress.failure() != null);
    }

    @Test
    void replicaThatMissedCompactedSpansCopiesItsSibling() {
        var fixture = createFixtureWithoutHistory();
        fixture.simulation.node(1).crash();
        for (int span = 0; span < 2; span++) {
            fixture.openMergedSpan();
            for (int cut = 0; cut < 2; cut++) {
                changeRandomRows(fixture, 100, 20);
                fixture.publishCut();
            }
            fixture.closeMergedSpan();
        }
        fixture.simulation.runFor(CHECKPOINT_DURATION);
        fixture.compactMergedSpans();
        Set<Integer> copyingNodeIds = new TreeSet<>();
        fixture.simulation.network().setInterceptor((sender, destination, message) -> {
            if (destination.equals(Service.PROJECTOR.addressOn(2)) && !(message instanceof StreamMessage)) {
                copyingNodeIds.add(sender.nodeId());
            }
            return message;
        });

        fixture.startProjector(1);
        fixture.simulation.runFor(CHECKPOINT_DURATION);

        assertThat(copyingNodeIds).containsExactly(1);
        fixture.simulation.node(2).crash();
        changeRandomRows(fixture, 100, 100);
        fixture.assertViewsAreExact();
    }

    @Test
    void errorRowIsRetractedWithItsCause() {
        var fixture = new ProjectorFixture(3, LARGE_MEMORY_BYTES);
        var view = fixture.createView("SELECT label, sum(10 / ref) FROM a GROUP BY label", false, 3, 2);
        fixture.upsertRow("a", 1, 0L, null, "x");
        fixture.publishCutAndAwaitViews();
        assertThat(view.partitions())
                .allSatisfy(partition ->
                        assertThat(partition.listErrorStates()).containsExactly(SqlState.DIVISION_BY_ZERO));
        fixture.upsertRow("a", 1, 5L, null, "x");
        fixture.assertViewsAreExact();
        assertThat(view.partitions().stream().flatMap(ViewModel::listErrorStates))
                .isEmpty();
    }

    @Test
    void groupKeyKeepsTheScaleOfARemainingRow() {
        var fixture = new ProjectorFixture(4, LARGE_MEMORY_BYTES);
        fixture.upsertRow("a", 1, null, "1.0", null);
        fixture.createView("SELECT amount, count(*), sum(DISTINCT amount) FROM a GROUP BY amount", false, 1, 1);
        fixture.upsertRow("a", 2, null, "1.00", null);
        fixture.publishCut();
        fixture.deleteRow("a", 1);
        fixture.assertViewsAreExact();
    }

    @Test
    void dataflowsShareOneSubscriptionPerShard() {
        var fixture = new ProjectorFixture(5, LARGE_MEMORY_BYTES);
        for (String query : QUERIES) {
            changeRandomRows(fixture, 20, 20);
            fixture.createView(query, false, 1, 1);
        }
        fixture.assertViewsAreExact();
        fixture.publishCut();
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(fixture.shards.countSubscriptions(1)).isEqualTo(fixture.shards.shardCount());
    }

    private static ProjectorFixture createFixtureWithoutHistory() {
        var fixture = new ProjectorFixture(6, LARGE_MEMORY_BYTES);
        fixture.createView(AGGREGATE, false, 2, 2);
        changeRandomRows(fixture, 100, 300);
        fixture.assertViewsAreExact();
        fixture.simulation.runFor(CHECKPOINT_DURATION);
        fixture.discardHistory();
        return fixture;
    }

    private static void publishEmptyCuts(ProjectorFixture fixture) {
        for (int cut = 0; cut < 50; cut++) {
            fixture.publishCut();
            fixture.simulation.runFor(Duration.ofMillis(10));
        }
    }

    private static void eraseProjector(ProjectorFixture fixture, int nodeId) {
        fixture.simulation.node(nodeId).crash();
        fixture.simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
        fixture.startProjector(nodeId);
    }

    private static void insertFanOut(ProjectorFixture fixture, int rowCount) {
        fixture.upsertRow("b", 1, null, null, "old");
        IntStream.range(0, rowCount).forEach(id -> fixture.upsertRow("a", id, 1L, null, null));
    }

    private static void injectRandomFault(ProjectorFixture fixture) {
        Simulation simulation = fixture.simulation;
        simulation.runFor(Duration.ofMillis(simulation.drawElement(List.of(0, 1, 5, 50, 4000))));
        if (simulation.drawBoolean(0.1)) {
            simulation.network().setConditions(NetworkConditions.drawFaulty(simulation.random()));
        }
        for (int nodeId : ProjectorFixture.PROJECTOR_NODE_IDS) {
            if (simulation.drawBoolean(0.1)) {
                simulation.node(nodeId).crash();
                fixture.startProjector(nodeId, simulation.drawElement(List.of(2, 6, 8)));
            }
        }
    }

    private static void changeRandomRows(ProjectorFixture fixture, int keyCount, int changeCount) {
        changeRandomRows(fixture, fixture.simulation, keyCount, changeCount);
    }

    /** Draws the rows from the random numbers of {@code simulation}. */
    private static void changeRandomRows(
            ProjectorFixture fixture, Simulation simulation, int keyCount, int changeCount) {
        for (int i = 0; i < changeCount; i++) {
            String table = simulation.drawElement(List.of("a", "a", "b", "c"));
            long id = simulation.random().nextInt(keyCount);
            if (simulation.drawBoolean(0.25)) {
                fixture.deleteRow(table, id);
            } else {
                fixture.upsertRow(
                        table,
                        id,
                        simulation.drawBoolean(0.1) ? null : simulation.random().nextLong(8),
                        simulation.drawElement(Arrays.asList("1", "2.50", "-0.125", null)),
                        simulation.drawElement(Arrays.asList("x", "y", "z".repeat(300), null)));
            }
        }
    }
}
