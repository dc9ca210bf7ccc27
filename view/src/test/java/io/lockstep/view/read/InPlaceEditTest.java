package io.lockstep.view.read;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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

    private void applyCut() {
        replica.applyCut(List.of(orders.takeFrame(cut++)));
    }
}
