package io.lockstep.protocol.view;

import io.lockstep.sql.function.PortableContext;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link ReadShape}: the rows of one partition whose encoded index key is in {@code [from, to)}.
 *
 * @param to null for no upper bound
 * @param isReverse whether to read against the index order
 * @param limit {@link #NO_LIMIT} or the maximum row count
 * @param cut the only acceptable cut if {@code isExactCut}, otherwise the lowest one
 * @param context what the expressions of the shape depend on, or null if that is only the row
 */
public record ReadRequest(
        int partition,
        byte[] from,
        byte @Nullable [] to,
        boolean isReverse,
        long offset,
        long limit,
        long cut,
        boolean isExactCut,
        @Nullable PortableContext context) {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    public ReadRequest(
            int partition,
            byte[] from,
            byte @Nullable [] to,
            boolean isReverse,
            long offset,
            long limit,
            long cut,
            boolean isExactCut) {
        this(partition, from, to, isReverse, offset, limit, cut, isExactCut, null);
    }

    /** Returns a request for every row of {@code partition} at exactly {@code cut}. */
    public static ReadRequest ofPartition(int partition, long cut) {
        return new ReadRequest(partition, new byte[0], null, false, 0, NO_LIMIT, cut, true);
    }

    /** Returns a request for the same rows at {@code minimumCut} or later. */
    public ReadRequest withMinimumCut(long minimumCut) {
        return new ReadRequest(partition, from, to, isReverse, offset, limit, minimumCut, false, context);
    }
}
