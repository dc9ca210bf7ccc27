package io.lockstep.protocol.view;

import io.lockstep.storage.PackedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bounded part of the result of a read. It may be shared, so nobody modifies it.
 *
 * @param rows the rows in the requested {@link RowEncoding}; empty if they were written to the caller's buffer
 * @param next the request for the rest of the result at exactly {@code cut}, or null if the result is complete. A page
 *     with a continuation may have no rows. Hold a {@link ViewClient#pinCut pin} while following it.
 */
public record Page(
        long cut, int rowCount, byte[] rows, @Nullable ReadRequest next) {
    /** Decodes a page in {@link RowEncoding.StoredRows}. */
    public List<Object[]> decodeRows() {
        return PackedRows.decode(rows);
    }
}
