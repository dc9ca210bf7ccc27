package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A map from key bytes to value bytes, for one operator: the stored keys, of which the stage caches some as records. */
public final class StateTable {
    /** A longer key is replaced by its digest, behind a byte that starts no encoded key. */
    private static final int MAX_KEY_BYTES = 1 << 10;

    private static final int DIGEST_MARKER = 0xFF;

    private final StageState state;
    private final int tableIndex;
    private final byte[] prefix;
    private final int initialCapacity;
    private final @Nullable ValueFormat format;
    private final RecordIndex index;

    /** While false, every stored key is cached, so a miss needs no read. */
    private boolean hasUncachedKeys;

    /** Every stored key below this one is cached. Null once preloading has finished, or an eviction has ended it. */
    private byte @Nullable [] nextPreloadKey;

    private long preloadStoreVersion;

    StateTable(StageState state, int tableIndex, byte[] prefix, int initialCapacity, @Nullable ValueFormat format) {
        this.state = state;
        this.tableIndex = tableIndex;
        this.prefix = prefix;
        this.initialCapacity = initialCapacity;
        this.format = format;
        index = new RecordIndex(state.arena());
        hasUncachedKeys = state.isRecovered();
        nextPreloadKey = hasUncachedKeys ? prefix : null;
    }

    /** Replaces the key at the end of {@code buffer}, from {@code keyOffset} on, by its digest if it is long. */
    public void shortenKey(ByteWriter buffer, int keyOffset) {
        if (buffer.size() - keyOffset > MAX_KEY_BYTES) {
            state.checkLongValuesSupported();
            byte[] digest = computeDigest(buffer.array(), keyOffset, buffer.size() - keyOffset);
            byte[] precedingBytes = Arrays.copyOf(buffer.array(), keyOffset);
            buffer.resetAndTrim();
            buffer.writeBytes(precedingBytes);
            buffer.writeByte(DIGEST_MARKER);
            buffer.writeBytes(digest);
        }
    }

    /** Moves {@code record} to {@code key}, which has passed {@link #shortenKey}. */
    public void find(ByteWriter key, StateRecord record) {
        find(KeyCodec.hash(key.array(), 0, key.size()), key.array(), 0, key.size(), record);
    }

    /** Like {@link #find(ByteWriter, StateRecord)}, for a key whose {@link KeyCodec#hash} is known. */
    public void find(long hash, byte[] key, int keyOffset, int keyLength, StateRecord record) {
        long address = index.find(hash, key, keyOffset, keyLength);
        if (address == 0) {
            record.moveTo(load(hash, key, keyOffset, keyLength));
        } else {
            record.moveTo(address);
            RecordHeader.setReferenced(record.bytes(), RecordArena.getOffset(address), true);
        }
    }

    /**
     * Reads the records of the first {@code count} {@code hashes} in loops short enough for the processor to overlap their
     * cache misses. It overwrites {@code scratch}, which keeps the compiler from removing the reads.
     */
    public void prefetch(long[] hashes, int count, long[] scratch) {
        for (int i = 0; i < count; i++) {
            scratch[i] = index.findCandidate(hashes[i]);
        }
        RecordArena arena = state.arena();
        for (int i = 0; i < count; i++) {
            if (scratch[i] != 0) {
                byte[] page = arena.getBytes(scratch[i]);
                int offset = RecordArena.getOffset(scratch[i]);
                // Most records span two cache lines.
                scratch[i] =
                        page[offset] ^ page[Math.min(offset + RecordHeader.BYTES + initialCapacity, page.length - 1)];
            }
        }
    }

    /** Returns a copy of the value of {@code key}, and caches nothing. The table has no {@link ValueFormat}. */
    byte[] copyValue(ByteWriter key) {
        long address = index.find(KeyCodec.hash(key.array(), 0, key.size()), key.array(), 0, key.size());
        if (address == 0) {
            return Objects.requireNonNullElse(readStored(key.array(), 0, key.size()), new byte[0]);
        }
        var record = new StateRecord(state);
        record.moveTo(address);
        return record.readValue().readBytes(record.valueLength());
    }

    boolean hasUncachedKeys() {
        return hasUncachedKeys;
    }

    /** Returns the key in the store of a record that is not cached, or null. Long keys are left to {@link #find}. */
    byte @Nullable [] findUncachedStoreKey(byte[] key, int keyOffset, int keyLength) {
        return !hasUncachedKeys
                        || keyLength > MAX_KEY_BYTES
                        || index.find(KeyCodec.hash(key, keyOffset, keyLength), key, keyOffset, keyLength) != 0
                ? null
                : toStoreKey(key, keyOffset, keyLength);
    }

    /** Like {@link #find(ByteWriter, StateRecord)}, for a key that has no value, so that the store is not read. */
    void findAbsent(ByteWriter key, StateRecord record) {
        if (!findCached(key, record)) {
            record.moveTo(addRecord(KeyCodec.hash(key.array(), 0, key.size()), key.array(), 0, key.size(), null));
        }
    }

    /** Moves {@code record} to {@code key} and returns true if that is cached. */
    boolean findCached(ByteWriter key, StateRecord record) {
        long address = index.find(KeyCodec.hash(key.array(), 0, key.size()), key.array(), 0, key.size());
        if (address != 0) {
            record.moveTo(address);
        }
        return address != 0;
    }

