package io.lockstep.protocol.view.client;

import io.lockstep.protocol.view.ReadRequest;
import java.util.Arrays;
import java.util.Objects;

/** A request together with its encoded {@code ReadShape}. */
record ViewQuery(long dataflowId, byte[] shape, ReadRequest request) {
    /** Returns whether both queries have the same result at the same cut. */
    boolean hasSameRows(ViewQuery other) {
        ReadRequest right = other.request;
        return Arrays.equals(request.from(), right.from())
                && Arrays.equals(request.to(), right.to())
                && request.partition() == right.partition()
                && request.isReverse() == right.isReverse()
                && request.offset() == right.offset()
                && request.limit() == right.limit()
                && Objects.equals(request.context(), right.context())
                && Arrays.equals(shape, other.shape);
    }
}
