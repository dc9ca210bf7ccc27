package io.lockstep.view.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectoryVerificationTest {
    private final WriteQuota quota = new WriteQuota(null);
    private final SortedTable table = new SortedTable(
            new EpochReclaimer(new Arena(1 << 20, Long.MAX_VALUE)),
            quota,
            TableManifest.createEmpty(),
            BlockKind.ROW_CHUNKS,
            false);

    @Test
    void findsAChunkWhoseRangeLeadsElsewhere() {
        insertRows(1000);
        assertThat(listUnreachableChunks()).isEmpty();
        SearchKey middleKey = createKey(500);
        int middleId = table.directory.findBlockId(middleKey);
        var wrongChunk = new DirectoryItems();
        wrongChunk.add(middleKey, table.directory.findBlockId(createKey(0)));

        table.directory.replace(middleKey, wrongChunk);

        assertThat(listUnreachableChunks()).containsExactly(middleId);
    }

    private void insertRows(int rowCount) {
        var payload = new ByteWriter();
        for (long id = 0; id < rowCount; id++) {
            ChangeFormat.writeChange(
                    payload,
                    ChangeFormat.SPINE_CHANNEL,
                    KeyCodec.encodeValue(id),
                    RowCodec.encode(new Object[] {id}),
                    1);
        }
        for (var change = new ChangeReader(payload.toByteArray()); change.next(); ) {
            table.queueChange(change, 1, 0);
        }
        quota.reset(Long.MAX_VALUE, () -> true);
        assertThat(table.applyPendingChanges()).isTrue();
    }

    private List<Integer> listUnreachableChunks() {
        return IntStream.range(0, table.blocks.getIdLimit())
                .filter(id -> !table.isChunkReachable(id))
                .boxed()
                .toList();
    }

    private static SearchKey createKey(long id) {
        var key = new SearchKey();
        key.set(KeyCodec.encodeValue(id));
        return key;
    }
}
