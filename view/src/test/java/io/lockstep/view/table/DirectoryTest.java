package io.lockstep.view.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryTest {
    private final EpochReclaimer reclaimer = new EpochReclaimer(new Arena(1 << 20, Long.MAX_VALUE));
    private final BlockTable blocks = new BlockTable(reclaimer, BlockKind.PAGE_CHUNKS, /* source= */ null, 0);
    private final Directory directory = new Directory(blocks, createItems(0));
    private final NavigableMap<byte[], Long> idsByBound = new TreeMap<>(Arrays::compareUnsigned);
    private final Random random = new Random(1);

    @BeforeEach
    void addFirstChunk() {
        idsByBound.put(new byte[0], 0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 12, 30})
    void findsTheFloorOfKeysWithACommonPrefix(int prefixLength) {
        splitChunks(3000, prefixLength);
        for (int i = 0; i < 10_000; i++) {
            byte[] key = drawKey(prefixLength);
            assertThat(findBlockId(key)).isEqualTo(idsByBound.floorEntry(key).getValue());
        }
    }

    @Test
    void snapshotIsUnchangedUntilItsCheckpointFinishes() {
        splitChunks(2000, 12);
        List<byte[]> expectedBounds = List.copyOf(idsByBound.keySet());
        blocks.captureCheckpoint(1);
        Directory.Snapshot snapshot = directory.takeSnapshot();
        splitChunks(2000, 12);

        List<byte[]> bounds = new ArrayList<>();
        snapshot.forEachChunk((bound, _) -> bounds.add(bound.toByteArray()));
        assertThat(bounds.toArray()).isEqualTo(expectedBounds.toArray());

        blocks.finishCheckpoint();
        directory.close();
        blocks.close();
        reclaimer.reclaim();
        assertThat(reclaimer.getArena().getAllocatedBytes()).isZero();
    }

    @Test
    void removingARangeOfChunksRemovesWholeInnerNodes() {
        splitChunks(5000, 0);
        long fullBytes = blocks.getIndexBytes();
        for (byte[] bound : idsByBound
                .subMap(idsByBound.firstKey(), false, idsByBound.lastKey(), false)
                .keySet()) {
            directory.replace(new SearchKey().set(bound), new DirectoryItems());
        }

        assertThat(findBlockId(idsByBound.firstKey())).isZero();
        assertThat(findBlockId(idsByBound.lastKey()))
                .isEqualTo(idsByBound.lastEntry().getValue());
        assertThat(blocks.getIndexBytes()).isLessThan(fullBytes / 100);
    }

    private void splitChunks(int count, int prefixLength) {
        for (int i = 0; i < count; i++) {
            byte[] bound = drawKey(prefixLength);
            long splitId = idsByBound.floorEntry(bound).getValue();
            long addedId = idsByBound.size();
            if (idsByBound.putIfAbsent(bound, addedId) == null) {
                DirectoryItems chunks = createItems(splitId);
                chunks.add(new SearchKey().set(bound), addedId);
                directory.replace(new SearchKey().set(bound), chunks);
                reclaimer.reclaim();
            }
        }
    }

    private static DirectoryItems createItems(long firstId) {
        var items = new DirectoryItems();
        items.add(new SearchKey(), firstId);
        return items;
    }

    private long findBlockId(byte[] key) {
        int[] ids = new int[1];
        directory.findBlockIds(new SearchKey[] {new SearchKey().set(key)}, new int[] {0}, 1, ids);
        return ids[0];
    }

    /** Few byte values, among them zero, make keys that are prefixes of each other or differ only in their length. */
    private byte[] drawKey(int prefixLength) {
        byte[] key = new byte[prefixLength + random.nextInt(10)];
        for (int i = prefixLength; i < key.length; i++) {
            key[i] = (byte) random.nextInt(-2, 2);
        }
        return key;
    }
}
