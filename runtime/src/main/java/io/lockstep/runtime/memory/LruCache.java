package io.lockstep.runtime.memory;

import java.util.LinkedHashMap;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache that evicts its least recently used entries beyond a total weight. Eviction depends only on the order of the
 * calls, so a simulation replays it. Not thread-safe.
 */
public final class LruCache<K, V> {
    private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private final long maxWeight;
    private final ToLongBiFunction<K, V> weigher;
    private long weight;

    /** Creates a cache of {@code maxEntryCount} entries, for those of a fixed size. */
    public LruCache(int maxEntryCount) {
        this(maxEntryCount, (_, _) -> 1);
    }

    /** {@code weigher} must return the same weight for an entry every time. */
    public LruCache(long maxWeight, ToLongBiFunction<K, V> weigher) {
        this.maxWeight = maxWeight;
        this.weigher = weigher;
    }

    public @Nullable V get(K key) {
        return entries.get(key);
    }

    public V computeIfAbsent(K key, Function<K, V> loader) {
        V value = get(key);
        if (value == null) {
            value = loader.apply(key);
            put(key, value);
        }
        return value;
    }

    /** Adds or replaces an entry. One that alone exceeds {@code maxWeight} is not kept, and evicts no other. */
    public void put(K key, V value) {
        remove(key);
        long entryWeight = weigher.applyAsLong(key, value);
        if (entryWeight > maxWeight) {
            return;
        }
        entries.put(key, value);
        weight += entryWeight;
        while (weight > maxWeight) {
            remove(entries.firstEntry().getKey());
        }
    }

    public void clear() {
        entries.clear();
        weight = 0;
    }

    public void remove(K key) {
        V value = entries.remove(key);
        if (value != null) {
            weight -= weigher.applyAsLong(key, value);
        }
    }
}
