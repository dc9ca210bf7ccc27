package io.lockstep.audit.worker;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.Fragment;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Computes a {@link Fragment.Digest}. */
final class DigestSink implements FragmentSink {
    private final Fragment.Digest output;
    private final boolean acceptsWideRows;
    private final RowDigests digests;
    private final BitSet sampledBuckets = new BitSet();
    private final List<AuditMessage.ExpectedRow> sampledRows = new ArrayList<>();
    private final SampledRow.Sampler sampler = new SampledRow.Sampler();

    DigestSink(Fragment.Digest output, boolean acceptsWideRows) {
        this.output = output;
        this.acceptsWideRows = acceptsWideRows;
        digests = RowDigests.createEmpty(output.bucketCount() * output.viewPartitionCount());
        output.sampledBuckets().forEach(sampledBuckets::set);
    }

    static long estimateHeapBytes(Fragment.Digest output) {
        return (long) output.bucketCount() * output.viewPartitionCount() * RowDigests.BYTES_PER_BUCKET;
    }

    @Override
    public boolean addRow(Object[] row) {
        if (sampledBuckets.isEmpty()) {
            addToBucket(row, RowDigests.finishRowHash((Long) row[row.length - 1]));
            return true;
        }
        if (!acceptsWideRows && Values.estimateRowBytes(row) > MAX_NARROW_ROW_BYTES) {
            throw new SqlException(WIDE_ROW);
        }
        long rowHash = RowDigests.hashRow(row);
        int bucket = addToBucket(row, rowHash);
        if (sampledBuckets.get(bucket)) {
            sampledRows.add(new AuditMessage.ExpectedRow(bucket, sampler.sampleRow(rowHash, () -> row)));
        }
        return true;
    }

    @Override
    public void flush(boolean isLast, Runnable onFlushed, Consumer<SqlError> onError) {
        onFlushed.run();
    }

    @Override
    public AuditMessage finish() {
        return new AuditMessage.Digested(digests.encode(), sampledRows);
    }

    /** Returns the bucket. */
    private int addToBucket(Object[] row, long rowHash) {
        int partitionCount = output.viewPartitionCount();
        int partition = partitionCount == 1 ? 0 : KeyCodec.partitionOfValue(row[output.keyColumn()], partitionCount);
        int bucket = partition * output.bucketCount() + RowDigests.getBucket(rowHash, output.bucketCount());
        digests.addToBucket(bucket, rowHash, 1);
        return bucket;
    }
}
