package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Changes that are collected on the event loop and applied atomically on another thread. Range deletes apply last. */
public final class StoreUpdate {
    private static final int MAX_BUFFER_BYTES = 1 << 20;

    private record KeyChange(byte[] key, byte @Nullable [] value) {}

    private record LazyPut(byte[] key, Consumer<ByteWriter> encoder) {}

    private record DeletedRange(byte[] from, byte[] to) {}

    private final List<KeyChange> keyChanges = new ArrayList<>();
    private final List<LazyPut> lazyPuts = new ArrayList<>();
    private final List<DeletedRange> deletedRanges = new ArrayList<>();
    private @Nullable RecordBatch records;
    private long lazyValueBytes;
    private long deletedValueBytes;

    public void put(byte[] key, byte[] value) {
        keyChanges.add(new KeyChange(key, value));
    }

    /** Defers the encoding of a large immutable value to the writing thread. It may be written before the other changes. */
    public void putLazily(byte[] key, Consumer<ByteWriter> encoder) {
        lazyPuts.add(new LazyPut(key, encoder));
    }

    public void delete(byte[] key) {
        keyChanges.add(new KeyChange(key, null));
    }

    public void deleteRange(byte[] from, byte[] to) {
        deletedRanges.add(new DeletedRange(from, to));
    }

    public void deletePrefix(byte[] prefix) {
        deleteRange(prefix, KeyCodec.prefixEnd(prefix));
    }

    /** Returns the size of the values of {@link #putLazily}, once the update has been written. */
    public long getLazyValueBytes() {
        return lazyValueBytes;
    }

    /** Adds to an estimate of what the deleted ranges hold. See {@link StateStore#recordDeletedValues}. */
    public void addDeletedValueBytes(long byteCount) {
        deletedValueBytes += byteCount;
    }

    long getDeletedValueBytes() {
        return deletedValueBytes;
    }

    void setRecords(RecordBatch batch) {
        records = batch;
    }

    /** May block. It encodes values in {@code buffer}. */
    void applyTo(StateStore store, ByteWriter buffer) {
        for (LazyPut put : lazyPuts) {
            BackgroundScheduler.yieldIfDue();
            buffer.reset();
            put.encoder().accept(buffer);
            lazyValueBytes += buffer.size();
            store.put(put.key(), buffer);
            buffer.resetAndTrim(MAX_BUFFER_BYTES);
        }
        StateStore.Batch batch = store.newBatch();
        if (records != null) {
            records.writeTo(batch);
        }
        for (KeyChange change : keyChanges) {
            if (change.value() == null) {
                batch.delete(change.key());
            } else {
                batch.put(change.key(), change.value());
            }
        }

        deletedRanges.forEach(range -> batch.deleteRange(range.from(), range.to()));
        batch.write();
    }
}
