package io.lockstep.sql.plan;

import org.jspecify.annotations.Nullable;

/**
 * The encoded keys from {@code start} inclusive to {@code end} exclusive. Stored keys may have further columns.
 *
 * @param partitionKey the value of the first key column in the whole range, or null if it varies
 */
public record KeyRange(@Nullable Object partitionKey, byte[] start, byte[] end) {
    /** Every key: no encoded value starts with 0xFF 0xFF. */
    public static final KeyRange ALL = new KeyRange(null, new byte[0], new byte[] {(byte) 0xFF, (byte) 0xFF});
}
