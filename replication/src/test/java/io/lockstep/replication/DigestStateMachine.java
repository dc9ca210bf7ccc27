package io.lockstep.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** A state machine whose state is a digest of all entries. Its snapshots have one chunk per digest byte. */
public final class DigestStateMachine implements StateMachine {
    private static final Codec<State> CODEC = Codec.of(State.class);
    private static final State EMPTY = new State(LogPosition.ZERO, 0);

    private final EventLoop loop;
    private final StateStore store;
    private final byte[] key;
    private final GroupHistory history;
    private final BooleanSupplier isBlocked;
    private State state;

    public record State(LogPosition position, long digest) {}

    DigestStateMachine(EventLoop loop, StateStore store, int groupId, GroupHistory history, BooleanSupplier isBlocked) {
        this.isBlocked = isBlocked;
        this.loop = loop;
        this.store = store;
        this.key = Longs.toByteArray(groupId);
        this.history = history;
        byte[] stored = store.get(key);
        this.state = stored == null ? EMPTY : CODEC.decode(stored);
    }

    @Override
    public boolean canApply() {
        return !isBlocked.getAsBoolean();
    }

    LogPosition position() {
        return state.position();
    }

    void checkpointState(LongConsumer onDurable) {
        long index = position().index();
        writeState(state);
        loop.runBlocking(
                Executors.callable(store::flush),
                _ -> onDurable.accept(index),
                _ -> loop.schedule(SECONDS.toNanos(1), () -> checkpointState(onDurable)));
    }

    void deleteState() {
        writeState(EMPTY);
    }

    @Override
    public void apply(EntryView entry) {
        if (entry.membership() != null && entry.index() > history.lastPosition().index()) {
            history.committedMembership = entry.membership();
        }
        state = new State(entry.position(), GroupHistory.extendDigest(state.digest(), entry.toEntry()));
        history.recordState(state.position(), state.digest());
    }

    @Override
    public void onLeadershipGained(long term) {
        history.recordLeader(term, this);
    }

    @Override
    public void onLeadershipLost() {}

    @Override
    public SnapshotReader openSnapshot() {
        State pinned = state;
        ByteBuffer bytes = ByteBuffer.wrap(Longs.toByteArray(pinned.digest()));
        return new SnapshotReader() {
            @Override
            public LogPosition position() {
                return pinned.position();
            }

            @Override
            public void readChunk(ChunkCallback callback) {
                loop.execute(() -> callback.onChunk(new byte[] {bytes.get()}, !bytes.hasRemaining()));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public SnapshotWriter installSnapshot(LogPosition position) {
        deleteState();
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
        return new SnapshotWriter() {
            @Override
            public void writeChunk(byte[] chunk, Runnable onWritten) {
                bytes.put(chunk);
                history.snapshotChunkCount++;
                loop.schedule(loop.random().nextLong(MILLISECONDS.toNanos(30)), onWritten);
            }

            @Override
            public void finish(Runnable onDurable) {
                state = new State(position, bytes.getLong(0));
                history.recordState(position, state.digest());
                history.snapshotInstallCount++;
                checkpointState(_ -> onDurable.run());
            }

            @Override
            public void abort() {
                history.snapshotAbortCount++;
            }
        };
    }

    private void writeState(State newState) {
        state = newState;
        if (Arrays.equals(store.get(key), CODEC.encode(state))) {
            return;
        }
        StateStore.Batch batch = store.newBatch();
        batch.put(key, CODEC.encode(state));
        batch.write();
    }
}
