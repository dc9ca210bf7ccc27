package io.lockstep.protocol.shard;

import io.lockstep.runtime.Message;
import io.lockstep.storage.PackedRows;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a table on one shard, in primary key order, or the result of the request's fragment for them.
 *
 * @param packedRows stored rows as {@link PackedRows}; one that predates an ADD COLUMN lacks that column
 * @param scannedRowCount the stored rows that the page covers, whatever the fragment makes of them
 * @param nextKey the {@code fromKey} of the next page ({@code toKey} in a backward scan), or null after the last page
 */
public record ScanPage(byte[] packedRows, int rowCount, int scannedRowCount, byte @Nullable [] nextKey)
        implements Message {}
