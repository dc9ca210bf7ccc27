package io.lockstep.protocol.shard;

import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The substitutes for a shard key value under which a {@link ConstraintPlan} runs. No SQL value has such an encoding. */
public final class ConstraintKeys {
    private static final byte TAG = (byte) 0xF0;

    private ConstraintKeys() {}

    /** Returns the key that locks and places the entry of a global index with {@code encodedKeys}. Stored entries depend on it. */
    public static ByteKey forIndexEntry(byte[] encodedKeys) {
        return createKey(KeyCodec.hash(encodedKeys));
    }

    /** Returns one key of each shard. */
    public static List<ByteKey> forEachShard(int shardCount) {
        Map<Integer, ByteKey> keysByShardId = new TreeMap<>();
        for (long number = 0; keysByShardId.size() < shardCount; number++) {
            ByteKey key = createKey(number);
            keysByShardId.putIfAbsent(KeyCodec.partitionOf(key.bytes(), shardCount), key);
        }
        return List.copyOf(keysByShardId.values());
    }

    public static boolean isConstraintKey(ByteKey key) {
        return key.bytes()[0] == TAG;
    }

    private static ByteKey createKey(long number) {
        return new ByteKey(
                ByteBuffer.allocate(1 + Long.BYTES).put(TAG).putLong(number).array());
    }
}
