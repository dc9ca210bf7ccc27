package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads the records that an operator is about to need, on other threads and in parallel. The operator waits while
 * {@link #isLoading}. Values that may have become outdated meanwhile are dropped. See journal/design/projector-read-ahead.md.
 */
public final class StateLoader {
    /** Reading fewer from the page cache takes less time than a task that returns to a busy loop. */
    private static final int MIN_KEY_COUNT = 16;

    private static final int MIN_KEYS_PER_TASK = 24;
    private static final int MAX_TASK_COUNT = 4;

    /** The keys after this many bytes of values are left to the operator. */
    private static final int MAX_BYTES_PER_TASK = 256 << 10;

    private static final byte[] NO_VALUE = {};

    private record Request(byte[] storeKey, StateTable table) {}

    private final StageState state;
    private final StateTable[] tables;
    private final EventLoop loop;
    private final Runnable onLoaded;
    private final Consumer<Exception> onFailure;

    /** Sorted, so that neighbours share the blocks of the store. */
    private final Map<ByteKey, StateTable> tablesByStoreKey = new TreeMap<>();

    private int runningTaskCount;

    /** {@code onLoaded} follows the end of {@link #isLoading}. */
    public StateLoader(
            StageState state,
            List<StateTable> tables,
            EventLoop loop,
            Runnable onLoaded,
            Consumer<Exception> onFailure) {
        this.state = state;
        this.tables = tables.toArray(StateTable[]::new);
        this.loop = loop;
        this.onLoaded = onLoaded;
        this.onFailure = onFailure;
    }

    /** Returns false while every stored key of the tables is cached. */
    public boolean isNeeded() {
        for (StateTable table : tables) {
            if (table.hasUncachedKeys()) {
                return true;
            }
        }
        return false;
    }

    public boolean isLoading() {
        return runningTaskCount > 0;
    }

    public boolean hasKeys() {
        return !tablesByStoreKey.isEmpty();
    }

    /** Adds a key to the next {@link #startLoading}, which must follow before the table is used, unless it is cached. */
    public void addKey(StateTable table, byte[] key, int keyOffset, int keyLength) {
        byte[] storeKey = table.findUncachedStoreKey(key, keyOffset, keyLength);
        if (storeKey != null) {
            tablesByStoreKey.put(new ByteKey(storeKey), table);
        }
    }

    public void addKey(StateTable table, ByteWriter key) {
        addKey(table, key.array(), 0, key.size());
    }

    public void startLoading() {
        checkState(!isLoading(), "%s tasks are still running", runningTaskCount);
        if (!hasKeys()) {
            return;
        }
        boolean isStoreSlow = state.cache().budget().isStoreSlow();
        if (isStoreSlow || tablesByStoreKey.size() >= MIN_KEY_COUNT) {
            List<Request> requests = new ArrayList<>(tablesByStoreKey.size());
            tablesByStoreKey.forEach((key, table) -> requests.add(new Request(key.bytes(), table)));
            int taskCount = Math.clamp(requests.size() / (isStoreSlow ? 1 : MIN_KEYS_PER_TASK), 1, MAX_TASK_COUNT);
            Lists.partition(requests, Math.ceilDiv(requests.size(), taskCount)).forEach(this::startTask);
        }
        tablesByStoreKey.clear();
        for (StateTable table : tables) {
            table.requestPreloading();
        }
    }

    private void startTask(List<Request> requests) {
        runningTaskCount++;
        long storeVersion = state.getStoreVersion();
        loop.runBlocking(
                () -> readValues(requests),
                values -> addRecords(requests, storeVersion == state.getStoreVersion() ? values : List.of()),
                failure -> {
                    if (!state.isClosed()) {
                        onFailure.accept(failure);
                    }
                });
    }

    private List<byte[]> readValues(List<Request> requests) {
        List<byte[]> values = new ArrayList<>(requests.size());
        for (long byteCount = 0; values.size() < requests.size() && byteCount < MAX_BYTES_PER_TASK; ) {
            byte[] value = state.cache().readStored(requests.get(values.size()).storeKey());
            values.add(value == null ? NO_VALUE : value);
            byteCount += values.getLast().length;
        }
        state.cache().budget().countReadAhead(values.size());
        return values;
    }

    private void addRecords(List<Request> requests, List<byte[]> values) {
        if (state.isClosed()) {
            return;
        }
        try {
            for (int i = 0; i < values.size(); i++) {
                byte[] value = values.get(i);
                requests.get(i).table().addRecordIfAbsent(requests.get(i).storeKey(), value.length == 0 ? null : value);
            }
        } catch (RuntimeException e) {
            onFailure.accept(e);
            return;
        }
        if (--runningTaskCount == 0) {
            onLoaded.run();
        }
    }
}
