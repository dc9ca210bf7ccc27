package io.lockstep.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.MergedChanges;
import io.lockstep.shard.change.RowKey;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UnwrittenChangesTest {
    private static final int STORAGE_ID = 7;

    private final UnwrittenChanges changes = new UnwrittenChanges(10);
    private final RowKey key = new RowKey();

    @BeforeEach
    void addAppliedEntryAndProposal() {
        KeyCodec.writeLong(key.start(0, STORAGE_ID), 1);
        addEntry(11, 1);
        changes.startLeading();
        addEntry(13, 2);
    }

    @Test
    void proposalOutlivesTheWriteOfEarlierEntries() {
        changes.sealThrough(12);
        changes.removeThrough(12);

        assertThat(findValue()).isEqualTo(2);
        assertThat(changes.getWriteIndex(key)).isEqualTo(13);
        assertThat(changes.listViewsThrough(12)).isEmpty();
    }

    @Test
    void discardedProposalRemainsOnlyInEarlierViews() {
        List<ChangeView> earlierViews = changes.listViewsThrough(13);
        changes.stopLeading(11);
        changes.startLeading();
        assertThat(findValue()).isEqualTo(1);

        addEntry(13, 3);
        assertThat(scanValue(changes.listViewsThrough(12))).isEqualTo(1);
        assertThat(scanValue(changes.listViewsThrough(13))).isEqualTo(3);
        assertThat(scanValue(earlierViews)).isEqualTo(2);
    }

    private void addEntry(long index, int value) {
        ByteWriter payload = new ByteWriter();
        EntryFormat.writeTransactionHeader(payload, new ByteWriter(), null);
        EntryFormat.writeChange(
                payload, STORAGE_ID, false, key.getSuffix(), null, new ByteSlice().wrap(Ints.toByteArray(value)));
        changes.addEntry(index, payload.array(), 0, payload.size());
    }

    private int findValue() {
        RowChangeCursor change = new RowChangeCursor();
        assertThat(changes.find(key, change)).isTrue();
        return Ints.fromByteArray(change.copyAfter());
    }

    private static int scanValue(List<ChangeView> views) {
        return Ints.fromByteArray(
                new MergedChanges(views, false).readNextChange().copyAfter());
    }
}
