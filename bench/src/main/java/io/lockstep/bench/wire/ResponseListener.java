package io.lockstep.bench.wire;

import java.io.IOException;

/** Receives the responses of a {@link PipelinedConnection}, in order. */
public interface ResponseListener {
    default void onRow(ResultRow row) {}

    void onError(String sqlState, String message) throws IOException;

    /** Ends the responses up to one Sync message. */
    default void onReady() {}
}
