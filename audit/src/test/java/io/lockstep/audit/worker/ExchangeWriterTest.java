package io.lockstep.audit.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.Fragment;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.view.client.ViewAuditClient;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.codec.Checksums;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs each writer in the job that owns it, which decides on its thread and reports its failures. */
class ExchangeWriterTest {
    private static final int PARTITION_COUNT = 3;
    private static final int FIRST_PARTITION = Fragment.Exchange.FIRST_PARTITION;
    private static final Cut CUT = new Cut(1, 1, 0, new long[PARTITION_COUNT], new long[PARTITION_COUNT]);

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.node(0).start();
    private final AuditMemory memory = new AuditMemory(2 << 20, runtime);
    private final ExchangeStore store = new ExchangeStore(runtime.loop(0), runtime.disk(), memory.exchanges);

    @Test
    void encodesAWideRowOffTheLoop() {
        String wideText = "w".repeat(2 << 20);
        List<Boolean> wereReadsOffLoop = new ArrayList<>();
        List<String> observedArray = new AbstractList<>() {
            @Override
            public String get(int index) {
                wereReadsOffLoop.add(WorkMeter.getCurrent().isInComputation());
                return wideText;
            }

            @Override
            public int size() {
                return 1;
            }
        };

        AuditMessage result = writeRows(List.of(createRow("narrow"), createRow(observedArray)), FIRST_PARTITION, true);

        assertThat(wereReadsOffLoop).containsOnly(true);
        assertThat(readRows(result, 0)).containsExactly(createRow("narrow"), createRow(List.of(wideText)));
    }

    @Test
    void refusesAWideRowInAJobThatSharesItsNode() {
        AuditMessage result =
                writeRows(List.of(createRow("narrow"), createRow("w".repeat(2 << 20))), FIRST_PARTITION, false);

        assertThat(result).isEqualTo(new AuditMessage.Failed(FragmentSink.WIDE_ROW));
    }

    @Test
    void reportsARowThatCannotBeEncoded() {
        AuditMessage result = writeRows(List.<Object[]>of(createRow(new Object())), FIRST_PARTITION, false);

        assertThat(result).isInstanceOf(AuditMessage.Failed.class);
    }

    @Test
    void storesEachRowInThePartitionOfItsKey() {
        List<Object[]> rows = createLargeInput();

        AuditMessage result = writeRows(rows, 0, false);

        assertThat(simulation.node(0).disk().writtenBytes()).isPositive();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            int expectedPartition = partition;
            assertThat(readRows(result, partition))
                    .containsExactlyElementsOf(rows.stream()
                            .filter(row -> KeyCodec.partitionOfValue(row[0], PARTITION_COUNT) == expectedPartition)
                            .toList());
        }
    }

    @Test
    void reportsAFullDisk() {
        simulation.node(0).disk().setUsableBytes(1 << 20);

        assertThat(writeRows(createLargeInput(), 0, false))
                .isInstanceOfSatisfying(
                        AuditMessage.Failed.class,
                        failure -> assertThat(failure.error().sqlState()).isEqualTo(SqlState.DISK_FULL));
    }

    private static Object[] createRow(Object... values) {
        return values;
    }

    /** Returns rows that fill the buffers several times. */
    private static List<Object[]> createLargeInput() {
        return LongStream.range(0, 5000)
                .mapToObj(key -> createRow(key, "text".repeat(50)))
                .toList();
    }

    private AuditMessage writeRows(List<Object[]> rows, int keyColumn, boolean isExclusive) {
        List<SqlType> types =
                Arrays.stream(rows.getFirst()).map(_ -> SqlType.TEXT).toList();
        var plan = new Plan.Values(
                rows.stream()
                        .map(row -> Arrays.stream(row)
                                .<Expression>map(value -> new Expression.Literal(value, SqlType.TEXT))
                                .toList())
                        .toList(),
                types);
        var job = new AuditJob.RunFragments(
                1,
                CUT,
                List.of(0, 1, 2),
                0,
                null,
                List.of(new Fragment(plan, new Fragment.Exchange(types.size(), keyColumn))),
                List.of(),
                /* isBackground= */ false,
                isExclusive);
        List<Message> outcomes = new ArrayList<>();
        new FragmentJob(createContext(), job, store, outcomes::add).start();
        simulation.runUntil(() -> !outcomes.isEmpty(), Duration.ofSeconds(10));
        return ((AuditMessage.FragmentsFinished) outcomes.getFirst()).results().getFirst();
    }

    private WorkerContext createContext() {
        var controller =
                new GroupPlacement(GroupPlacement.CONTROLLER_GROUP_ID, List.of(), List.of(), List.of(), 0, -1, 0);
        var cluster = new MutableClusterView(
                new ClusterMetadata(
                        1, 1, ClusterSettings.DEFAULT, Catalog.EMPTY, Map.of(), controller, List.of(), Map.of(), CUT),
                CUT);
        return new WorkerContext(
                runtime,
                runtime.loop(0),
                new ShardScanner(runtime, 0, cluster),
                new ViewAuditClient(runtime, 0),
                new AuditClient(runtime, 0, cluster),
                memory,
                new RowPacer(runtime.loop(0)),
                runtime.metrics().counter("rows"));
    }

    private List<Object[]> readRows(AuditMessage result, int partition) {
        var stored = (AuditMessage.Stored) result;
        List<Message> pages = new ArrayList<>();
        store.fetchRows(
                new AuditMessage.FetchRows(1, stored.outputId(), partition, 0, (int) stored.byteCounts()[partition]),
                pages::add);
        simulation.runUntil(() -> !pages.isEmpty(), Duration.ofSeconds(10));
        byte[] bytes = ((AuditMessage.ExchangePage) pages.getFirst()).packedRows();
        assertThat(Checksums.computeCrc32c(bytes, 0, bytes.length))
                .isEqualTo(stored.checksums().get(partition));
        return PackedRows.decode(bytes);
    }
}
