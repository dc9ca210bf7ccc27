package io.lockstep.shard.execution;

import io.lockstep.shard.state.StorageKeys;
import io.lockstep.storage.ByteKey;
import java.util.Arrays;

/** A row with its storage key, its stored bytes, and a value for every column of its table. */
record TableRow(ByteKey key, byte[] encoded, Object[] values) {
    private static final int OVERHEAD_BYTES = 64;
    private static final int MAX_DECODED_BUFFER_BYTES = 64 << 10;
    private static final Object[] NO_VALUES = {};

    /** Returns the form to keep in a buffer of {@code bufferBytes}. A large one omits the values, which take far more heap. */
    TableRow compact(long bufferBytes) {
        return bufferBytes <= MAX_DECODED_BUFFER_BYTES ? this : new TableRow(key, encoded, NO_VALUES);
    }

    boolean isCompact() {
        return values.length == 0;
    }

    int estimateBytes() {
        return OVERHEAD_BYTES + encoded.length;
    }

    byte[] copyPrimaryKey() {
        return Arrays.copyOfRange(key.bytes(), StorageKeys.TABLE_PREFIX_BYTES, key.bytes().length);
    }
}
