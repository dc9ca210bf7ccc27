package io.lockstep.shard.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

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

/**
 * The applied prepare entries that no applied entry has resolved. The store has a copy of each, for restarts and snapshots.
 * A follower cannot refuse an entry. So a payload counts as the {@link StateWriter}'s backlog, and a follower drops it once it is stored.
 */
public final class OpenPrepares {
    /** {@code payload} is null if it is not in memory. */
    public record Entry(long index, PrepareRecord record, byte @Nullable [] payload) {}

    private final NavigableMap<Long, Entry> entriesByIndex = new TreeMap<>();
    private final Set<Long> storedIndexes = new HashSet<>();
    private long sizeBytes;
    private long undrainedBytes;

    void load(StateReader store, int shardId) {
        store.scan(StorageKeys.forPrepare(shardId, 0), StorageKeys.forClients(shardId), false, (key, payload) -> {
            long index = StorageKeys.getPrepareIndex(key);
            entriesByIndex.put(index, new Entry(index, PrepareRecord.fromPayload(payload), null));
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

    /** Returns the payload of the open entry {@code index}. It blocks if another leader has appended that entry long ago. */
    public byte[] readPayload(long index, StateReader store, int shardId) {
        byte[] payload = requireNonNull(entriesByIndex.get(index)).payload();
        return payload != null ? payload : requireNonNull(store.get(StorageKeys.forPrepare(shardId, index)));
    }

    /** Returns the size of the payloads in memory. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the size of the payloads that {@link #drainChanges} would add. */
    long getUndrainedBytes() {
        return undrainedBytes;
    }

    /** The store must have the entries up to {@code writtenIndex}. */
    void dropPayloadsThrough(long writtenIndex) {
        entriesByIndex.headMap(writtenIndex, true).replaceAll((index, entry) -> {
            sizeBytes -= countPayloadBytes(entry);
            return new Entry(index, entry.record(), null);
        });
    }

    long[] listIndexes() {
        return Longs.toArray(entriesByIndex.keySet());
    }

    void addEntry(long index, byte[] payload) {
        entriesByIndex.put(index, new Entry(index, PrepareRecord.fromPayload(payload), payload));
        sizeBytes += payload.length;
        undrainedBytes += payload.length;
    }

    PrepareRecord removeEntry(long index) {
        Entry entry = entriesByIndex.remove(index);
        checkState(entry != null, "the resolved entry %s is not an open prepare", index);
        sizeBytes -= countPayloadBytes(entry);
        undrainedBytes -= storedIndexes.contains(index) ? 0 : countPayloadBytes(entry);
        return entry.record();
    }

    private static int countPayloadBytes(Entry entry) {
        return entry.payload() == null ? 0 : entry.payload().length;
    }

    /** Adds the values, null for a deletion, that bring the store up to date with the changes since the previous call. */
    void drainChanges(int shardId, NavigableMap<byte[], byte @Nullable []> valuesByKey) {
        for (long index : Sets.symmetricDifference(storedIndexes, entriesByIndex.keySet())) {
            Entry entry = entriesByIndex.get(index);
            valuesByKey.put(
                    StorageKeys.forPrepare(shardId, index), entry == null ? null : requireNonNull(entry.payload()));
        }
        undrainedBytes = 0;
        storedIndexes.clear();
        storedIndexes.addAll(entriesByIndex.keySet());
    }
}
