package io.lockstep.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LruCacheTest {
    private final LruCache<Integer, String> cache = new LruCache<>(6, (_, value) -> value.length());

    @Test
    void evictsTheLeastRecentlyUsedEntriesBeyondTheWeight() {
        List.of(1, 2, 3).forEach(key -> cache.put(key, "ab"));
        assertThat(cache.computeIfAbsent(1, _ -> "other")).isEqualTo("ab");
        cache.put(4, "abc");

        assertThat(listKeys()).containsExactly(1, 4);
    }

    @Test
    void replacementAndRemovalReleaseTheWeight() {
        cache.put(1, "abcde");
        cache.put(1, "a");
        cache.put(2, "abcde");
        cache.remove(2);
        cache.put(3, "abcde");

        assertThat(listKeys()).containsExactly(1, 3);
    }

    @Test
    void oversizedEntryIsReturnedButEvictsNothing() {
        cache.put(1, "a");

        assertThat(cache.computeIfAbsent(2, _ -> "abcdefg")).isEqualTo("abcdefg");
        assertThat(listKeys()).containsExactly(1);
    }

    private List<Integer> listKeys() {
        return Stream.of(1, 2, 3, 4).filter(key -> cache.get(key) != null).toList();
    }
}
