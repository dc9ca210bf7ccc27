package io.lockstep.storage.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.SimulatedDisk;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.storage.compression.Compressor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lives in this module because it needs the simulated disk, which depends on the storage module. */
class BlockStoreTest {
    private static final String DIRECTORY = "store";
    private static final int MAX_FILE_BYTES = 400 << 10;
    private static final int BLOCK_COUNT = 400;

    private final NavigableMap<Long, byte[]> usedBlocks = new TreeMap<>();
    private final RandomGenerator random = new Random(1);
    private final SimulatedNode node = new Simulation(1).node(0);
    private final SimulatedDisk disk = node.disk();
    private BlockStore store = new BlockStore(disk, DIRECTORY, Compressor.LZ4_ONLY, MAX_FILE_BYTES);
    private long nextId;

    @BeforeEach
    void fillStore() throws IOException {
        node.start();
        store.recover();
        runWrite(replaceBlocks(BLOCK_COUNT));
    }

    @Test
    void boundsSpaceAndFileCountAtConstantDataSize() throws IOException {
        for (int round = 0; round < 100; round++) {
            runWrite(replaceBlocks(round % 2 == 0 ? 1 : random.nextInt(1, BLOCK_COUNT / 2)));
            compactStore();

            long usedBytes = usedBlocks.values().stream()
                    .mapToLong(block -> block.length)
                    .sum();
            assertThat((double) disk.usedBytes() / usedBytes)
                    .isLessThan(BlockCompaction.MAX_SPACE_AMPLIFICATION + 0.01);
            assertThat(disk.list(DIRECTORY)).hasSizeLessThan(40);
        }
        assertHasUsedBlocks();
    }

    @Test
    void recoversLastCommitAfterPowerLoss() throws IOException {
        long committedBytes = disk.usedBytes();
        var interrupted = new BlockWrite(
                store,
                LongStream.range(nextId, nextId + 99).toArray(),
                (_, output) -> output.writeBytes(new byte[50_000]),
                new long[] {nextId});
        assertThat(interrupted.writeSlice()).isFalse();

        restartStore();

        assertHasUsedBlocks();
        assertThat(store.findBlock(nextId)).isNull();
        assertThat(disk.usedBytes()).isEqualTo(committedBytes);
    }

    @Test
    void repeatsWritesAfterFullDiskAndFailedSync() throws IOException {
        int failureCount = 0;
        for (int round = 0; round < 30; round++) {
            failureCount += runWriteWithFaults(replaceBlocks(random.nextInt(1, BLOCK_COUNT)));
            for (BlockWrite merge : BlockCompaction.planWrites(store, Longs.toArray(usedBlocks.keySet()))) {
                failureCount += runWriteWithFaults(merge);
            }
            restartStore();
            assertHasUsedBlocks();
        }
        assertThat(failureCount).isGreaterThan(10);
    }

    @Test
    void snapshotOutlivesCompactionAndClear() throws IOException {
        Map<Long, byte[]> expected = new TreeMap<>(usedBlocks);
        try (BlockSnapshot snapshot = store.openSnapshot()) {
            runWrite(replaceBlocks(BLOCK_COUNT));
            compactStore();
            assertThat(store.findBlock(0)).isNull();
            store.clear();

            assertThat(disk.list(DIRECTORY)).isEmpty();
            for (Map.Entry<Long, byte[]> block : expected.entrySet()) {
                assertThat(snapshot.readBlock(block.getKey())).isEqualTo(block.getValue());
            }
        }
    }

    @Test
    void storesIdsThatAreFarApart() throws IOException {
        long[] ids = {1L << 31, (1L << 32) - 1, 1L << 40};
        runWrite(new BlockWrite(store, ids, (id, output) -> output.writeLong(id), ids));

        for (long id : ids) {
            assertThat(store.findBlock(id)).isEqualTo(Longs.toByteArray(id));
            assertThat(store.findBlock(id + (1L << 32))).isNull();
        }
    }

    @Test
    void compressesBlocksAndKeepsThemCompressedThroughACompaction() throws IOException {
        store.clear();
        usedBlocks.clear();
        for (int length : List.of(0, 511, 512, 3000, 3001, 65_535, 65_536)) {
            usedBlocks.put(
                    nextId++, "order placed; ".repeat(5000).substring(0, length).getBytes(UTF_8));
        }
        long[] ids = Longs.toArray(usedBlocks.keySet());
        BlockContents contents = (id, output) -> output.writeBytes(requireNonNull(usedBlocks.get(id)));

        runWrite(new BlockWrite(store, ids, contents, new long[] {nextId - 2}));
        assertThat(disk.usedBytes()).isBetween(511L + 65_536, 511L + 65_536 + 800);
        assertReadsUsedBlocksAfterRecovery();

        usedBlocks.pollLastEntry();
        compactStore();
        assertThat(disk.usedBytes()).isLessThan(1500);
        assertReadsUsedBlocksAfterRecovery();
    }

