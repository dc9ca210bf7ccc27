package io.lockstep.projector.operator;

/** Fails a dataflow. It is no {@code SqlException}, which an operator would turn into an error row: the limit differs by node. */
public final class ValueTooLargeException extends RuntimeException {
    public ValueTooLargeException(String description, long byteCount, long maxBytes) {
        super(
                "%s of %d bytes exceeds the limit of %d bytes for this node's memory"
                        .formatted(description, byteCount, maxBytes),
                null,
                false,
                false);
    }
}
