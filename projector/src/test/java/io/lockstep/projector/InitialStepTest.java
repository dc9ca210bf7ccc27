package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lockstep.projector.ProjectorFixture.MaintainedView;
import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What makes the initial step of a large build fast. */
class InitialStepTest {
    private static final int ROW_COUNT = 120_000;

    private long writtenRecordCount;

    @Test
    void consumerReadsFromAllProducersAtOnce() {
        ProjectorFixture fixture = createFixture(64 << 20, 4, ROW_COUNT);
        MaintainedView view = fixture.createView("SELECT id, label FROM a", false, 4, 1);
        fixture.assertViewsAreExact();
        // Each producer scans one shard in key order, so reading them one after another would step back three times.
        assertThat(view.partitions().getFirst().descendingKeyCount()).isGreaterThan(20);
    }

    /** Shards and view partitions use one hash, so each producer has rows for only one consumer. */
    @Test
    void consumerDoesNotWaitForTheEndOfAProducerThatHasNothingForIt() {
        ProjectorFixture fixture = createFixture(64 << 20, 2, ROW_COUNT);
        fixture.shards.maxPageRowCount = 5000;
        AtomicLong pageCount = new AtomicLong();
        fixture.simulation.network().setInterceptor((_, destination, message) -> {
            boolean isPageOfSecondPair = destination.nodeId() > 2
                    && message instanceof RpcEndpoint.Response response
                    && response.body() instanceof ScanPage;
            return isPageOfSecondPair && pageCount.incrementAndGet() > 12 ? null : message;
        });
        MaintainedView view = fixture.createView("SELECT id, label FROM a", false, 2, 2);
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(view.partitions())
                .allSatisfy(partition -> assertThat(partition.changeCount()).isBetween(1L, ROW_COUNT / 3L));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void buildRunsAtThePaceOfTheFasterReplica(int slowNodeId) {
        var fixture = new ProjectorFixture(1, 64 << 20, 1);
        fixture.shards.maxPageRowCount = 250;
        for (long id = 0; id < ROW_COUNT / 4; id++) {
            fixture.upsertRow("a", id, id, null, "x".repeat(1000));
        }
        AtomicLong pageCount = new AtomicLong();
        fixture.simulation.network().setInterceptor((sender, destination, message) -> {
            if (!(message instanceof RpcEndpoint.Response response && response.body() instanceof ScanPage)) {
                return message;
            }
            // The slow replica leads at first, so the view follows it.
            int delayMillis = destination.nodeId() != slowNodeId ? 20 : pageCount.incrementAndGet() <= 40 ? 5 : 80;
            fixture.simulation.schedule(
                    Duration.ofMillis(delayMillis).toNanos(),
                    () -> fixture.simulation.network().deliver(sender, destination, message));
            return null;
        });
        MaintainedView view = fixture.createView("SELECT id, label FROM a", false, 1, 1);
        // The 120 pages take the replicas about 2.2 and 6 s.
        assertThat(fixture.simulation.tryRunUntil(() -> view.hasApplied(fixture.getStartCut(1)), Duration.ofSeconds(4)))
                .isTrue();
        fixture.assertViewsAreExact();
    }

    @Test
    void stagesShareOneScanOfATable() {
        ProjectorFixture fixture = createFixture(64 << 20, 1, 100);
        AtomicLong sentRowCount = new AtomicLong();
        fixture.simulation.network().setInterceptor((_, destination, message) -> {
            if (destination.nodeId() == 1
                    && message instanceof RpcEndpoint.Response response
                    && response.body() instanceof ScanPage page) {
                sentRowCount.addAndGet(page.rowCount());
            }
            return message;
        });
        // One stage stores the rows of a, and another counts their references.
        fixture.createView("SELECT a.id, b.label FROM a LEFT JOIN b ON b.id = a.ref", false, 2, 2);
        fixture.assertViewsAreExact();
        assertThat(sentRowCount).hasValue(ROW_COUNT);
    }

    @Test
    void sharedScanOfASelfJoinFinishesInLittleMemory() {
        ProjectorFixture fixture = createFixture(2 << 20, 1, ROW_COUNT);
        fixture.createView("SELECT x.id, y.label FROM a x JOIN a y ON y.id = x.ref", true, 2, 1);
        fixture.assertViewsAreExact();
    }

    /** The smaller memory needs several merge passes, and the larger one no file. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void spineArrivesSortedAndIndependentOfTheMemory(int partitionCount) {
        List<Long> frameHashes = new ArrayList<>();
        for (long memoryBytes : List.of(1L << 20, 256L << 20)) {
            ProjectorFixture fixture = createFixture(memoryBytes, 1, ROW_COUNT / 4);
            MaintainedView view = fixture.createView("SELECT label, id FROM a", false, partitionCount, 1);
            fixture.assertViewsAreExact();
            assertThat(view.partitions().getFirst().descendingKeyCount()).isZero();
            frameHashes.add(view.partitions().getFirst().frameHash());
        }
        assertThat(frameHashes.getFirst()).isEqualTo(frameHashes.getLast());
    }

    @Test
    void stateThatFitsTheCacheIsWrittenOnce() {
        int groupCount = ROW_COUNT / 3;
        ProjectorFixture fixture = createFixture(8 << 20, 1, groupCount);
        fixture.storeDecorator = factory -> countRecordWrites(StateStoreFactory.class, factory);
        fixture.simulation.node(1).crash();
        fixture.startProjector(1);
        fixture.createView("SELECT ref, count(*) FROM a GROUP BY ref", false, 4, 1);
        fixture.assertViewsAreExact();
        fixture.simulation.runFor(Duration.ofSeconds(12));
        assertThat(writtenRecordCount).isBetween(groupCount * 9L / 10, (long) groupCount);

        fixture.discardHistory();
        for (int nodeId : ProjectorFixture.PROJECTOR_NODE_IDS) {
            fixture.simulation.node(nodeId).crash();
            fixture.startProjector(nodeId);
        }
        for (long id = 0; id < ROW_COUNT; id += 7) {
            fixture.deleteRow("a", id);
        }
        fixture.assertViewsAreExact();
    }

    private static ProjectorFixture createFixture(long memoryBytes, int nodePairCount, int distinctCount) {
        var fixture = new ProjectorFixture(1, memoryBytes, nodePairCount);
        var random = new Random(1);
        for (long id = 0; id < ROW_COUNT; id++) {
            long ref = random.nextLong(distinctCount);
            fixture.upsertRow("a", id, ref, null, "a label with a common prefix " + ref);
        }
        return fixture;
    }

    private <T> T countRecordWrites(Class<T> type, Object target) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            writtenRecordCount +=
                    type == StateStore.Batch.class && method.getName().equals("put") ? 1 : 0;
            Object result = method.invoke(target, arguments);
            return result instanceof StateStore || result instanceof StateStore.Batch
                    ? countRecordWrites(method.getReturnType(), result)
                    : result;
        });
    }
}