    @Test
    void readsAFileOfAnEarlierRelease() throws IOException {
        store.clear();
        ByteWriter content = new ByteWriter();
        content.writeLong(42);
        BlockFile.finishRecord(content, 7, 0);
        int indexOffset = content.size();
        content.writeLong(7);
        content.writeVarInt(0);
        content.writeVarInt(indexOffset);
        BlockFile.finishRecord(content, 3, indexOffset);
        content.writeInt(indexOffset);
        disk.open(BlockFile.getPath(DIRECTORY, 3)).write(0, ByteBuffer.wrap(content.toByteArray()));

        BlockFile file = BlockFile.open(disk, DIRECTORY, 3, Compressor.LZ4_ONLY);

        assertThat(file.readBlock(7)).isEqualTo(Longs.toByteArray(42));
        assertThat(file.getBlockLength(7)).isEqualTo(Long.BYTES);
    }

    @Test
    void detectsCorruptionOfAnyByte() throws IOException {
        store.clear();
        long[] ids = {1, 2, 3};
        runWrite(new BlockWrite(store, ids, (id, output) -> output.writeLong(id), ids));
        String path = DIRECTORY + "/" + disk.list(DIRECTORY).getFirst();

        for (long offset = disk.open(path).size() - 1; offset >= 0; offset--) {
            disk.corruptByte(path, offset);
            assertThatThrownBy(() -> {
                        store.recover();
                        for (long id : ids) {
                            assertThat(store.findCachedBlock(id)).isIn(null, Longs.toByteArray(id));
                            store.findBlock(id);
                        }
                    })
                    .hasMessageContaining(path + " is corrupt");
            disk.corruptByte(path, offset);
        }
    }

    /** Returns a write of {@code count} new blocks, which replace random old ones. The last is the root. */
    private BlockWrite replaceBlocks(int count) {
        List<Long> oldIds = new ArrayList<>(usedBlocks.keySet());
        Collections.shuffle(oldIds, random);
        oldIds.stream().limit(count).forEach(usedBlocks::remove);
        long[] ids = LongStream.range(nextId, nextId + count).toArray();
        nextId += count;
        for (long id : ids) {
            byte[] block = new byte[random.nextInt(16_000)];
            random.nextBytes(block);
            usedBlocks.put(id, block);
        }
        return new BlockWrite(
                store, ids, (id, output) -> output.writeBytes(requireNonNull(usedBlocks.get(id))), new long[] {
                    nextId - 1
                });
    }

    private void assertReadsUsedBlocksAfterRecovery() throws IOException {
        store.recover();
        for (Map.Entry<Long, byte[]> block : usedBlocks.entrySet()) {
            assertThat(store.findBlock(block.getKey())).isEqualTo(block.getValue());
            assertThat(store.findCachedBlock(block.getKey())).isIn(null, block.getValue());
            assertThat(store.getBlockLength(block.getKey())).isEqualTo(block.getValue().length);
        }
    }

    private void compactStore() throws IOException {
        for (BlockWrite merge : BlockCompaction.planWrites(store, Longs.toArray(usedBlocks.keySet()))) {
            runWrite(merge);
        }
    }

    private static void runWrite(BlockWrite write) throws IOException {
        for (boolean isCommitted = false; !isCommitted; ) {
            isCommitted = write.writeSlice();
        }
    }

    /** Returns the number of failed slices. */
    private int runWriteWithFaults(BlockWrite write) throws IOException {
        int failureCount = 0;
        for (boolean isCommitted = false; !isCommitted; ) {
            disk.setFull(random.nextInt(8) == 0);
            disk.setFailNextSync(random.nextInt(8) == 0);
            try {
                isCommitted = write.writeSlice();
            } catch (SimulatedDisk.InjectedIoException _) {
                failureCount++;
            }
        }
        disk.setFull(false);
        return failureCount;
    }

    private void restartStore() throws IOException {
        node.crash();
        node.start();
        store = new BlockStore(disk, DIRECTORY, Compressor.LZ4_ONLY, MAX_FILE_BYTES);
        store.recover();
    }

    private void assertHasUsedBlocks() throws IOException {
        assertThat(store.getCommitted().getRootIds()).containsExactly(nextId - 1);
        for (Map.Entry<Long, byte[]> block : usedBlocks.entrySet()) {
            assertThat(store.findBlock(block.getKey())).isEqualTo(block.getValue());
        }
    }
}
