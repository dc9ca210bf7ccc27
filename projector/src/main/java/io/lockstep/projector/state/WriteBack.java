package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.List;

/** Dirty entries on their way to the store. They stay pinned until it has them, so that a miss reads no old value. */
public final class WriteBack {
    private final List<StateEntry> entries;
    private final ByteWriter buffer = new ByteWriter();
    private int encodedCount;

    WriteBack(List<StateEntry> entries) {
        this.entries = entries;
    }

    /** Adds entries of about {@code maxBytes} of heap to {@code update}, and returns whether all are added. */
    public boolean encodeInto(StoreUpdate update, long maxBytes) {
        long remainingBytes = maxBytes;
        for (; encodedCount < entries.size() && remainingBytes > 0; encodedCount++) {
            StateEntry entry = entries.get(encodedCount);
            entry.isDirty = false;
            remainingBytes -= entry.accountedBytes;
            byte[] storeKey = entry.table.toStoreKey(entry.keyBytes());
            if (entry.isEmpty()) {
                update.delete(storeKey);
            } else {
                buffer.reset();
                entry.write(buffer);
                update.put(storeKey, buffer.toByteArray());
            }
        }
        return encodedCount == entries.size();
    }

    public void onWritten() {
        entries.forEach(StateEntry::unpin);
    }
}
