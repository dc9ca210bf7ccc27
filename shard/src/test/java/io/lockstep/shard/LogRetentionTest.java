package io.lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.GlobalTransactionId;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogEntry;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.PrepareRecord;
import io.lockstep.shard.state.RequestRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogRetentionTest {
    private final AppliedState state = new AppliedState(0);
    private final LogRetention retention = new LogRetention();

    @Test
    void prepareEntryStaysUntilTheRetainedCutCoversItsResolveEntry() {
        applyEntry(new ByteWriter());
        ByteWriter prepare = new ByteWriter();
        ByteWriter request = new ByteWriter();
        new RequestRecord(1, 1, 1).write(request, null);
        EntryFormat.writeTransactionHeader(
                prepare,
                request,
                new PrepareRecord(new GlobalTransactionId(1, 7), 0, 0, 0, List.of(), List.of()).toHeaderPrefix());
        applyEntry(prepare);
        applyEntry(new ByteWriter());
        assertThat(runTicks(3)).isEqualTo(2);

        applyEntry(EntryFormat.encodeResolve(2, null));

        assertThat(runTicks(3)).isEqualTo(2);
        assertThat(runTicks(4)).isEqualTo(5);
    }

    private void applyEntry(ByteWriter payload) {
        state.apply(EntryView.of(new LogEntry(1, state.appliedIndex() + 1, payload.toByteArray(), null)));
    }

    private long runTicks(long retainedCutIndex) {
        return IntStream.range(0, 100)
                .mapToLong(_ -> retention.advanceRetentionIndex(state, retainedCutIndex))
                .max()
                .orElseThrow();
    }
}
