package io.lockstep.shard.leader;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.shard.execution.RemoteReferences;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;

/**
 * An exact, bounded set of {@linkplain RemoteReferences#getCacheKey cache keys}. Keys that differ only in their shard and
 * their last byte share an entry, so dense integers take about two bits each.
 */
final class CoveredKeySet {
    private static final int BITMAP_BYTES = 256 / Byte.SIZE;

    /** A value is the last byte of the only key, or a bitmap of the last bytes. */
    private final ByteCache groups;

    private final ByteWriter groupKeyBytes = new ByteWriter();
    private final ByteSlice groupKey = new ByteSlice();
    private final byte[] valueBytes = new byte[BITMAP_BYTES];
    private final ByteSlice value = new ByteSlice();

    CoveredKeySet(long maxBytes) {
        groups = new ByteCache(maxBytes);
    }

    /** Returns a number that grows whenever the set begins to evict keys. */
    int getEvictionCount() {
        return groups.generationCount();
    }

    boolean contains(ByteSlice key) {
        ByteSlice group = groups.get(selectGroup(key), groupKey);
        if (group == null) {
            return false;
        }
        int lastByte = getLastByte(key);
        return group.length() == 1
                ? getLastByte(group) == lastByte
                : (group.array()[group.offset() + lastByte / Byte.SIZE] & 1 << lastByte % Byte.SIZE) != 0;
    }

    void add(ByteSlice key) {
        int hash = selectGroup(key);
        int lastByte = getLastByte(key);
        ByteSlice group = groups.get(hash, groupKey);
        if (group == null) {
            valueBytes[0] = (byte) lastByte;
            groups.put(hash, groupKey, value.wrap(valueBytes, 0, 1));
            return;
        }
        if (group.length() == BITMAP_BYTES) {
            System.arraycopy(group.array(), group.offset(), valueBytes, 0, BITMAP_BYTES);
        } else if (getLastByte(group) == lastByte) {
            return;
        } else {
            Arrays.fill(valueBytes, (byte) 0);
            setBit(getLastByte(group));
        }
        setBit(lastByte);
        groups.put(hash, groupKey, value.wrap(valueBytes));
    }

    /** Sets {@link #groupKey}, and returns its hash. The shard is omitted, because the rest of a key determines it. */
    private int selectGroup(ByteSlice key) {
        int suffixOffset = RemoteReferences.CACHE_KEY_PREFIX_BYTES + StorageKeys.SHARD_PREFIX_BYTES;
        groupKeyBytes.resetAndTrim();
        groupKeyBytes.appendBytes(key.array(), key.offset(), RemoteReferences.CACHE_KEY_PREFIX_BYTES);
        groupKeyBytes.appendBytes(key.array(), key.offset() + suffixOffset, key.length() - suffixOffset - 1);
        groupKey.wrap(groupKeyBytes.array(), 0, groupKeyBytes.size());
        return (int) KeyCodec.hash(groupKeyBytes.array(), 0, groupKeyBytes.size());
    }

    private void setBit(int index) {
        valueBytes[index / Byte.SIZE] |= (byte) (1 << index % Byte.SIZE);
    }

    private static int getLastByte(ByteSlice bytes) {
        return Byte.toUnsignedInt(bytes.array()[bytes.offset() + bytes.length() - 1]);
    }
}
