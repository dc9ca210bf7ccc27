package io.lockstep.protocol.view;

import java.util.List;

/** How a replica writes the rows of a {@link Page}. */
public sealed interface RowEncoding {
    /** Complete PostgreSQL DataRow messages. {@code isBinary} has one element per result column. */
    record DataRows(List<Boolean> isBinary, String timeZoneId) implements RowEncoding {}

    /** {@code PackedRows}, for {@link Page#decodeRows}. */
    record StoredRows() implements RowEncoding {}

    /** Like {@link StoredRows}, but only the rows that {@link RowDigests} assigns to one of {@code buckets}. */
    record BucketRows(int bucketCount, List<Integer> buckets) implements RowEncoding {}

    /**
     * The eight-byte {@link RowDigests#hashRow} of each row. Here and in {@link BucketRows}, a row whose stored index key
     * differs from its columns has one extra field, so that it equals no expected row.
     */
    record RowHashes() implements RowEncoding {}
}
