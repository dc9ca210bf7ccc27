package io.lockstep.shard.leader;

import io.lockstep.shard.change.RowKey;

/**
 * A thread-safe cache of the keys of rows that exist, which spares the batches of a bulk load the repeated look-ups of
 * their parent rows. Nothing is removed individually: a leader starts a new cache whenever it deletes a row.
 */
final class ParentKeyCache {
    private final ByteCache keys;

    ParentKeyCache(long maxBytes) {
        this.keys = new ByteCache(maxBytes);
    }

    synchronized boolean contains(RowKey key) {
        return keys.get(key.getHash(), key.getBytes()) != null;
    }

    synchronized void add(RowKey key) {
        keys.addKey(key.getHash(), key.getBytes());
    }
}
