package io.lockstep.projector.state;

import io.lockstep.storage.StateReader;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The cached operator state of one event loop, with second-chance eviction of clean entries. */
public final class StateCache {
    private final StateReader store;
    private final CacheBudget budget;
    private final ArrayDeque<StateEntry> evictionQueue = new ArrayDeque<>();
    private long usedBytes;
    private long reportedBytes;

    public StateCache(StateReader store, CacheBudget budget) {
        this.store = store;
        this.budget = budget;
    }

    public long usedBytes() {
        return usedBytes;
    }

    /** Evicts down to the capacity. Call it only between slices, when operators hold no unpinned entry. */
    public void evictExcess() {
        long capacityBytes = budget.computeLimitBytes(reportedBytes);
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
        budget.addUsedBytes(usedBytes - reportedBytes);
        reportedBytes = usedBytes;
    }

    byte @Nullable [] readStored(byte[] storeKey) {
        budget.countMiss();
        return store.get(storeKey);
    }

    void scanStored(byte[] from, byte[] to, StateReader.EntryVisitor visitor) {
        store.scan(from, to, false, visitor);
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
