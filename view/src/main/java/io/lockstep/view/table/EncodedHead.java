package io.lockstep.view.table;

import static io.lockstep.view.memory.Prefetcher.CACHE_LINE_BYTES;
import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/**
 * One reader's access to the {@link ValueSlots} of a {@link SortedTable}, whose values encode the first rows of a leading key value.
 * A value starts with two index keys, each after a byte length: that of its first row, and one at or after that of its last row. The
 * second is empty if a row at the end of the key could belong to the value.
 */
public final class EncodedHead {

    public static final int MAX_INDEX_KEY_BYTES = 96;

    static final int MAX_SLOT_BYTES = 8 << 10;

    /** Identifies an encoding of {@code rows} in one scan direction, which decides what "first" and "last" mean. */
    public record Format(Object rows, boolean isReverse) {}

    private @Nullable ValueSlots slots;
    private long address;
    private int slotBytes;
    private long state;

    @SuppressWarnings("UnusedVariable") // See Arena.prefetch.
    private long prefetchSink;

    /** Selects the slot of the leading value {@code key}. Returns false if {@code table} has no memory for {@code format}. */
    public boolean trySelectSlot(SortedTable table, Format format, Object encoder, byte[] key) {
        ValueSlots found = table.encodings.findSlots(format, encoder);
        DirectMappedCache.Slots memory = found == null ? null : found.cache.useSlots();
        if (memory == null) {
            return false;
        }
        slots = found;
        long hash = Keys.hashForCache(key, 0, key.length);
        address = memory.getAddress(hash);
        slotBytes = memory.slotBytes();
        // The read needs the first of these next, and the second if the value is outdated.
        long sum = table.getLeadingKeyBucket(key) + table.heads.findHint(hash);
        for (long line = address, end = address + slotBytes; line < end; line += CACHE_LINE_BYTES) {
            sum += NativeMemory.getByte(line);
        }
        prefetchSink += sum;
        state = ValueSlots.getState(address);
        return true;
    }

    /** Replaces the content of the buffer by the value that {@code key} has at {@code cut}, or returns false if the slot has none. */
    public boolean tryCopyValue(byte[] key, long cut, BlockAccess access) {
        access.setSize(0);
        int length = requireNonNull(slots)
                .tryCopyValue(address, slotBytes, state, key, 0, key.length, cut, access.reserve(slotBytes), 0);
        access.setSize(Math.max(length, 0));
        return length >= 0;
    }

    /** Returns whether the table may have rows of the key whose index key precedes that of the value's first row. */
    public boolean hasNewFirstRows() {
        return ValueSlots.hasNewFirstRows(state);
    }

    /** Caches a value that was read at {@code cut}, since {@link #trySelectSlot}, from chunks with no later change. */
    public void tryStoreValue(byte[] key, long cut, ByteWriter value) {
        requireNonNull(slots)
                .tryFill(address, slotBytes, state, key, 0, key.length, cut, value.array(), 0, value.size());
    }
}
