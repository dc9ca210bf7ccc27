package io.lockstep.shard.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StateStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes applied entries behind to the store, and periodically makes them durable. All modifications of the store
 * run off the loop, one at a time, in the order of submission.
 *
 * <p>Many changes of one shard cost less per change than few, but writing all shards at once stalls the loop. So the
 * shards take turns, the longest waiting first. See journal/background-storage.md.
 */
public final class StateWriter {
    private static final long WRITE_DELAY_NANOS = SECONDS.toNanos(2);
    /** Every few flushes, however small, cause a compaction that rewrites a whole level. */
    private static final long FLUSH_DELAY_NANOS = SECONDS.toNanos(60);

    private static final long MAX_DIRTY_BYTES = 4 << 20;
    /** A write takes at most this fraction of the dirty shards, unless the store is falling behind. */
    private static final int TURN_COUNT = 16;
    /** Bounds the log that a restart replays. */
    private static final long MAX_UNFLUSHED_BYTES = 96 << 20;

    /** Observes one replica's state reaching the store. */
    public interface Listener {
        void onWritten(AppliedState state);

        void onDurable(AppliedState state, long index);
    }

    private static final class DirtyShard {
        final AppliedState state;
        final long sinceNanos;
        long byteCount;
        final List<byte[]> largePayloads = new ArrayList<>(0);

        DirtyShard(AppliedState state, long sinceNanos) {
            this.state = state;
            this.sinceNanos = sinceNanos;
        }
    }

    private final EventLoop loop;
    private final ShardStore store;
    private final LargeArrays largeArrays;
    private final long maxBacklogBytes;
    private final Listener listener;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    /** In the order in which they became dirty. */
    private final Int2ObjectMap<DirtyShard> dirtyShards = new Int2ObjectLinkedOpenHashMap<>();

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
        this.largeArrays = store.largeArrays();
        this.maxBacklogBytes = maxBacklogBytes;
        this.listener = listener;
    }

    /** Returns false while too many applied entries await their write. */
    public boolean hasCapacity() {
        return dirtyBytes + writingBytes < maxBacklogBytes;
    }

    public void markDirty(AppliedState state, byte[] payload) {
        DirtyShard shard = dirtyShards.get(state.shardId());
        if (shard == null) {
            shard = new DirtyShard(state, loop.nowNanos());
            dirtyShards.put(state.shardId(), shard);
            scheduleTurn();
        }
        shard.byteCount += payload.length;
        dirtyBytes += payload.length;
        if (payload.length >= LargeArrays.MIN_BYTES) {
            largeArrays.retain(payload);
            shard.largePayloads.add(payload);
        }
        writeIfFull();
    }

    /** Passes a snapshot of the store in which {@code state} is at its current applied position. */
    public void openSnapshot(AppliedState state, Consumer<StateSnapshot> callback) {
        DirtyShard shard = dirtyShards.get(state.shardId());
        if (shard != null) {
            write(List.of(shard));
        }
        submit(store.data()::openSnapshot, callback);
    }

    /** Deletes everything of a shard, including its unwritten entries. */
    public void deleteShard(int shardId) {
        DirtyShard shard = dirtyShards.get(shardId);
        if (shard != null) {
            shard.largePayloads.forEach(largeArrays::release);
        }
        removeDirtyShard(shardId);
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

    private void scheduleTurn() {
        if (!writeScheduled && !dirtyShards.isEmpty()) {
            writeScheduled = true;
            loop.schedule(WRITE_DELAY_NANOS / TURN_COUNT, () -> {
                writeScheduled = false;
                writeOldestShards(1.0 / TURN_COUNT, WRITE_DELAY_NANOS / 2);
                scheduleTurn();
            });
        }
    }

    private void writeIfFull() {
        long excessBytes = dirtyBytes - Math.min(MAX_DIRTY_BYTES, maxBacklogBytes / 4);
        if (writingBytes == 0 && excessBytes > 0) {
            writeOldestShards(Math.max(1.0 / TURN_COUNT, (double) excessBytes / dirtyBytes), 0);
        }
    }

    private void writeOldestShards(double share, long minAgeNanos) {
        List<DirtyShard> shards = dirtyShards.values().stream()
                .limit((long) Math.ceil(share * dirtyShards.size()))
                .filter(shard -> loop.nowNanos() - shard.sinceNanos >= minAgeNanos)
                .toList();
        if (!shards.isEmpty()) {
            write(shards);
        }
    }

    private void removeDirtyShard(int shardId) {
        DirtyShard shard = dirtyShards.remove(shardId);
        if (shard != null) {
            dirtyBytes -= shard.byteCount;
        }
    }

    private void write(List<DirtyShard> shards) {
        List<AppliedState> states = shards.stream().map(shard -> shard.state).toList();
        long byteCount = shards.stream().mapToLong(shard -> shard.byteCount).sum();
        states.forEach(state -> removeDirtyShard(state.shardId()));
        List<AppliedState.Delta> deltas =
                states.stream().map(AppliedState::captureDelta).toList();
        writingBytes += byteCount;
        submitBatch(batch -> deltas.forEach(delta -> delta.addTo(batch)), () -> {
            writingBytes -= byteCount;
            unflushedBytes += byteCount;
            for (int index = 0; index < states.size(); index++) {
                AppliedState state = states.get(index);
                state.markWritten(deltas.get(index));
                shards.get(index).largePayloads.forEach(largeArrays::release);
                unflushedStates.put(state.shardId(), state);
                listener.onWritten(state);
            }
            scheduleFlush();
            writeIfFull();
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
