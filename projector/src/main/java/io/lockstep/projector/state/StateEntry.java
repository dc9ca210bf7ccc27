package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The decoded value of one stored key. A reference stays valid until the end of the current slice; to modify the entry
 * in a later slice, {@link #pin} it.
 */
public abstract class StateEntry {
    /** The entry, its key array, and its slots in the hash table and the queues, with 8-byte references. */
    private static final int OVERHEAD_BYTES = 120;

    static final byte CLEAN = 0;

    final StateTable<?> table;
    final long fingerprint;
    private final byte[] key;

    @Nullable
    StateEntry nextInBucket;

    /** Names the {@link WriteBack} that must encode this entry, or is {@link #CLEAN}. */
    byte dirtyGeneration;

    boolean isReferenced;
    boolean isQueuedForEviction;
    int pinCount;
    int accountedBytes;

    protected StateEntry(StateTable<?> table, byte[] key) {
        this.table = table;
        this.key = key;
        fingerprint = StateTable.computeFingerprint(key);
    }

    /** Returns whether the entry equals an absent one, so that its key is deleted from the store. */
    protected abstract boolean isEmpty();

    protected abstract void write(ByteWriter output);

    /** Restores into a new entry what {@link #write} wrote. */
    protected abstract void read(ByteReader input);

    /** Returns the approximate heap size of the subclass's fields, cheaply. */
    protected abstract int estimateBytes();

    public final byte[] keyBytes() {
        return key;
    }

    /** Must follow every modification. */
    public final void markDirty() {
        table.state().onModified(this, updateAccounting());
    }

    /** Prevents eviction until the matching {@link #unpin}. */
    public final void pin() {
        pinCount++;
    }

    public final void unpin() {
        if (--pinCount == 0) {
            table.state().cache().offerForEviction(this);
        }
    }

    /** Returns the growth in bytes since the previous call. */
    final int updateAccounting() {
        int growth = OVERHEAD_BYTES + key.length + estimateBytes() - accountedBytes;
        accountedBytes += growth;
        table.state().addCachedBytes(growth);
        return growth;
    }
}
