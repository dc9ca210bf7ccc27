package io.lockstep.view.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.PackedRows;
import io.lockstep.view.ViewModel;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.CacheAllowance;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.table.BlockTable;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InPlaceEditTest {

    private final EpochReclaimer reclaimer = new EpochReclaimer(new Arena(1 << 20, Long.MAX_VALUE));
    private final BenchmarkIndex orders = new BenchmarkIndex(
            "orders",
            reclaimer,
            2,
            List.of(SqlType.BIGINT, SqlType.BIGINT),
            BenchmarkIndex.createLookup(1, SqlType.BIGINT));
    private final TestTables replica = orders.replica;
    private long cut = ViewModel.START_CUT;

    @Test
    void keepsCapturedBlockUnchangedUntilItsCheckpointFinishes() {
        LongStream.range(0, 20).forEach(id -> orders.addOrder(1, 1L, id));
        applyCut();
        BlockTable blocks = replica.tables.getSpine().getBlocks();
        long handle = blocks.captureCheckpoint(1).dirtyHandles()[0];
        byte[] captured = TestTables.copyBlock(blocks, handle);

        orders.addOrder(1, 1L, 20L);
        applyCut();

        assertThat(TestTables.copyBlock(blocks, handle)).isEqualTo(captured);
        assertThat(blocks.getDirtyBytes()).isPositive();
    }

    @Test
    void keepsOneOldVersionOfHotRowForPin() {
        long pinnedCut = cut;
        orders.addOrder(1, 1L, 1L);
        while (cut < 20_000) {
            orders.putLookup(0, 1, cut);
            applyCut();
            replica.advanceRetention(cut - 10, pinnedCut);
        }

        var shape = new ReadShape(0, List.of(2), new RowEncoding.StoredRows());
        assertThat(PackedRows.decode(replica.read(shape, ReadRequest.ofPartition(0, pinnedCut))))
                .containsExactly(new Object[] {pinnedCut});
        assertThat(replica.arena.getAllocatedBytes()).isLessThan(4096);
    }

    @Test
    void growsCachesWithTheirUseAndFreesThemWhenIdle() {
        for (long id = 0; id < 5000; id++) {
            orders.addOrder(1, id / 10, id);
            orders.putLookup(0, id, id);
        }
        applyCut();
        MemoryPool cacheMemory = replica.arena.getCacheAllowance().getPool(CacheAllowance.Priority.GUARANTEED);
        var shape = new ReadShape(0, List.of(2), new RowEncoding.DataRows(List.of(false), "UTC"));
        for (int tick = 0; tick < 10; tick++) {
            replica.read(shape, ReadRequest.ofPartition(0, ViewModel.START_CUT));
            replica.tables.onTick(Runnable::run);
        }
        assertThat(cacheMemory.getReservedBytes()).isBetween(5000L * 128, 5000L * 300);

        IntStream.range(0, 1000).forEach(_ -> replica.tables.onTick(Runnable::run));
        assertThat(cacheMemory.getReservedBytes()).isZero();
    }

    /** A batch of changes holds the ids of its chunks, so the id of a split one must not name another chunk before the batch ends. */
    @Test
    void keepsRowsSortedIfReadersFinishDuringPass() {
        long[] customers = new Random(1).longs(20_000, 0, 200).toArray();
        IntStream.range(0, customers.length).forEach(id -> orders.addOrder(1, customers[id], (long) id));
        replica.tables.addFrame(orders.takeFrame(cut));

        replica.tables.applyPendingChanges(1, () -> {
            reclaimer.reclaim();
            return true;
        });

        var shape = new ReadShape(0, List.of(0), new RowEncoding.StoredRows());
        assertThat(PackedRows.decode(replica.read(shape, ReadRequest.ofPartition(0, cut))).stream()
                        .mapToLong(row -> (Long) row[0])
                        .toArray())
                .isEqualTo(Arrays.stream(customers).sorted().toArray());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void mergesSortedRunsIntoExistingRows(int direction) {
        Random random = new Random(1);
        NavigableSet<Long> ids = new TreeSet<>();
        var shape = new ReadShape(0, List.of(1), new RowEncoding.StoredRows());
        while (cut < 100) {
            long firstId = random.nextInt(5000);
            long step = (long) direction * random.nextInt(1, 5);
            for (long id : LongStream.range(0, random.nextInt(400))
                    .map(i -> firstId + i * step)
                    .toArray()) {
                boolean isDeletion = !ids.add(id) && ids.remove(id);
                orders.addOrder(isDeletion ? -1 : 1, 1L, id);
            }
            applyCut();

            assertThat(Lists.transform(
                            PackedRows.decode(replica.read(shape, ReadRequest.ofPartition(0, cut - 1))), row -> row[0]))
                    .isEqualTo(List.copyOf(ids.reversed()));
        }
    }

    private void applyCut() {
        replica.applyCut(List.of(orders.takeFrame(cut++)));
    }
}
