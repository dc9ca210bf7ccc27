package io.lockstep.protocol.transfer;

import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Replaces the entries under a prefix of a state store. The smallest key, where a role keeps its checkpoint record, is written last. */
final class PrefixWriter implements CheckpointWriter {
    private final StateStore store;
    private final byte[] prefix;
    private Map.@Nullable Entry<byte[], byte[]> firstEntry;

    PrefixWriter(StateStore store, byte[] prefix) {
        this.store = store;
        this.prefix = prefix;
    }

    @Override
    public void clear() {
        firstEntry = null;
        StateStore.Batch batch = store.newBatch();
        batch.deleteRange(prefix, KeyCodec.prefixEnd(prefix));
        batch.write();
    }

    @Override
    public void writeEntries(List<Map.Entry<byte[], byte[]>> entries) {
        StateStore.Batch batch = store.newBatch();
        for (Map.Entry<byte[], byte[]> entry : entries) {
            if (firstEntry == null) {
                firstEntry = entry;
            } else {
                batch.put(entry.getKey(), entry.getValue());
            }
        }
        batch.write();
    }

    @Override
    public void commit() {
        if (firstEntry != null) {
            StateStore.Batch batch = store.newBatch();
            batch.put(firstEntry.getKey(), firstEntry.getValue());
            batch.write();
        }
        store.flush();
    }
}
