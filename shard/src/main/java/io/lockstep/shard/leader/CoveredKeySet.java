package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.shard.execution.RemoteReferences;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * An exact, bounded set of {@linkplain RemoteReferences#getCacheKey cache keys}. Keys that differ only in their shard and
 * their last byte share an entry, so dense integers take about two bits each.
 */
final class CoveredKeySet {
    private static final int BITMAP_BYTES = 256 / Byte.SIZE;
    private static final int MAX_PREFIX_COUNT = 1 << 16;

    /** A value is the last byte of the only key, or a bitmap of the last bytes. */
    private ByteCache groups;

    private final long maxBytes;

    /** By the storage id of a parent table, the prefixes with which its keys have been added. */
    private final SetMultimap<Integer, Long> prefixesByStorageId = LinkedHashMultimap.create();

    private long removalCount;

    private final ByteWriter groupKeyBytes = new ByteWriter();
    private final ByteSlice groupKey = new ByteSlice();
    private final byte[] valueBytes = new byte[BITMAP_BYTES];
    private final ByteSlice value = new ByteSlice();

    CoveredKeySet(long maxBytes) {
        this.maxBytes = maxBytes;
        groups = new ByteCache(maxBytes);
    }

    /** Returns a number that grows whenever the set begins to evict keys. */
    int getEvictionCount() {
        return groups.generationCount();
    }

    /** Returns a number that grows with each removal. An answer that was requested at another number may be outdated. */
    long getRemovalCount() {
        return removalCount;
    }

    void clear() {
        removalCount++;
        groups = new ByteCache(maxBytes);
        prefixesByStorageId.clear();
    }

    /** Removes rows of the parent table {@code storageId}, for every referencing table. */
    void removeKeys(int storageId, List<byte[]> primaryKeys) {
        removalCount++;
        for (long prefix : prefixesByStorageId.get(storageId)) {
            for (byte[] primaryKey : primaryKeys) {
                remove(new ByteSlice()
                        .wrap(Bytes.concat(Longs.toByteArray(prefix), StorageKeys.forRow(0, storageId, primaryKey))));
            }
        }
    }

    boolean hasTable(int storageId) {
        return prefixesByStorageId.containsKey(storageId);
    }

    private void remove(ByteSlice key) {
        if (!contains(key)) {
            return;
        }
        int hash = selectGroup(key);
        ByteSlice group = requireNonNull(groups.get(hash, groupKey));
        if (group.length() == 1) {
            groups.put(hash, groupKey, null);
            return;
        }
        System.arraycopy(group.array(), group.offset(), valueBytes, 0, BITMAP_BYTES);
        int lastByte = getLastByte(key);
        valueBytes[lastByte / Byte.SIZE] &= (byte) ~(1 << lastByte % Byte.SIZE);
        groups.put(hash, groupKey, value.wrap(valueBytes));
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
            if (prefixesByStorageId.size() == MAX_PREFIX_COUNT) {
                clear();
            }
            prefixesByStorageId.put(
                    RemoteReferences.getStorageId(key),
                    ByteBuffer.wrap(key.array()).getLong(key.offset()));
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
