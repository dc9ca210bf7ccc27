package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.lockstep.runtime.EventLoop;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.StateReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Reads the records that an operator is about to need, on other threads and in parallel. The operator must not use the table
 * while {@link #isLoading}, so that the values stay current. See journal/design/projector-read-ahead.md.
 */
public final class StateLoader {
    /** Reading fewer on the event loop takes less time than a task that returns to a busy loop. */
    private static final int MIN_KEY_COUNT = 16;

    private static final int MIN_KEYS_PER_TASK = 24;
    private static final int MAX_TASK_COUNT = 4;

    /** The keys after this many bytes of values are left to the operator. */
    private static final int MAX_BYTES_PER_TASK = 256 << 10;

    private static final byte[] NO_VALUE = {};

    private final StageState state;
    private final StateTable table;
    private final EventLoop loop;
    private final Runnable onLoaded;
    private final Consumer<Exception> onFailure;

    /** Sorted, so that neighbours share the blocks of the store. */
    private final Set<ByteKey> storeKeys = new TreeSet<>();

    private int runningTaskCount;

    /** {@code onLoaded} follows the end of {@link #isLoading}. */
    public StateLoader(
            StageState state, StateTable table, EventLoop loop, Runnable onLoaded, Consumer<Exception> onFailure) {
        this.state = state;
        this.table = table;
        this.loop = loop;
        this.onLoaded = onLoaded;
        this.onFailure = onFailure;
    }

    /** Returns false while every stored key of the table is cached. */
    public boolean isNeeded() {
        return table.hasUncachedKeys();
    }

    public boolean isLoading() {
        return runningTaskCount > 0;
    }

    /** Adds a key to the next {@link #startLoading}, which must follow before the table is used. */
    public void addKey(byte[] key, int keyOffset, int keyLength) {
        byte[] storeKey = table.findUncachedStoreKey(key, keyOffset, keyLength);
        if (storeKey != null) {
            storeKeys.add(new ByteKey(storeKey));
        }
    }

    public void startLoading() {
        checkState(!isLoading(), "%s tasks are still running", runningTaskCount);
        if (storeKeys.size() >= MIN_KEY_COUNT) {
            int taskCount = Math.clamp(storeKeys.size() / MIN_KEYS_PER_TASK, 1, MAX_TASK_COUNT);
            List<byte[]> keys = storeKeys.stream().map(ByteKey::bytes).toList();
            Lists.partition(keys, Math.ceilDiv(keys.size(), taskCount)).forEach(this::startTask);
        }
        storeKeys.clear();
    }

    private void startTask(List<byte[]> keys) {
        runningTaskCount++;
        StateReader store = state.cache().store();
        loop.runBlocking(() -> readValues(store, keys), values -> addRecords(keys, values), failure -> {
            if (!state.isClosed()) {
                onFailure.accept(failure);
            }
        });
    }

    private static List<byte[]> readValues(StateReader store, List<byte[]> keys) {
        List<byte[]> values = new ArrayList<>(keys.size());
        for (long byteCount = 0; values.size() < keys.size() && byteCount < MAX_BYTES_PER_TASK; ) {
            byte[] value = store.get(keys.get(values.size()));
            values.add(value == null ? NO_VALUE : value);
            byteCount += values.getLast().length;
        }
        return values;
    }

    private void addRecords(List<byte[]> keys, List<byte[]> values) {
        if (state.isClosed()) {
            return;
        }
        try {
            table.addLoadedRecords(keys, values);
        } catch (RuntimeException e) {
            onFailure.accept(e);
            return;
        }
        if (--runningTaskCount == 0) {
            onLoaded.run();
        }
    }
}