    /** Returns the first key of the next {@link StatePreloader.Batch}, or null if preloading has ended. */
    byte @Nullable [] startPreloadBatch() {
        preloadStoreVersion = state.getStoreVersion();
        return state.isClosed() ? null : nextPreloadKey;
    }

    byte[] getEndKey() {
        return KeyCodec.prefixEnd(prefix);
    }

    /** Caches {@code batch}, which is null after a failure, unless it may be outdated. Returns whether another should follow. */
    boolean finishPreloadBatch(StatePreloader.@Nullable Batch batch) {
        if (batch == null || nextPreloadKey == null || state.isClosed()) {
            nextPreloadKey = null;
        } else if (preloadStoreVersion == state.getStoreVersion()) {
            // Ends the preloading if a record is malformed.
            nextPreloadKey = null;
            for (int i = 0; i < batch.keys().size(); i++) {
                addRecordIfAbsent(batch.keys().get(i), batch.values().get(i));
            }
            nextPreloadKey = batch.nextKey();
            hasUncachedKeys = nextPreloadKey != null;
        }
        return nextPreloadKey != null;
    }

    void requestPreloading() {
        if (nextPreloadKey != null) {
            state.cache().preloader().addTable(this);
        }
    }

    static byte[] computeDigest(byte[] array, int offset, int length) {
        return Hashing.sha256().hashBytes(array, offset, length).asBytes();
    }

    long getIndexBytes() {
        return index.getSizeBytes();
    }

    /** Adds the record at {@code offset} of {@code page} to {@code batch}. */
    void writeRecord(byte[] page, int offset, RecordBatch batch) {
        int valueOffset = RecordHeader.getValueOffset(page, offset);
        int valueLength = RecordHeader.getValueLength(page, offset);
        if (format == null || valueLength == 0) {
            batch.add(prefix, page, offset, page, valueOffset, valueLength);
        } else {
            ByteWriter stored = state.cache().resetBuffer();
            format.encode(page, valueOffset, valueLength, stored);
            batch.add(prefix, page, offset, stored.array(), 0, stored.size());
        }
    }

    void onRecordMoved(long oldAddress, long newAddress) {
        index.replace(computeHash(newAddress), oldAddress, newAddress);
    }

    void evict(long address) {
        long indexBytes = index.getSizeBytes();
        index.remove(computeHash(address), address);
        state.cache().addUsedBytes(index.getSizeBytes() - indexBytes);
        byte[] page = state.arena().getBytes(address);
        int offset = RecordArena.getOffset(address);
        if (RecordHeader.getValueLength(page, offset) > 0) {
            hasUncachedKeys = true;
            nextPreloadKey = null;
        }
    }

    private long computeHash(long address) {
        byte[] page = state.arena().getBytes(address);
        int offset = RecordArena.getOffset(address);
        return KeyCodec.hash(page, offset + RecordHeader.BYTES, RecordHeader.getKeyLength(page, offset));
    }

    private byte @Nullable [] readStored(byte[] key, int keyOffset, int keyLength) {
        return hasUncachedKeys ? state.cache().readStored(toStoreKey(key, keyOffset, keyLength)) : null;
    }

    private byte[] toStoreKey(byte[] key, int keyOffset, int keyLength) {
        byte[] storeKey = Arrays.copyOf(prefix, prefix.length + keyLength);
        System.arraycopy(key, keyOffset, storeKey, prefix.length, keyLength);
        return storeKey;
    }

    private long load(long hash, byte[] key, int keyOffset, int keyLength) {
        checkArgument(keyLength <= MAX_KEY_BYTES, "a key of %s bytes was not shortened", keyLength);
        long address = addRecord(hash, key, keyOffset, keyLength, readStored(key, keyOffset, keyLength));
        requestPreloading();
        return address;
    }

    void addRecordIfAbsent(byte[] storeKey, byte @Nullable [] stored) {
        int keyLength = storeKey.length - prefix.length;
        long hash = KeyCodec.hash(storeKey, prefix.length, keyLength);
        // Release 0.3.0 stored longer keys, which no lookup can reach.
        if (keyLength <= MAX_KEY_BYTES && index.find(hash, storeKey, prefix.length, keyLength) == 0) {
            addRecord(hash, storeKey, prefix.length, keyLength, stored);
        }
    }

    private long addRecord(long hash, byte[] key, int keyOffset, int keyLength, byte @Nullable [] stored) {
        byte[] value = stored;
        int valueLength = stored == null ? 0 : stored.length;
        if (stored != null && format != null) {
            ByteWriter decoded = state.cache().resetBuffer();
            format.decode(new ByteReader(stored), decoded);
            value = decoded.array();
            valueLength = decoded.size();
        }
        int size = RecordHeader.computeSize(keyLength, Math.max(valueLength, initialCapacity));
        long address = state.arena().allocate(size);
        byte[] page = state.arena().getBytes(address);
        int offset = RecordArena.getOffset(address);
        RecordHeader.initialize(page, offset, size, tableIndex, keyLength);
        System.arraycopy(key, keyOffset, page, offset + RecordHeader.BYTES, keyLength);
        if (value != null) {
            System.arraycopy(value, 0, page, offset + RecordHeader.BYTES + keyLength, valueLength);
            RecordHeader.setValueLength(page, offset, valueLength);
        }
        long indexBytes = index.getSizeBytes();
        index.insert(hash, address);
        state.cache().addUsedBytes(index.getSizeBytes() - indexBytes);
        state.countLoadedBytes(size);
        return address;
    }
}
