package io.lockstep.projector.state;

import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Changes that are collected on the event loop and applied atomically on another thread. Range deletes apply last. */
public final class StoreUpdate {
    private record KeyChange(byte[] key, byte @Nullable [] value) {}

    private record DeletedRange(byte[] from, byte[] to) {}

    private final List<KeyChange> keyChanges = new ArrayList<>();
    private final List<Consumer<StateStore.Batch>> lazyPuts = new ArrayList<>();
    private final List<DeletedRange> deletedRanges = new ArrayList<>();

    public void put(byte[] key, byte[] value) {
        keyChanges.add(new KeyChange(key, value));
    }

    /** Defers the encoding of a large immutable value to the writing thread. It may be written before the other changes. */
    public void putLazily(byte[] key, Supplier<byte[]> value) {
        lazyPuts.add(batch -> batch.put(key, value.get()));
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

    /** May block. */
    public void applyTo(StateStore store) {
        for (Consumer<StateStore.Batch> put : lazyPuts) {
            StateStore.Batch single = store.newBatch();
            put.accept(single);
            single.write();
        }
        StateStore.Batch batch = store.newBatch();
        // Sorted insertions into the memtable have far fewer cache misses.
        keyChanges.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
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
