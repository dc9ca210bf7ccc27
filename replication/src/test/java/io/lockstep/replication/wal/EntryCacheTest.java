package io.lockstep.replication.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.LogEntry;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.memory.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
    private static final int ENTRY_BYTES = 100;

    private long sizeBytes;
    private final EntryCache cache = new EntryCache(
            new LargeArrays(new MemoryPool("large_arrays", 1 << 20)), byteCount -> sizeBytes += byteCount);

    @Test
    void holdsASuffixOfTheLogThroughGrowthEvictionAndTruncation() {
        RandomGenerator random = new SplittableRandom(1);
        List<LogEntry> log = new ArrayList<>();
        for (int step = 0; step < 2000; step++) {
            int index = random.nextInt(Math.max(0, log.size() - 300), log.size() + 1);
            switch (random.nextInt(10)) {
                case 0 -> {
                    cache.removeFrom(index);
                    log.subList(index, log.size()).clear();
                }
                case 1 -> cache.removeUpTo(index);
                case 2, 3, 4, 5, 6 -> cache.shrink(0, index);
                default -> appendEntries(log, random.nextInt(200));
            }
            int firstIndex = (int) Math.min(cache.firstIndex(), log.size());
            assertThat(cache.copyEntries(firstIndex, log.size() - firstIndex))
                    .isEqualTo(log.subList(firstIndex, log.size()));
            assertThat(sizeBytes).isEqualTo((long) ENTRY_BYTES * (log.size() - firstIndex));
        }
    }

    @Test
    void keepsExemptBytesAndEntriesThatAreNotDurable() {
        appendEntries(new ArrayList<>(), 100);

        cache.shrink(0, 4);
        assertThat(cache.firstIndex()).isEqualTo(5);

        cache.shrink(90L * ENTRY_BYTES, 99);
        assertThat(cache.firstIndex()).isEqualTo(10);
    }

    private void appendEntries(List<LogEntry> log, int count) {
        for (int i = 0; i < count; i++) {
            log.add(new LogEntry(1, log.size(), new byte[36], null));
            cache.add(log.getLast());
        }
    }
}
