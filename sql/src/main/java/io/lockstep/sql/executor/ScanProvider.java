package io.lockstep.sql.executor;

import io.lockstep.sql.plan.ScanQuery;
import org.jspecify.annotations.Nullable;

/** Supplies the stored relations of one execution. */
public interface ScanProvider {
    /**
     * Opens rows with the ordinals of the stored relation. They may come in any order and include rows that {@code query}
     * does not select; columns that it does not reference may be null.
     */
    RowSource openScan(ScanQuery query);

    /** Opens the exact result of {@code query}, or returns null to have it computed from {@link #openScan}. */
    default @Nullable RowSource openQuery(ScanQuery query) {
        return null;
    }
}
