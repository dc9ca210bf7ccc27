package io.lockstep.projector.state;

import com.google.common.primitives.Bytes;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.storage.ByteKey;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;

/** A map from key bytes to entries, for one operator. An absent key reads as an empty entry. */
public final class StateTable<E extends StateEntry> {
    private final StageState state;
    private final byte[] prefix;
    private final BiFunction<StateTable<E>, ByteKey, E> entryFactory;
    private final Map<ByteKey, E> entries = new HashMap<>();

    /** While false, every stored key is cached, so a miss needs no read. */
    private boolean hasUncachedKeys;

    StateTable(
            StageState state,
            byte[] prefix,
            boolean hasStoredKeys,
            BiFunction<StateTable<E>, ByteKey, E> entryFactory) {
        this.state = state;
        this.prefix = prefix;
        this.hasUncachedKeys = hasStoredKeys;
        this.entryFactory = entryFactory;
    }

    public E get(byte[] keyBytes) {
        ByteKey key = new ByteKey(keyBytes);
        E entry = entries.get(key);
        if (entry == null) {
            return load(key);
        }
        entry.isReferenced = true;
        return entry;
    }

    private E load(ByteKey key) {
        E entry = entryFactory.apply(this, key);
        byte[] stored = hasUncachedKeys ? state.cache().readStored(toStoreKey(key)) : null;
        if (stored != null) {
            entry.read(new ByteReader(stored));
        }
        entries.put(key, entry);
        entry.updateAccounting();
        state.cache().offerForEviction(entry);
        return entry;
    }

    StageState state() {
        return state;
    }

    byte[] toStoreKey(ByteKey key) {
        return Bytes.concat(prefix, key.bytes());
    }

    void evict(StateEntry entry) {
        entries.remove(entry.key);
        hasUncachedKeys |= !entry.isEmpty();
        state.addCachedBytes(-entry.accountedBytes);
    }
}
