package io.lockstep.shard.leader;

import io.lockstep.storage.ByteKey;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A thread-safe cache of the keys of rows that exist, which spares the batches of a bulk load the repeated look-ups of
 * their parent rows. Nothing is removed individually: a leader starts a new cache whenever it deletes a row.
 */
final class KnownRows {
    private static final int ENTRY_OVERHEAD_BYTES = 112;

    private final Set<ByteKey> keys = ConcurrentHashMap.newKeySet();
    private final AtomicLong sizeBytes = new AtomicLong();
    private final long maxBytes;

    KnownRows(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean contains(ByteKey key) {
        return keys.contains(key);
    }

    void add(ByteKey key) {
        if (keys.add(key) && sizeBytes.addAndGet((long) ENTRY_OVERHEAD_BYTES + key.bytes().length) > maxBytes) {
            sizeBytes.set(0);
            keys.clear();
        }
    }
}
