package io.lockstep.view.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArenaTest {
    private static final int SLAB_BYTES = 16 << 10;

    private final Arena arena = new Arena(SLAB_BYTES, 0);

    @Test
    void needsSpareSlabsOnlyWhileItGrowsBelowTheSharingThreshold() {
        int slabBytes = SlabPool.MIN_SPARE_BYTES;
        var growing = new Arena(slabBytes, 8L * slabBytes);
        List<Long> slabCountsAtSpares = new ArrayList<>();
        while (growing.getReservedBytes() < 10L * slabBytes) {
            growing.allocate(Arena.Pool.BULK, 1000);
            while (growing.needsSpareSlab()) {
                growing.addSpareSlab();
                slabCountsAtSpares.add(growing.getReservedBytes() / slabBytes);
            }
        }
        assertThat(slabCountsAtSpares).containsExactly(3L, 3L, 4L, 5L, 6L);
    }

    @Test
    void aPoolUsesTheFreeMemoryOfTheOtherBeforeItGrows() {
        long[] handles = LongStream.generate(() -> arena.allocate(Arena.Pool.BULK, 1000))
                .limit(4000)
                .toArray();
        long reservedBytes = arena.getReservedBytes();
        for (int i = 0; i < handles.length; i += 2) {
            arena.freeAll(handles, i, i + 1);
        }

        for (int i = 0; i < 10_000; i++) {
            arena.allocate(Arena.Pool.COMPACT, 100);
        }

        assertThat(arena.getReservedBytes()).isEqualTo(reservedBytes);
    }

    @Test
    void keepsBlocksIntactAndReleasesEmptySlabs() {
        Random random = new Random(1);
        List<Map.Entry<Long, byte[]>> blocks = new ArrayList<>();
        for (int step = 0; step < 50_000 || !blocks.isEmpty(); step++) {
            if (step < 50_000 && blocks.size() < random.nextInt(2000)) {
                byte[] content = new byte[random.nextInt(random.nextInt(100) == 0 ? 3 * SLAB_BYTES : 2000)];
                random.nextBytes(content);
                blocks.add(Map.entry(arena.allocate(Arena.Pool.BULK, content, 0, content.length), content));
            } else if (!blocks.isEmpty()) {
                Map.Entry<Long, byte[]> block = blocks.remove(random.nextInt(blocks.size()));
                var copy = new ByteWriter();
                Arena.copyRange(block.getKey(), 0, Arena.getLength(block.getKey()), copy);
                assertThat(copy.toByteArray()).isEqualTo(block.getValue());
                arena.freeAll(new long[] {block.getKey()}, 0, 1);
            }
        }
        assertThat(arena.getAllocatedBytes()).isZero();
        assertThat(arena.getReservedBytes()).isLessThanOrEqualTo(2 * SLAB_BYTES);
    }

    @Test
    void reusesSmallFreeRegionsWhenAllBlocksGrow() {
        long[] addresses = new long[2000];
        byte[] content = new byte[2000];
        for (int length = 100; length <= content.length; length += 50) {
            for (int i = 0; i < addresses.length; i++) {
                long previous = addresses[i];
                addresses[i] = arena.allocate(Arena.Pool.BULK, content, 0, length);
                if (previous != 0) {
                    arena.freeAll(new long[] {previous}, 0, 1);
                }
            }
        }
        assertThat(arena.getReservedBytes()).isLessThan(arena.getAllocatedBytes() * 5 / 4);
    }

    @Test
    void freesRetiredBlockOnlyAfterEarlierReadersExit() {
        var reclaimer = new EpochReclaimer(arena);
        EpochReclaimer.Guard earlierReader = reclaimer.openGuard();
        earlierReader.enter();
        reclaimer.retire(arena.allocate(Arena.Pool.BULK, new byte[100], 0, 100));
        reclaimer.reclaim();
        assertThat(arena.getAllocatedBytes()).isPositive();

        reclaimer.openGuard().enter();
        earlierReader.exit();
        reclaimer.reclaim();
        assertThat(arena.getAllocatedBytes()).isZero();
    }
}
