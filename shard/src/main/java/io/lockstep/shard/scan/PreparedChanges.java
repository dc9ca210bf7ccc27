package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.shard.change.ChangeBuffer;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.OpenPrepares;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the changes of the prepare entries that a cut lists as committed. */
final class PreparedChanges {
    private final OpenPrepares openPrepares;
    private final ReplicatedGroup group;
    private final long[] indexes;
    private final ChangeBuffer changes = new ChangeBuffer();
    private int addedCount;

    private PreparedChanges(OpenPrepares openPrepares, ReplicatedGroup group, long[] indexes) {
        this.openPrepares = openPrepares;
        this.group = group;
        this.indexes = indexes;
    }

    /** Returns whether the log has the entries {@code indexes}, and they have at most {@code maxBytes}. */
    static boolean canLoad(ReplicatedGroup group, long[] indexes, long maxBytes) {
        return Arrays.stream(indexes).allMatch(index -> index >= group.firstRetainedIndex())
                && Arrays.stream(indexes).map(group::getEntryBytes).sum() <= maxBytes;
    }

    /** Passes the changes of the applied entries {@code indexes}, usually within the call, or null if the log has dropped one. */
    static void loadChanges(
            AppliedState state, ReplicatedGroup group, long[] indexes, Consumer<@Nullable List<ChangeView>> onLoaded) {
        if (indexes.length == 0) {
            onLoaded.accept(List.of());
        } else {
            new PreparedChanges(state.prepares(), group, indexes).addRemainingEntries(onLoaded);
        }
    }

    private void addRemainingEntries(Consumer<@Nullable List<ChangeView>> onLoaded) {
        while (addedCount < indexes.length) {
            long index = indexes[addedCount];
            byte[] payload = findPayloadInMemory(index);
            if (payload == null) {
                group.readEntries(index, index, 1, entries -> {
                    if (entries.isEmpty()) {
                        onLoaded.accept(null);
                    } else {
                        addEntry(entries.getFirst().payload());
                        addRemainingEntries(onLoaded);
                    }
                });
                return;
            }
            addEntry(payload);
        }
        onLoaded.accept(List.of(changes.createView(changes.getEndPosition()).detach()));
    }

    private byte @Nullable [] findPayloadInMemory(long index) {
        OpenPrepares.Entry open = openPrepares.findEntry(index);
        if (open != null && open.payload() != null) {
            return open.payload();
        }
        EntryView entry = new EntryView();
        return group.tryViewEntry(index, entry) ? entry.toPayload() : null;
    }

    private void addEntry(byte[] payload) {
        RowChangeCursor cursor = new RowChangeCursor();
        cursor.wrapCutEntry(payload);
        changes.addChanges(payload, cursor.nextOffset(), cursor.endOffset());
        addedCount++;
    }
}
