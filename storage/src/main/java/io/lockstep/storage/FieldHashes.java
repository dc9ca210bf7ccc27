package io.lockstep.storage;

import io.lockstep.runtime.codec.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a value together with its position in a row. The hashes of a row's fields are meant to be added, so its parts
 * can be hashed separately, before they are joined. A null has the hash 0, and equal values, such as 1.0 and 1.00, have
 * equal hashes. Nodes compare these hashes, so a change needs a new feature version.
 */
public final class FieldHashes {
    private static final long POSITION_STRIDE = 0x9E37_79B9_7F4A_7C15L;

    private FieldHashes() {}

    /** Hashes the {@link RowCodec} field at {@code offset}. */
    public static long hashField(int position, byte[] row, int offset) {
        if (RowCodec.isLong(row, offset)) {
            return mixPosition(position, RowCodec.readLong(row, offset));
        }
        return RowCodec.isNull(row, offset) ? 0 : mixPosition(position, hashCanonicalForm(row, offset));
    }

    /** Returns {@link #hashField} of the encoded {@code value}. */
    public static long hashValue(int position, @Nullable Object value) {
        if (value instanceof Long integer) {
            return mixPosition(position, integer);
        }
        ByteWriter field = new ByteWriter();
        RowCodec.writeValue(field, value);
        return hashField(position, field.array(), 0);
    }

    private static long mixPosition(int position, long bits) {
        return HashCommon.murmurHash3(bits + (position + 1) * POSITION_STRIDE);
    }

    private static long hashCanonicalForm(byte[] row, int offset) {
        int end = RowCodec.skipField(row, offset);
        return switch (RowCodec.typeAt(row, offset)) {
            case DECIMAL -> hashWithoutTrailingZeros(row, RowCodec.payloadOffset(row, offset), end);
            case DOUBLE, ARRAY -> {
                ByteWriter key = new ByteWriter();
                KeyCodec.writeField(key, row, offset);
                yield KeyCodec.hash(key.array(), 0, key.size());
            }
            default -> KeyCodec.hash(row, offset, end - offset);
        };
    }

    private static long hashWithoutTrailingZeros(byte[] decimalText, int start, int end) {
        int significantEnd = start;
        while (significantEnd < end && decimalText[significantEnd] != '.') {
            significantEnd++;
        }
        for (int digit = significantEnd + 1; digit < end; digit++) {
            significantEnd = decimalText[digit] == '0' ? significantEnd : digit + 1;
        }
        return KeyCodec.hash(decimalText, start, significantEnd - start);
    }
}
