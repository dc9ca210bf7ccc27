package io.lockstep.protocol.audit;

import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.List;

/** A part of a view's query without an exchange. It reads either one table or the outputs of other fragments. */
public record Fragment(Plan plan, Output output) {
    private static final String INPUT_PREFIX = "input ";

    /** What becomes of the rows of a fragment. */
    public sealed interface Output {}

    /**
     * Stores the first {@code columnCount} values of each row for the partition that its key selects.
     *
     * @param keyColumn a column of the plan, {@link #FIRST_PARTITION} or {@link #SAME_PARTITION}
     */
    public record Exchange(int columnCount, int keyColumn) implements Output {
        public static final int FIRST_PARTITION = -1;
        public static final int SAME_PARTITION = -2;
    }

    /**
     * Digests the rows of a view. Without {@code sampledBuckets}, the last value of a row is the sum of its field hashes.
     *
     * @param keyColumn the column that selects the view partition
     * @param bucketCount the buckets of each view partition; those of all partitions are numbered consecutively
     * @param sampledBuckets the buckets whose rows are returned
     */
    public record Digest(int keyColumn, int viewPartitionCount, int bucketCount, List<Integer> sampledBuckets)
            implements Output {}

    /** Returns a leaf that reads the input with {@code index}. */
    public static Plan scanInput(int index, List<SqlType> types) {
        return Plans.scanIntermediateResult(INPUT_PREFIX + index, types);
    }

    /** Returns the index of a result of {@link #scanInput}. */
    public static int getInputIndex(Plan.Scan scan) {
        return Integer.parseInt(scan.name().substring(INPUT_PREFIX.length()));
    }
}
