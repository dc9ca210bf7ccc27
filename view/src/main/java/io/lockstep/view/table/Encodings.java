package io.lockstep.view.table;

import com.google.common.collect.ObjectArrays;
import io.lockstep.view.memory.CacheAllowance;
import io.lockstep.view.memory.Prefetcher;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The {@link ValueSlots} of one table: one for each of the few encodings that its readers use. */
final class Encodings {

    /** Each change of a key invalidates one slot for each encoding. Indexes that share a table may each use another. */
    private static final int MAX_COUNT = 16;

    private record Request(Object format, Object encoder) {}

    private final BlockTable blocks;
    private final CacheAllowance.Priority priority;
    private final int maxSlotBytes;
    private volatile ValueSlots[] slotsByEncoding = {};
    private volatile @Nullable Request request;

    Encodings(BlockTable blocks, CacheAllowance.Priority priority, int maxSlotBytes) {
        this.blocks = blocks;
        this.priority = priority;
        this.maxSlotBytes = maxSlotBytes;
    }

    /** Returns the slots of {@code format}, which is compared by identity, or else asks the writer for them with their {@link ValueSlots#encoder}. Thread-safe. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable
    ValueSlots findSlots(Object format, Object encoder) {
        for (ValueSlots slots : slotsByEncoding) {
            if (slots.format == format) {
                return slots;
            }
        }
        if (request == null) {
            request = new Request(format, encoder);
        }
        return null;
    }

    /** Thread-safe. */
    List<ValueSlots> listSlots() {
        return List.of(slotsByEncoding);
    }

    boolean isEmpty() {
        return slotsByEncoding.length == 0;
    }

    /** Adds the slots that {@link #invalidate} will touch for the first {@code count} {@code hashes}. */
    void addSlotAddresses(long[] hashes, int count, Prefetcher prefetcher) {
        for (ValueSlots slots : slotsByEncoding) {
            slots.cache.addSlotAddresses(hashes, count, prefetcher);
        }
    }

    /** See {@link ValueSlots#invalidate}. */
    void invalidate(long hash, byte[] key, int from, int to, @Nullable SearchKey indexKey) {
        for (ValueSlots slots : slotsByEncoding) {
            slots.invalidate(hash, Keys.getPrefix(key, from, to), indexKey);
        }
    }

    void discardValues() {
        for (ValueSlots slots : slotsByEncoding) {
            slots.discardValues();
        }
    }

    void onTick(long maxKeyCount, Executor background) {
        Request requested = request;
        if (requested != null
                && slotsByEncoding.length < MAX_COUNT
                && findSlots(requested.format, requested.encoder) == null) {
            var added = new ValueSlots(
                    requested.format, requested.encoder, new DirectMappedCache(blocks, priority), maxSlotBytes);
            added.cache.useSlots();
            slotsByEncoding = ObjectArrays.concat(slotsByEncoding, added);
        }
        request = null;
        for (ValueSlots slots : slotsByEncoding) {
            if (!slots.onTick(maxKeyCount, background)) {
                slotsByEncoding = Arrays.stream(slotsByEncoding)
                        .filter(other -> !other.equals(slots))
                        .toArray(ValueSlots[]::new);
            }
        }
    }

    void close() {
        for (ValueSlots slots : slotsByEncoding) {
            slots.cache.close();
        }
    }
}
