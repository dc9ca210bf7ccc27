package io.lockstep.shard.change;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/** A reusable {@linkplain StorageKeys storage key} of a row or an index entry. Its suffix follows the table prefix. */
public final class RowKey {
    public static final int SUFFIX_OFFSET = StorageKeys.TABLE_PREFIX_BYTES;

    private final ByteWriter bytes = new ByteWriter();
    private final ByteSlice slice = new ByteSlice();
    private int keySpace;
    private int hash;

    /** Starts a key, and returns the writer to which the caller appends the whole suffix before it uses the key. */
    public ByteWriter start(int shardId, int newKeySpace) {
        keySpace = newKeySpace;
        hash = 0;
        bytes.resetAndTrim();
        StorageKeys.writeTablePrefix(bytes, shardId, newKeySpace);
        return bytes;
    }

    public void setToChange(int shardId, RowChangeCursor change) {
        start(shardId, StorageKeys.getKeySpace(change))
                .writeBytes(change.bytes(), change.keyOffset(), change.keyLength());
    }

    public void setToStorageKey(ByteSlice storageKey) {
        bytes.reset();
        bytes.writeBytes(storageKey.array(), storageKey.offset(), storageKey.length());
        keySpace = StorageKeys.getKeySpace(bytes.array());
        hash = 0;
    }

    /** Releases the buffer of an oversized key. */
    public void clear() {
        bytes.resetAndTrim();
        slice.clear();
    }

    public int keySpace() {
        return keySpace;
    }

    /** Returns the array that starts with the storage key. */
    public byte[] array() {
        return bytes.array();
    }

    public int length() {
        return bytes.size();
    }

    public int suffixLength() {
        return bytes.size() - SUFFIX_OFFSET;
    }

    /** Returns the whole storage key, in the slice that {@link #getSuffix} also reuses. */
    public ByteSlice getBytes() {
        return slice.wrap(array(), 0, length());
    }

    public ByteSlice getSuffix() {
        return slice.wrap(array(), SUFFIX_OFFSET, suffixLength());
    }

    public byte[] toByteArray() {
        return bytes.toByteArray();
    }

    /** Returns a hash of the key space and the suffix. */
    public int getHash() {
        if (hash == 0) {
            hash = computeHash(keySpace, array(), SUFFIX_OFFSET, suffixLength());
        }
        return hash;
    }

    static int computeHash(int keySpace, byte[] suffix, int offset, int length) {
        return (int) KeyCodec.hash(suffix, offset, length) ^ HashCommon.mix(keySpace);
    }

    public boolean hasSameBytes(RowKey other) {
        return Arrays.equals(array(), 0, length(), other.array(), 0, other.length());
    }

    boolean isKeyOf(RowChangeCursor change) {
        return keySpace == StorageKeys.getKeySpace(change)
                && compareSuffix(change, array(), SUFFIX_OFFSET, length()) == 0;
    }

    /** Compares the key of {@code change} with {@code suffix[start, end)}. */
    static int compareSuffix(RowChangeCursor change, byte[] suffix, int start, int end) {
        return Arrays.compareUnsigned(
                change.bytes(), change.keyOffset(), change.keyOffset() + change.keyLength(), suffix, start, end);
    }

    public static int compareKeys(RowChangeCursor left, RowChangeCursor right) {
        int order = Integer.compareUnsigned(StorageKeys.getKeySpace(left), StorageKeys.getKeySpace(right));
        return order != 0
                ? order
                : compareSuffix(left, right.bytes(), right.keyOffset(), right.keyOffset() + right.keyLength());
    }
}
