package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** The state tables of one stage, and their entries that the store does not have yet. */
public final class StageState {
    private final StateCache cache;
    private final byte[] prefix;
    private final boolean isRecovered;
    private List<StateEntry> dirtyEntries = new ArrayList<>();
    private long dirtyBytes;
    private long cachedBytes;
    private int tableCount;

    /** {@code isRecovered} tells whether the store may already have keys under {@code prefix}. */
    public StageState(StateCache cache, byte[] prefix, boolean isRecovered) {
        this.cache = cache;
        this.prefix = prefix;
        this.isRecovered = isRecovered;
    }

    /** Creates the next table. Tables are numbered in creation order, which is therefore part of the stored format. */
    public <E extends StateEntry> StateTable<E> createTable(BiFunction<StateTable<E>, byte[], E> entryFactory) {
        ByteWriter tablePrefix = new ByteWriter();
        tablePrefix.writeBytes(prefix);
        tablePrefix.writeVarInt(tableCount++);
        return new StateTable<>(this, tablePrefix.toByteArray(), isRecovered, entryFactory);
    }

    public long dirtyBytes() {
        return dirtyBytes;
    }

    /** Takes the dirty entries. No operator of this stage may run until they are encoded. */
    public WriteBack startWriteBack() {
        WriteBack writeBack = new WriteBack(dirtyEntries);
        dirtyEntries = new ArrayList<>();
        dirtyBytes = 0;
        return writeBack;
    }

    /** Returns the memory of all entries to the cache. */
    public void close() {
        if (cachedBytes > 0) {
            cache.removeEntriesOf(this);
            addCachedBytes(-cachedBytes);
        }
    }

    StateCache cache() {
        return cache;
    }

    void addCachedBytes(long byteCount) {
        cachedBytes += byteCount;
        cache.addUsedBytes(byteCount);
    }

    void onModified(StateEntry entry, int growthBytes) {
        if (entry.isDirty) {
            dirtyBytes += growthBytes;
            return;
        }
        entry.isDirty = true;
        entry.pin();
        dirtyEntries.add(entry);
        dirtyBytes += entry.accountedBytes;
    }
}
