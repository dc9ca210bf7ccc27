package io.lockstep.projector.state;

import io.lockstep.storage.StateReader;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The memory budget that all operator state of a node shares, with second-chance eviction of clean entries. */
public final class StateCache {
    private final StateReader store;
    private final long capacityBytes;
    private final ArrayDeque<StateEntry> evictionQueue = new ArrayDeque<>();
    private long usedBytes;
    private long missCount;

    public StateCache(StateReader store, long capacityBytes) {
        this.store = store;
        this.capacityBytes = capacityBytes;
    }

    public long usedBytes() {
        return usedBytes;
    }

    public long missCount() {
        return missCount;
    }

    /** Evicts down to the capacity. Call it only between slices, when operators hold no unpinned entry. */
    public void evictExcess() {
        while (usedBytes > capacityBytes && !evictionQueue.isEmpty()) {
            StateEntry entry = evictionQueue.remove();
            entry.isQueuedForEviction = false;
            if (entry.pinCount > 0) {
                continue;
            }
            if (entry.isReferenced) {
                entry.isReferenced = false;
                offerForEviction(entry);
            } else {
                entry.table.evict(entry);
            }
        }
    }

    byte @Nullable [] readStored(byte[] storeKey) {
        missCount++;
        return store.get(storeKey);
    }

    void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
    }

    void offerForEviction(StateEntry entry) {
        if (!entry.isQueuedForEviction) {
            entry.isQueuedForEviction = true;
            evictionQueue.add(entry);
        }
    }

    void removeEntriesOf(StageState state) {
        evictionQueue.removeIf(entry -> entry.table.state().equals(state));
    }
}
