package io.lockstep.shard.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.replication.EntryView;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StateStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes applied entries behind to the store: those of all shards together, sorted, in one durable ingestion. The more
 * changes it has, the less each costs, also in later compactions; see journal/design/packed-shard.md. All modifications of the
 * store run off the loop, one at a time, in the order of submission.
 */
public final class StateWriter {
    private static final long WRITE_DELAY_NANOS = SECONDS.toNanos(60);

    /** Bounds the log that a restart replays, and the changes that a new leader must index. */
    private static final long MAX_DIRTY_BYTES = 96 << 20;

    private static final class DirtyShard {
        final AppliedState state;
        final List<byte[]> retainedPayloads = new ArrayList<>(0);
        long byteCount;

        DirtyShard(AppliedState state) {
            this.state = state;
        }
    }

    private final EventLoop loop;
    private final ShardStore store;
    private final LargeArrays largeArrays;
    private final long maxBacklogBytes;
    private final Consumer<AppliedState> onWritten;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Int2ObjectMap<DirtyShard> dirtyShards = new Int2ObjectOpenHashMap<>();
    private final IntList deletingShardIds = new IntArrayList();
    private long dirtyBytes;
    private long writingBytes;
    private @Nullable Cancellable writeTimer;

    /** Whether a snapshot waits for the running write, or the backlog is about to suspend the log. */
    private volatile boolean isUrgent;

    /** {@code onWritten} receives each state whose {@link AppliedState#writtenIndex} has advanced. */
    public StateWriter(EventLoop loop, ShardStore store, long maxBacklogBytes, Consumer<AppliedState> onWritten) {
        this.loop = loop;
        this.store = store;
        this.largeArrays = store.largeArrays();
        this.maxBacklogBytes = maxBacklogBytes;
        this.onWritten = onWritten;
    }

    long getMaxBacklogBytes() {
        return maxBacklogBytes;
    }

    /** Returns false while too many applied entries await their write. */
    public boolean hasCapacity() {
        return dirtyBytes + writingBytes < maxBacklogBytes;
    }

    /** Records that {@code state} has applied {@code entry}. */
    public void markDirty(AppliedState state, EntryView entry) {
        DirtyShard shard = dirtyShards.get(state.shardId());
        if (shard == null) {
            shard = new DirtyShard(state);
            dirtyShards.put(state.shardId(), shard);
        }
        long byteCount = state.computeUncapturedBytes();
        dirtyBytes += byteCount - shard.byteCount;
        shard.byteCount = byteCount;
        if (entry.length() >= LargeArrays.MIN_BYTES && !hasCapacity()) {
            // The backlog's own budget does not cover this payload.
            largeArrays.retain(entry.array());
            shard.retainedPayloads.add(entry.array());
        }
        if (!isUrgent && dirtyBytes + writingBytes > maxBacklogBytes * 3 / 4) {
            isUrgent = true;
        }
        if (writeTimer == null) {
            writeTimer = loop.schedule(WRITE_DELAY_NANOS, this::writeDirtyShards);
        }
        writeIfFull();
    }

    /** Passes a snapshot of the store in which {@code state} is at its current applied position. */
    public void openSnapshot(AppliedState state, Consumer<StateSnapshot> callback) {
        writeThrough(state, state.appliedIndex());
        if (writingBytes > 0) {
            isUrgent = true;
        }
        submit(store.data()::openSnapshot, callback);
    }

    /** Ensures that the store has the applied entries up to {@code index} before any later submission runs. */
    void writeThrough(AppliedState state, long index) {
        if (state.capturedIndex() < index) {
            writeDirtyShards();
        }
    }

    /** Deletes everything of a shard, including its unwritten entries. */
    public void deleteShard(int shardId) {
        DirtyShard shard = dirtyShards.remove(shardId);
        if (shard != null) {
            shard.retainedPayloads.forEach(largeArrays::release);
            dirtyBytes -= shard.byteCount;
        }
        deletingShardIds.add(shardId);
        submitBatch(
                batch -> {
                    // A needless range deletion would overlap the files of a snapshot, which would then all be
                    // compacted.
                    if (StorageKeys.findFirst(
                                    store.data(), StorageKeys.forShard(shardId), StorageKeys.forShard(shardId + 1))
                            != null) {
                        store.addShardDeletion(batch, shardId);
                    }
                },
                () -> deletingShardIds.rem(shardId));
    }

    /** Returns whether the store may still have rows of {@code shardId} from before a {@link #deleteShard}. */
    public boolean isDeletingShard(int shardId) {
        return deletingShardIds.contains(shardId);
    }

    /** Runs {@code filler} off the loop after all earlier modifications, and writes its batch. */
    void submitBatch(Consumer<StateStore.Batch> filler, Runnable onFinished) {
        submit(
                () -> {
                    StateStore.Batch batch = store.data().newBatch();
                    filler.accept(batch);
                    batch.write();
                    return true;
                },
                _ -> onFinished.run());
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

    private void writeIfFull() {
        if (writingBytes == 0 && dirtyBytes >= Math.min(MAX_DIRTY_BYTES, maxBacklogBytes / 2)) {
            writeDirtyShards();
        }
    }

    void writeDirtyShards() {
        if (writeTimer != null) {
            writeTimer.cancel();
            writeTimer = null;
        }
        if (dirtyShards.isEmpty()) {
            return;
        }
        List<DirtyShard> shards = dirtyShards.values().stream()
                .sorted(Comparator.comparingInt(shard -> shard.state.shardId()))
                .toList();
        List<AppliedState.Delta> deltas =
                shards.stream().map(shard -> shard.state.captureDelta()).toList();
        long byteCount = dirtyBytes;
        dirtyShards.clear();
        dirtyBytes = 0;
        writingBytes += byteCount;
        submit(() -> ingestDeltas(deltas), _ -> {
            writingBytes -= byteCount;
            if (writingBytes == 0) {
                isUrgent = false;
            }
            for (int index = 0; index < shards.size(); index++) {
                DirtyShard shard = shards.get(index);
                shard.state.markWritten(deltas.get(index));
                shard.retainedPayloads.forEach(largeArrays::release);
                onWritten.accept(shard.state);
            }
            writeIfFull();
        });
    }

    private boolean ingestDeltas(List<AppliedState.Delta> deltas) {
        BackgroundScheduler.runWithUrgency(
                () -> isUrgent, () -> store.data().ingest(output -> deltas.forEach(delta -> delta.writeTo(output))));
        return true;
    }
}
