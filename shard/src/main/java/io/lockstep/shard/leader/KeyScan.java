package io.lockstep.shard.leader;

import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.sql.plan.KeyRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Optional;

/** Collects the key hashes of one table in several parts. One thread uses it at a time. */
final class KeyScan {
    private final IntArrayList hashes = new IntArrayList();
    private final byte[] endKey;
    private byte[] nextKey;

    KeyScan(int shardId, long storageId) {
        nextKey = StorageKeys.forRow(shardId, storageId, KeyRange.ALL.start());
        endKey = StorageKeys.forRow(shardId, storageId, KeyRange.ALL.end());
    }

    /** Continues until it has {@code maxKeyCount} keys in total. Returns a filter of them if the table has no further key. Blocks. */
    Optional<KeyFilter> continueScan(RowReader rows, long maxKeyCount) {
        byte[] startKey = nextKey;
        nextKey = endKey;
        RowKey key = new RowKey();
        rows.scan(startKey, endKey, false, entry -> {
            key.setToStorageKey(entry.getKey());
            if (hashes.size() >= maxKeyCount) {
                nextKey = key.toByteArray();
                return false;
            }
            return hashes.add(key.getHash());
        });
        if (!Arrays.equals(nextKey, endKey)) {
            hashes.trim();
            return Optional.empty();
        }
        KeyFilter filter = new KeyFilter(hashes.size());
        hashes.intStream().forEach(filter::add);
        return Optional.of(filter);
    }

    long getSizeBytes() {
        return (long) hashes.size() * Integer.BYTES;
    }
}
