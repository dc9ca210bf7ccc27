package io.lockstep.shard.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StateStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes applied entries behind to the store, and periodically makes them durable. All modifications of the store
 * run off the loop, one at a time, in the order of submission.
 */
public final class StateWriter {
    private static final long WRITE_DELAY_NANOS = SECONDS.toNanos(2);
    /** Every few flushes, however small, cause a compaction that rewrites a whole level. */
    private static final long FLUSH_DELAY_NANOS = SECONDS.toNanos(60);

    private static final long MAX_BATCH_BYTES = 4 << 20;
    /** Bounds the log that a restart replays. */
    private static final long MAX_UNFLUSHED_BYTES = 96 << 20;

    /** Observes one replica's state reaching the store. */
    public interface Listener {
        void onWritten(AppliedState state);

        void onDurable(AppliedState state, long index);
    }

    private final EventLoop loop;
    private final ShardStore store;
    private final long maxBacklogBytes;
    private final Listener listener;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Int2ObjectMap<AppliedState> dirtyStates = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<AppliedState> unflushedStates = new Int2ObjectOpenHashMap<>();
    private long dirtyBytes;
    private long writingBytes;
    private boolean writeScheduled;
    private long unflushedBytes;
    private @Nullable Cancellable flushTimer;
    private boolean flushing;

    public StateWriter(EventLoop loop, ShardStore store, long maxBacklogBytes, Listener listener) {
        this.loop = loop;
        this.store = store;
        this.maxBacklogBytes = maxBacklogBytes;
        this.listener = listener;
    }

    /** Returns false while too many applied entries await their write. */
    public boolean hasCapacity() {
        return dirtyBytes + writingBytes < maxBacklogBytes;
    }

    public void markDirty(AppliedState state, int entryBytes) {
        dirtyStates.put(state.shardId(), state);
        dirtyBytes += entryBytes;
        writeIfBatchIsFull();
        if (!writeScheduled) {
            writeScheduled = true;
            loop.schedule(WRITE_DELAY_NANOS, () -> {
                writeScheduled = false;
                writeDirtyStates();
            });
        }
    }

    /** Passes a snapshot of the store in which {@code state} is at its current applied position. */
    public void openSnapshot(AppliedState state, Consumer<StateSnapshot> callback) {
        if (dirtyStates.remove(state.shardId()) != null) {
            write(List.of(state), 0);
        }
        submit(store.data()::openSnapshot, callback);
    }

    /** Deletes everything of a shard, including its unwritten entries. */
    public void deleteShard(int shardId) {
        dirtyStates.remove(shardId);
        submitBatch(batch -> store.addShardDeletion(batch, shardId), () -> {});
    }

    /** Runs {@code filler} off the loop after all earlier modifications, and writes its batch. */
    void submitBatch(Consumer<StateStore.Batch> filler, Runnable onWritten) {
        submit(
                () -> {
                    StateStore.Batch batch = store.data().newBatch();
                    filler.accept(batch);
                    batch.write();
                    return true;
                },
                _ -> onWritten.run());
    }

    <T> void submit(Callable<T> work, Consumer<T> callback) {
        tasks.addLast(() -> loop.runInBackground(
                work,
                result -> {
                    tasks.removeFirst();
                    if (!tasks.isEmpty()) {
                        tasks.getFirst().run();
                    }
                    callback.accept(result);
                },
                store::haltOnFailure));
        if (tasks.size() == 1) {
            tasks.getFirst().run();
        }
    }

    private void writeIfBatchIsFull() {
        if (writingBytes == 0 && dirtyBytes >= Math.min(MAX_BATCH_BYTES, maxBacklogBytes / 4)) {
            writeDirtyStates();
        }
    }

    private void writeDirtyStates() {
        List<AppliedState> states = new ArrayList<>(dirtyStates.values());
        states.sort(Comparator.comparingInt(AppliedState::shardId));
        write(states, dirtyBytes);
        dirtyStates.clear();
        dirtyBytes = 0;
    }

    private void write(List<AppliedState> states, long byteCount) {
        List<AppliedState.Delta> deltas =
                states.stream().map(AppliedState::captureDelta).toList();
        writingBytes += byteCount;
        submitBatch(batch -> deltas.forEach(delta -> delta.addTo(batch)), () -> {
            writingBytes -= byteCount;
            unflushedBytes += byteCount;
            for (int index = 0; index < states.size(); index++) {
                AppliedState state = states.get(index);
                state.markWritten(deltas.get(index));
                unflushedStates.put(state.shardId(), state);
                listener.onWritten(state);
            }
            scheduleFlush();
            writeIfBatchIsFull();
        });
    }

    private void scheduleFlush() {
        if (flushing || unflushedStates.isEmpty()) {
            return;
        }
        if (unflushedBytes >= Math.min(MAX_UNFLUSHED_BYTES, 4 * maxBacklogBytes)) {
            flush();
        } else if (flushTimer == null) {
            flushTimer = loop.schedule(FLUSH_DELAY_NANOS, this::flush);
        }
    }

    private void flush() {
        if (flushTimer != null) {
            flushTimer.cancel();
            flushTimer = null;
        }
        flushing = true;
        unflushedBytes = 0;
        List<Runnable> notifications = new ArrayList<>();
        for (AppliedState state : unflushedStates.values()) {
            long writtenIndex = state.writtenIndex();
            notifications.add(() -> listener.onDurable(state, writtenIndex));
        }
        unflushedStates.clear();
        loop.runInBackground(
                () -> {
                    store.data().flush();
                    return true;
                },
                _ -> {
                    notifications.forEach(Runnable::run);
                    flushing = false;
                    scheduleFlush();
                },
                store::haltOnFailure);
    }
}
