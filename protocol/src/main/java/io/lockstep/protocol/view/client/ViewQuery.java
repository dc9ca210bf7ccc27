package io.lockstep.protocol.view.client;

import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.Objects;

/** A request together with its encoded {@code ReadShape}, and a hash that is equal for all that may share a result. */
record ViewQuery(long dataflowId, byte[] shape, ReadRequest request, CutPreference preference, int rowsHash) {
    static final int MAX_SMALL_BYTES = 8 << 10;

    /** With {@code hasLaggingIndex}, a result for other indexes could make the session wait for that index, or share its lag. */
    static ViewQuery of(
            long dataflowId, ByteKey shape, ReadRequest request, CutPreference preference, boolean hasLaggingIndex) {
        int preferenceHash = hasLaggingIndex ? Arrays.hashCode(preference.dataflowIds()) : 0;
        return new ViewQuery(
                dataflowId,
                shape.bytes(),
                request,
                preference,
                shape.hashCode() + (int) KeyCodec.hash(request.from()) + preferenceHash);
    }

    /** Returns whether both queries have the same result at the same cut. */
    boolean hasSameRows(ViewQuery other) {
        ReadRequest right = other.request;
        return rowsHash == other.rowsHash
                && Arrays.equals(request.from(), right.from())
                && Arrays.equals(request.to(), right.to())
                && request.partition() == right.partition()
                && request.isReverse() == right.isReverse()
                && request.offset() == right.offset()
                && request.limit() == right.limit()
                && Objects.equals(request.context(), right.context())
                && Arrays.equals(shape, other.shape);
    }

    static long estimateBytes(byte[] shape, ReadRequest request) {
        return (long) shape.length
                + request.from().length
                + (request.to() == null ? 0 : request.to().length)
                + (request.context() == null
                        ? 0
                        : Values.estimateRowBytes(request.context().parameters()));
    }
}
