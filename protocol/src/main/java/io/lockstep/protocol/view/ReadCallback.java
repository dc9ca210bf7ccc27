package io.lockstep.protocol.view;

import io.lockstep.sql.SqlError;

/** Receives the one outcome of an asynchronous read, on the caller's event loop and never within the call. */
public interface ReadCallback {
    void onPage(Page page);

    /**
     * Reports 55P03 (the view lags), 57P03 (no replica answers), 53000 (too many waiting reads), 72000 (the exact cut
     * has expired), or the error of a row in the range.
     */
    void onError(SqlError error);

    /** Reports that the dataflow is not readable at the requested cut. The caller plans again with a newer catalog. */
    void onDataflowRetired();
}
