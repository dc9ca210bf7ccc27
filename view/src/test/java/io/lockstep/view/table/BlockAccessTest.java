package io.lockstep.view.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockAccessTest {

    private final EpochReclaimer reclaimer = new EpochReclaimer(new Arena(1 << 20, Long.MAX_VALUE));
    private final BlockAccess access = new BlockAccess(false, Long.MAX_VALUE);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonsReadOfBlockThatStaysLocked(boolean mayBlock) {
        var reader = new BlockAccess(mayBlock, Long.MAX_VALUE);
        var blocks = new BlockTable(reclaimer, BlockKind.PAGE_CHUNKS, /* source= */ null, 0);
        int id = blocks.add(BlockFormat.createEmptyBlock(), 0, BlockFormat.HEADER_BYTES);
        BlockFormat.startEdit(blocks.getSlot(id));

        reader.appendEntries(blocks, id, blocks.getSlot(id), 1);

        assertThat(reader.hasMissed()).isTrue();
    }

    @Test
    void readsBothCutsOfReleasedChunk() {
        BlockTable blocks = installBlock(
                BlockKind.PAGE_CHUNKS,
                "0000000000000009 00000000",
                "01010201 0a aa 0300", // Inserted at cut 3.
                "01010400 0b bb 0400 0902", // Both copies deleted at cut 9.
                "01010201 0c cc 0900"); // Inserted at cut 9.

        assertThat(readEntries(blocks, 8)).containsExactly("1 x 0aaa", "2 x 0bbb");
        assertThat(readEntries(blocks, 9)).containsExactly("1 x 0aaa", "1 x 0ccc");
        assertThat(blocks.getDirtyBytes()).isPositive();
    }

    @Test
    void readsBothCutsOfReleasedBucket() {
        BlockTable blocks = installBlock(
                BlockKind.ofBuckets(2),
                "0000000000000009 00000013",
                "0104 0a 02a3 02b1",
                "0104 0a 0900 02a2", // The second of two changes at cut 9.
                "0104 0a 0900 02a1",
                "0104 0b 0901 02c1", // Deleted at cut 9.
                "0103 0a 0501 00");

        assertThat(readEntries(blocks, 8)).containsExactly("1 x 0a0002a10002b1", "1 x 0b00000002c1");
        assertThat(readEntries(blocks, 9)).containsExactly("1 x 0a0002a30002b1");
    }

    private BlockTable installBlock(BlockKind kind, String... hexParts) {
        var blocks = new BlockTable(reclaimer, kind, /* source= */ null, 0);
        blocks.install(
                blocks.addEvicted(1),
                1,
                HexFormat.of().parseHex(String.join("", hexParts).replace(" ", "")));
        return blocks;
    }

    private List<String> readEntries(BlockTable blocks, long cut) {
        access.setSize(0);
        access.appendEntries(blocks, 0, blocks.getSlot(0), cut);
        List<String> entries = new ArrayList<>();
        var entry = new EntryCursor();
        entry.open(access.getBytes(), 0, access.getSize());
        while (entry.nextEntry()) {
            entries.add(entry.weight + " x " + HexFormat.of().formatHex(entry.bytes, entry.keyStart, entry.rowEnd));
        }
        return entries;
    }
}
