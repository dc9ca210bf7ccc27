package io.lockstep.shard.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.StateReader;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The applied prepare entries that no applied entry has resolved. The store has a copy of each, for restarts and snapshots. */
public final class OpenPrepares {
    public record Entry(long index, PrepareRecord record, byte[] payload) {}

    private final NavigableMap<Long, Entry> entriesByIndex = new TreeMap<>();
    private final Set<Long> storedIndexes = new HashSet<>();
    private long sizeBytes;

    void load(StateReader store, int shardId) {
        store.scan(StorageKeys.forPrepare(shardId, 0), StorageKeys.forClients(shardId), false, (key, payload) -> {
            addEntry(StorageKeys.getPrepareIndex(key), payload);
            return true;
        });
        storedIndexes.addAll(entriesByIndex.keySet());
    }

    public boolean isEmpty() {
        return entriesByIndex.isEmpty();
    }

    /** Returns the entries in log order. */
    public SequencedCollection<Entry> listEntries() {
        return entriesByIndex.sequencedValues();
    }

    public @Nullable Entry findEntry(long index) {
        return entriesByIndex.get(index);
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    long[] listIndexes() {
        return Longs.toArray(entriesByIndex.keySet());
    }

    void addEntry(long index, byte[] payload) {
        entriesByIndex.put(index, new Entry(index, PrepareRecord.fromPayload(payload), payload));
        sizeBytes += payload.length;
    }

    PrepareRecord removeEntry(long index) {
        Entry entry = entriesByIndex.remove(index);
        checkState(entry != null, "the resolved entry %s is not an open prepare", index);
        sizeBytes -= entry.payload().length;
        return entry.record();
    }

    /** Adds the values, null for a deletion, that bring the store up to date with the changes since the previous call. */
    void drainChanges(int shardId, NavigableMap<byte[], byte @Nullable []> valuesByKey) {
        for (long index : Sets.symmetricDifference(storedIndexes, entriesByIndex.keySet())) {
            Entry entry = entriesByIndex.get(index);
            valuesByKey.put(StorageKeys.forPrepare(shardId, index), entry == null ? null : entry.payload());
        }
        storedIndexes.clear();
        storedIndexes.addAll(entriesByIndex.keySet());
    }
}
