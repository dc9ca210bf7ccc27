package io.lockstep.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.GlobalTransactionId;
import io.lockstep.replication.EntryView;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteSlice;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenPreparesTest {
    private static final int ROW_BYTES = 1 << 20;

    private final AppliedState state = new AppliedState(0);

    @Test
    void followerCountsPayloadsAsBacklogAndDropsThemOnceStored() {
        applyPrepare();
        applyPrepare();
        assertThat(state.computeUncapturedBytes()).isGreaterThan(2 * ROW_BYTES);

        AppliedState.Delta delta = state.captureDelta();
        applyPrepare();
        assertThat(state.prepares().getSizeBytes()).isGreaterThan(3 * ROW_BYTES);
        state.markWritten(delta);

        assertThat(state.prepares().getSizeBytes()).isBetween((long) ROW_BYTES, 2L * ROW_BYTES);
        assertThat(state.computeUncapturedBytes()).isBetween((long) ROW_BYTES, 2L * ROW_BYTES);
        assertThat(state.prepares().listIndexes()).containsExactly(1, 2, 3);
    }

    @Test
    void leaderKeepsPayloadsUntilItStepsDown() {
        state.unwrittenChanges().startLeading();
        applyPrepare();
        state.markWritten(state.captureDelta());
        assertThat(state.prepares().getSizeBytes()).isGreaterThan(ROW_BYTES);

        state.discardProposals();

        assertThat(state.prepares().getSizeBytes()).isZero();
    }

    private void applyPrepare() {
        long index = state.appliedIndex() + 1;
        ByteWriter request = new ByteWriter();
        new RequestRecord(1, index, index).write(request, List.of());
        PrepareRecord record = new PrepareRecord(new GlobalTransactionId(1, index), 0, 0, 0, List.of(), List.of());
        ByteWriter payload = new ByteWriter();
        EntryFormat.writeTransactionHeader(payload, request, record.toHeaderPrefix());
        EntryFormat.writeChange(
                payload,
                1,
                false,
                new ByteSlice().wrap(new byte[] {1}),
                null,
                new ByteSlice().wrap(new byte[ROW_BYTES]));
        EntryView entry = new EntryView();
        entry.setHeader(1, index, null);
        entry.setPayload(payload.array(), 0, payload.size());
        state.apply(entry);
    }
}
