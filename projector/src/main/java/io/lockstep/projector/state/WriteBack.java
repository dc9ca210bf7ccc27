package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.List;

/**
 * Dirty entries on their way to the store, with the values that they had at its start. They stay pinned until the store
 * has them, so that a miss reads no old value.
 */
final class WriteBack {
    private final List<StateEntry> entries;
    private final StoreUpdate update;
    private final int generation;
    private final ByteWriter buffer = new ByteWriter();
    private int visitedCount;

    WriteBack(List<StateEntry> entries, int generation, StoreUpdate update) {
        this.entries = entries;
        this.generation = generation;
        this.update = update;
    }

    /** Adds entries of about {@code maxBytes} of heap to the update, and returns whether all are added. */
    boolean encodeEntries(long maxBytes) {
        long remainingBytes = maxBytes;
        for (; visitedCount < entries.size() && remainingBytes > 0; visitedCount++) {
            StateEntry entry = entries.get(visitedCount);
            remainingBytes -= entry.accountedBytes;
            encodeIfPending(entry);
        }
        return visitedCount == entries.size();
    }

    void unpinEntries() {
        entries.forEach(StateEntry::unpin);
    }

    void encodeIfPending(StateEntry entry) {
        if (entry.dirtyGeneration != generation) {
            return;
        }
        entry.dirtyGeneration = StateEntry.CLEAN;
        byte[] storeKey = entry.table.toStoreKey(entry.keyBytes());
        if (entry.isEmpty()) {
            update.delete(storeKey);
        } else {

            entry.write(buffer);
            update.put(storeKey, buffer.takeBytes());
        }
    }
}
