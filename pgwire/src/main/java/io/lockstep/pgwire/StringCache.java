package io.lockstep.pgwire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The statement names and texts that the clients of one event loop have sent recently. A hit needs no allocation or UTF-8
 * validation, and gives an instance whose hash code is already computed. The cache is direct-mapped.
 */
final class StringCache {
    private static final int SLOT_COUNT = 256;
    private static final int MAX_STRING_BYTES = 1024;

    private record Entry(byte[] utf8, String value) {}

    private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

    String decodeUtf8(byte[] bytes, int offset, int length) {
        if (length > MAX_STRING_BYTES) {
            return ValueDecoder.decodeUtf8(bytes, offset, length);
        }
        int end = offset + length;
        int hash = 0;
        for (int index = offset; index < end; index++) {
            hash = 31 * hash + bytes[index];
        }
        int slot = hash & (SLOT_COUNT - 1);
        Entry entry = entries[slot];
        if (entry == null || !Arrays.equals(entry.utf8, 0, entry.utf8.length, bytes, offset, end)) {
            entry = new Entry(Arrays.copyOfRange(bytes, offset, end), ValueDecoder.decodeUtf8(bytes, offset, length));
            entries[slot] = entry;
        }
        return entry.value;
    }
}
