package io.lockstep.replication.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogEntry;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.memory.MemoryPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class LogTailTest {
    private static final int CAPACITY_BYTES = 1 << 20;

    private final RandomGenerator random = new SplittableRandom(1);
    private final MemoryPool pool = new MemoryPool("large_arrays", 64 << 20);
    private final LogTail tail = new LogTail(new LargeArrays(pool), CAPACITY_BYTES, 0);

    private record StoredEntry(LogEntry entry, long location, int length) {}

    @Test
    void holdsASuffixOfTheLogThroughEvictionAndReuseOfPages() {
        List<StoredEntry> cachedEntries = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            long durableLocation = tail.endLocation();
            for (int count = random.nextInt(1, 20); count > 0; count--) {
                cachedEntries.add(appendEntry(random.nextInt(1 << random.nextInt(20))));
            }
            tail.evictPages(durableLocation);

            assertThat(tail.startLocation())
                    .isBetween(Math.min(durableLocation, tail.endLocation() - 2 * CAPACITY_BYTES), durableLocation);
            assertThat(tail.listParts(durableLocation).stream()
                            .mapToLong(ByteBuffer::remaining)
                            .sum())
                    .isEqualTo(tail.endLocation() - durableLocation);
            cachedEntries.removeIf(stored -> !tail.contains(stored.location()));
            for (StoredEntry stored : cachedEntries) {
                EntryView view = viewEntry(stored);
                assertThat(view.position()).isEqualTo(stored.entry().position());
                assertThat(view.toPayload()).isEqualTo(stored.entry().payload());
            }
        }
    }

    @Test
    void largePayloadIsNotCopiedAndCountsAgainstItsPoolUntilEvicted() {
        StoredEntry stored = appendEntry(2 * CAPACITY_BYTES);
        tail.evictPages(0);
        assertThat(viewEntry(stored).toPayload()).isSameAs(stored.entry().payload());
        assertThat(pool.getReservedBytes()).isEqualTo(2 * CAPACITY_BYTES);

        tail.evictPages(tail.endLocation());
        assertThat(pool.getReservedBytes()).isZero();
    }

    private StoredEntry appendEntry(int payloadBytes) {
        LogEntry entry = new LogEntry(1, random.nextLong(1, Long.MAX_VALUE), new byte[payloadBytes], null);
        random.nextBytes(entry.payload());
        long location = WalFormat.writeEntry(tail, 0, EntryView.of(entry));
        return new StoredEntry(entry, location, (int) (tail.endLocation() - location));
    }

    private EntryView viewEntry(StoredEntry stored) {
        EntryView view = new EntryView();
        WalFormat.viewEntry(tail, stored.location(), stored.length(), view);
        return view;
    }
}
