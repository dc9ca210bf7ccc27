package io.lockstep.shard.leader;

import io.lockstep.storage.ByteKey;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A thread-safe cache of the keys of rows that exist, which spares the batches of a bulk load the repeated look-ups of
 * their parent rows. Nothing is removed individually: a leader starts a new cache whenever it deletes a row.
 */
final class KnownRows {
    private static final int ENTRY_BYTES = 128;

    private final Set<ByteKey> keys = ConcurrentHashMap.newKeySet();
    private final long maxKeyCount;

    KnownRows(long maxBytes) {
        this.maxKeyCount = maxBytes / ENTRY_BYTES;
    }

    boolean contains(ByteKey key) {
        return keys.contains(key);
    }

    void add(ByteKey key) {
        if (keys.size() >= maxKeyCount) {
            keys.clear();
        }
        keys.add(key);
    }
}
