package io.lockstep.shard.execution;

import io.lockstep.shard.state.StorageKeys;
import io.lockstep.storage.ByteKey;
import java.util.Arrays;

/** A row with its storage key, its stored bytes, and a value for every column of its table. */
record TableRow(ByteKey key, byte[] encoded, Object[] values) {
    private static final int OVERHEAD_BYTES = 64;

    int estimateBytes() {
        return OVERHEAD_BYTES + encoded.length;
    }

    byte[] copyPrimaryKey() {
        return Arrays.copyOfRange(key.bytes(), StorageKeys.TABLE_PREFIX_BYTES, key.bytes().length);
    }
}
