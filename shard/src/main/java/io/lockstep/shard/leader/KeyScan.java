package io.lockstep.shard.leader;

import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.sql.plan.KeyRange;
import java.util.Arrays;

/** Adds the keys of one table to a filter, in several parts. One thread uses it at a time. */
final class KeyScan {
    private final KeyFilter filter;
    private final byte[] endKey;
    private byte[] nextKey;
    private long keyCount;

    KeyScan(int shardId, int storageId, KeyFilter filter) {
        this.filter = filter;
        nextKey = StorageKeys.forRow(shardId, storageId, KeyRange.ALL.start());
        endKey = StorageKeys.forRow(shardId, storageId, KeyRange.ALL.end());
    }

    /** Continues until it has added {@code maxKeyCount} keys in total, and returns whether the table has no further key. Blocks. */
    boolean continueScan(RowReader rows, long maxKeyCount) {
        byte[] startKey = nextKey;
        nextKey = endKey;
        RowKey key = new RowKey();
        rows.scan(startKey, endKey, false, entry -> {
            key.setToStorageKey(entry.getKey());
            if (keyCount >= maxKeyCount) {
                nextKey = key.toByteArray();
                return false;
            }
            BackgroundScheduler.yieldIfDue(keyCount++);
            filter.add(key.getHash());
            return true;
        });
        return Arrays.equals(nextKey, endKey);
    }
}
