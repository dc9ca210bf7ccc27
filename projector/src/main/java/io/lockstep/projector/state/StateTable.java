package io.lockstep.projector.state;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map from key bytes to entries, for one operator. An absent key reads as an empty entry. The entries themselves are
 * the hash chains, and a short key is compared by its fingerprint alone, so a hit costs two cache misses.
 */
public final class StateTable<E extends StateEntry> {
    private static final int MAX_INLINE_KEY_BYTES = Long.BYTES - 1;

    /** Scanning an entry costs about a tenth of reading it by key, so preloading at most doubles the cost of the misses. */
    private static final int MISSES_PER_PRELOAD = 16;

    /** About 128 small entries. */
    private static final int PRELOAD_BYTES = 24 << 10;

    /** A longer key is replaced by its digest, behind a byte that starts no encoded key. */
    private static final int MAX_KEY_BYTES = 1 << 10;

    private static final byte[] DIGEST_MARKER = {(byte) 0xFF};

    private final StageState state;
    private final byte[] prefix;
    private final BiFunction<StateTable<E>, byte[], E> entryFactory;
    private @Nullable StateEntry[] buckets = new StateEntry[8];
    private int entryCount;

    /** While false, every stored key is cached, so a miss needs no read. */
    private boolean hasUncachedKeys;

    /** Every stored key below this one is cached. Null once preloading has finished, or an eviction has ended it. */
    private byte @Nullable [] nextPreloadKey;

    private int missesSincePreload;

    StateTable(
            StageState state, byte[] prefix, boolean hasStoredKeys, BiFunction<StateTable<E>, byte[], E> entryFactory) {
        this.state = state;
        this.prefix = prefix;
        this.hasUncachedKeys = hasStoredKeys;
        this.nextPreloadKey = hasStoredKeys ? prefix : null;
        this.entryFactory = entryFactory;
    }

    public E get(byte[] fullKey) {
        byte[] key = shortenKey(fullKey);
        E entry = findCached(key);
        if (entry == null) {
            return load(key);
        }
        entry.isReferenced = true;
        state.prepareForAccess(entry);
        return entry;
    }

    @SuppressWarnings("unchecked") // Only entryFactory creates entries.
    private @Nullable E findCached(byte[] key) {
        long fingerprint = computeFingerprint(key);
        for (StateEntry entry = buckets[getBucketIndex(fingerprint)]; entry != null; entry = entry.nextInBucket) {
            if (entry.fingerprint == fingerprint
                    && (key.length <= MAX_INLINE_KEY_BYTES || Arrays.equals(entry.keyBytes(), key))) {
                return (E) entry;
            }
        }
        return null;
    }

    /** Touches the entries of {@code keys} in a loop short enough for the processor to overlap their cache misses. */
    public void prefetch(List<byte[]> keys) {
        int[] bucketIndexes = new int[keys.size()];
        for (int i = 0; i < bucketIndexes.length; i++) {
            bucketIndexes[i] = getBucketIndex(computeFingerprint(keys.get(i)));
        }
        for (int bucketIndex : bucketIndexes) {
            StateEntry entry = buckets[bucketIndex];
            if (entry != null) {
                entry.isReferenced |= entry.nextInBucket == null;
            }
        }
    }

    /** Like {@link #get}, but caches nothing. The entry must not be modified. */
    E peek(byte[] key) {
        E entry = findCached(key);
        return entry != null ? entry : decodeEntry(key, readStored(key));
    }

    byte[] shortenKey(byte[] key) {
        if (key.length <= MAX_KEY_BYTES) {
            return key;
        }
        state.checkLongValuesSupported();
        return Bytes.concat(DIGEST_MARKER, computeDigest(key));
    }

    static byte[] computeDigest(byte[] bytes) {
        return Hashing.sha256().hashBytes(bytes).asBytes();
    }

    StageState state() {
        return state;
    }

    byte[] toStoreKey(byte[] key) {
        return Bytes.concat(prefix, key);
    }

    void evict(StateEntry evicted) {
        int bucketIndex = getBucketIndex(evicted.fingerprint);
        StateEntry chain = buckets[bucketIndex];
        buckets[bucketIndex] = null;
        linkChain(chain, evicted);
        entryCount--;
        hasUncachedKeys |= !evicted.isEmpty();
        nextPreloadKey = null;
        state.addCachedBytes(-evicted.accountedBytes);
    }

    /** Returns a short key itself behind a marker bit, or the hash of a longer one with the sign bit set. */
    static long computeFingerprint(byte[] key) {
        if (key.length > MAX_INLINE_KEY_BYTES) {
            return KeyCodec.hash(key) | Long.MIN_VALUE;
        }
        long packed = 1;
        for (byte value : key) {
            packed = (packed << Byte.SIZE) | Byte.toUnsignedLong(value);
        }
        return packed;
    }

    private byte @Nullable [] readStored(byte[] key) {
        return hasUncachedKeys ? state.cache().readStored(toStoreKey(key)) : null;
    }

    private E load(byte[] key) {
        E entry = addEntry(key, readStored(key));
        if (nextPreloadKey != null && ++missesSincePreload == MISSES_PER_PRELOAD) {
            missesSincePreload = 0;
            preloadEntries(nextPreloadKey);
        }
        return entry;
    }

    /** The store is current for every key that is not cached, because a modified entry stays cached until it is written. */
    private void preloadEntries(byte[] startKey) {
        StateCache cache = state.cache();
        long limitBytes = cache.usedBytes() + PRELOAD_BYTES;
        nextPreloadKey = null;
        cache.scanStored(startKey, KeyCodec.prefixEnd(prefix), (storeKey, stored) -> {
            if (cache.usedBytes() >= limitBytes) {
                nextPreloadKey = storeKey;
                return false;
            }
            byte[] key = Arrays.copyOfRange(storeKey, prefix.length, storeKey.length);
            if (findCached(key) == null) {
                addEntry(key, stored);
            }
            return true;
        });
        hasUncachedKeys = nextPreloadKey != null;
    }

    private E decodeEntry(byte[] key, byte @Nullable [] stored) {
        E entry = entryFactory.apply(this, key);
        if (stored != null) {
            entry.read(new ByteReader(stored));
        }
        return entry;
    }

    private E addEntry(byte[] key, byte @Nullable [] stored) {
        E entry = decodeEntry(key, stored);
        if (++entryCount > buckets.length / 2) {
            @Nullable StateEntry[] chains = buckets;
            buckets = new StateEntry[chains.length * 2];
            for (StateEntry chain : chains) {
                linkChain(chain, null);
            }
        }
        linkChain(entry, null);
        entry.updateAccounting();
        state.cache().offerForEviction(entry);
        return entry;
    }

    private void linkChain(@Nullable StateEntry chain, @Nullable StateEntry excluded) {
        for (StateEntry entry = chain; entry != null; ) {
            StateEntry next = entry.nextInBucket;
            if (!entry.equals(excluded)) {
                int bucketIndex = getBucketIndex(entry.fingerprint);
                entry.nextInBucket = buckets[bucketIndex];
                buckets[bucketIndex] = entry;
            }
            entry = next;
        }
    }

    private int getBucketIndex(long fingerprint) {
        return (int) HashCommon.mix(fingerprint) & (buckets.length - 1);
    }
}
