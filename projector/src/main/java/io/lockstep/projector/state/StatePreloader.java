package io.lockstep.projector.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import io.lockstep.storage.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the cache of one event loop after a restart or a copy. It scans the tables that have had a miss on another thread,
 * which costs a tenth of reading each record by key. See journal/design/projector-read-ahead.md.
 */
final class StatePreloader {
    private static final Logger LOG = LoggerFactory.getLogger(StatePreloader.class);

    /** About a thousand small records, whose insertion takes the loop a few tenths of a millisecond. */
    private static final int MAX_BATCH_BYTES = 32 << 10;

    private static final long PAUSE_NANOS = MILLISECONDS.toNanos(1);

    /** Consecutive stored records. {@code nextKey} is null after the table's last one. */
    record Batch(List<byte[]> keys, List<byte[]> values, byte @Nullable [] nextKey) {}

    private final StateCache cache;
    private final EventLoop loop;
    private final SequencedSet<StateTable> tables = new LinkedHashSet<>();
    private boolean isRunning;

    StatePreloader(StateCache cache, EventLoop loop) {
        this.cache = cache;
        this.loop = loop;
    }

    void addTable(StateTable table) {
        tables.add(table);
        if (!isRunning) {
            isRunning = true;
            loop.execute(this::scanNextTable);
        }
    }

    private void scanNextTable() {
        while (!tables.isEmpty()) {
            StateTable table = tables.removeFirst();
            byte[] startKey = cache.hasSpareCapacity() ? table.startPreloadBatch() : null;
            if (startKey != null) {
                byte[] endKey = table.getEndKey();
                loop.runBlocking(
                        () -> readBatch(cache.store(), startKey, endKey),
                        batch -> finishBatch(table, batch),
                        _ -> finishBatch(table, null));
                return;
            }
        }
        isRunning = false;
    }

    /** A failure only ends the table's preloading. If it matters, the stage's own reads fail too. */
    private void finishBatch(StateTable table, @Nullable Batch batch) {
        try {
            if (table.finishPreloadBatch(batch)) {
                tables.add(table);
            }
        } catch (RuntimeException e) {
            LOG.warn("Cannot preload the state of a projector", e);
        }
        cache.evictExcess();
        loop.schedule(PAUSE_NANOS, this::scanNextTable);
    }

    private static Batch readBatch(StateReader store, byte[] startKey, byte[] endKey) {
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        long[] byteCount = {0};
        store.scan(startKey, endKey, false, (key, value) -> {
            keys.add(key);
            values.add(value);
            byteCount[0] += key.length + value.length;
            return byteCount[0] < MAX_BATCH_BYTES;
        });
        // The successor of a key is that key with a zero byte.
        byte[] nextKey =
                byteCount[0] < MAX_BATCH_BYTES ? null : Arrays.copyOf(keys.getLast(), keys.getLast().length + 1);
        return new Batch(keys, values, nextKey);
    }
}
