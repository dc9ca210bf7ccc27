package io.lockstep.protocol.shard;

import io.lockstep.storage.RowCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan.
 *
 * @param parameters one {@link RowCodec} row
 * @param rows if present, {@link io.lockstep.storage.PackedRows}: the write runs once per row, as one statement, with
 *     {@code parameters} followed by that row as its parameters
 * @param isPartial whether the transaction's next execution continues the same SQL statement, whose referential actions
 *     and checks wait for its last part
 */
public record ShardStatement(ShardPlan plan, byte[] parameters, byte @Nullable [] rows, boolean isPartial) {
    private static final int FIXED_VALUE_BYTES = 16;

    public ShardStatement(ShardPlan plan, @Nullable Object[] parameters) {
        this(plan, RowCodec.encode(parameters), null, false);
    }

    public ShardStatement withPlan(ShardPlan newPlan) {
        return new ShardStatement(newPlan, parameters, rows, isPartial);
    }

    public ShardStatement withoutRows() {
        return new ShardStatement(plan, parameters, null, isPartial);
    }

    /** Estimates the size of {@code values} in a message or a buffer, for admission and batching. */
    public static long estimateBytes(@Nullable Object[] values) {
        long byteCount = 0;
        for (Object value : values) {
            if (value instanceof String text) {
                byteCount += text.length();
            } else if (value instanceof byte[] bytes) {
                byteCount += bytes.length;
            } else if (!(value instanceof Long) && value instanceof List<?> elements) {
                byteCount += estimateBytes(elements.toArray());
            }
        }
        return byteCount + (long) FIXED_VALUE_BYTES * values.length;
    }
}
