package io.lockstep.view.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.storage.KeyCodec;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChunkEditorTest {
    private final ChunkEditor editor = new ChunkEditor();

    @BeforeEach
    void startWithEmptyChunk() {
        BlockCursor.writeHeader(editor.getChunk(), 0, 0);
    }

    @Test
    void keepsADeadRowOnlyForTheCutsThatSeeIt() {
        editor.merge(List.of(createChange(10, 1, 1), createChange(20, 1, -1)), 0, 2, Retention.from(0));

        assertThat(editor.prune(new Retention(30, new long[] {5, 15}))).isZero();
        assertThat(editor.getPinnedDeadBytes()).isPositive();
        assertThat(editor.prune(new Retention(30, new long[] {5}))).isEqualTo(-1);
        assertThat(editor.getChunk().size()).isEqualTo(BlockCursor.HEADER_BYTES);
    }

    @Test
    void releasesTheBufferOfALargeBatch() {
        List<RowChange> changes = LongStream.range(0, 50_000)
                .mapToObj(key -> createChange(1, key, 1))
                .toList();
        assertThat(editor.merge(changes, 0, changes.size(), Retention.from(0))).isEqualTo(changes.size());

        editor.releaseBuffers();

        assertThat(editor.getChunk().array().length).isLessThanOrEqualTo(ChunkEditor.MAX_IDLE_BUFFER_BYTES);
    }

    private static RowChange createChange(long cut, long key, long weight) {
        byte[] indexKey = KeyCodec.encodeValue(key);
        return new RowChange(cut, SearchKey.of(indexKey), indexKey.length, weight);
    }
}
