package io.lockstep.storage;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sorted map with no log of its own: a crash keeps a prefix of the batches, at least up to the last flush. */
public interface StateStore extends StateReader, AutoCloseable {
    /** Returns an empty batch, for use by one thread at a time. An unwritten batch needs no clean-up. */
    Batch newBatch();

    /**
     * Applies the changes of {@code producer}, at least one, atomically and durably, after all earlier batches. For many changes this
     * costs far less than a batch and a flush. Blocks, and may run {@code producer} more than once.
     */
    default void ingest(Consumer<SortedOutput> producer) {
        Batch batch = newBatch();
        producer.accept((key, value) -> {
            if (value == null) {
                batch.delete(key.toByteArray());
            } else {
                batch.put(key.toByteArray(), value.toByteArray());
            }
        });
        batch.write();
        flush();
    }

    /** Like a batch that puts only the content of {@code value}, but without a copy on the heap. */
    default void put(byte[] key, ByteWriter value) {
        Batch batch = newBatch();
        batch.put(key, value.toByteArray());
        batch.write();
    }

    StateSnapshot openSnapshot();

    /** Returns about how many bytes the keys in {@code [from, to)} and their values occupy. Blocks. */
    default long estimateBytes(byte[] from, byte[] to) {
        long[] byteCount = {0};
        scan(from, to, false, (key, value) -> {
            byteCount[0] += key.length + value.length;
            return true;
        });
        return byteCount[0];
    }

    /** Blocks until every batch written before the call is durable, which may include a wait for free disk space. */
    void flush();

    /** Frees the disk space of the deleted keys in {@code [from, to)} now. Blocks, possibly for a whole compaction. */
    default void reclaimSpace(byte[] from, byte[] to) {}

    /**
     * Notes that range deletions have removed about {@code byteCount} bytes of large values. Returns true if the caller must
     * now run {@link #reclaimDeletedValues}. Does not block.
     */
    default boolean recordDeletedValues(long byteCount) {
        return false;
    }

    /** Frees the space of the deleted large values, if they outweigh the rest of the store. Blocks for that compaction. */
    default void reclaimDeletedValues() {}

    /**
     * Frees as much of the space of deleted keys as is possible without exhausting the disk, unless a snapshot is open.
     * Blocks. No modification may run concurrently.
     */
    default void reclaimSpaceOnFullDisk() {}

    @Override
    void close();

    /** Receives changes in strictly ascending key order, and copies them. */
    interface SortedOutput {
        /** Deletes {@code key} if {@code value} is null. */
        void write(ByteSlice key, @Nullable ByteSlice value);
    }

    /** Changes that apply atomically and in order. */
    interface Batch {
        void put(byte[] key, byte[] value);

        /** Puts a range of {@code array}. No array may change before {@link #write}. */
        default void put(byte[] key, byte[] array, int offset, int length) {
            put(key, Arrays.copyOfRange(array, offset, offset + length));
        }

        void delete(byte[] key);

        /** Deletes the keys in {@code [from, to)}. */
        void deleteRange(byte[] from, byte[] to);

        long sizeBytes();

        /** Applies the changes, and may block. The batch cannot be used again. */
        void write();
    }
}
