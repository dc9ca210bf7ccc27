package io.lockstep.audit.worker;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.Fragment;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Divides the rows of a {@link Fragment.Exchange} by partition, and writes them to an {@link ExchangeStore} in blocks. */
final class ExchangeWriter implements FragmentSink {
    private final ExchangeStore store;
    private final Fragment.Exchange output;
    private final int[] partitionByShard;
    private final int ownPartition;
    private final boolean acceptsWideRows;
    private final int maxBufferedBytes;
    private final ByteWriter[] buffers;
    private final StoredRows[] storedRows;
    private long bufferedBytes;

    /** {@code heapBytes} bounds the buffers of all partitions together. */
    ExchangeWriter(ExchangeStore store, Fragment.Exchange output, AuditJob.RunFragments job, long heapBytes) {
        this.store = store;
        this.output = output;
        this.partitionByShard = Ints.toArray(job.partitionByShard());
        this.ownPartition = job.partition();
        this.acceptsWideRows = job.isExclusive();
        // A buffer has up to twice the capacity that it uses.
        this.maxBufferedBytes = Ints.checkedCast(heapBytes / 2);
        int partitionCount = Ints.max(partitionByShard) + 1;
        this.buffers =
                Stream.generate(() -> new ByteWriter(0)).limit(partitionCount).toArray(ByteWriter[]::new);
        this.storedRows = Stream.generate(StoredRows::new).limit(partitionCount).toArray(StoredRows[]::new);
    }

    @Override
    public boolean addRow(Object[] row) {
        ByteWriter buffer = buffers[choosePartition(row)];
        int start = buffer.size();
        PackedRows.append(buffer, row.length == output.columnCount() ? row : Arrays.copyOf(row, output.columnCount()));
        if (buffer.size() - start > MAX_NARROW_ROW_BYTES && !acceptsWideRows) {
            throw new SqlException(WIDE_ROW);
        }
        bufferedBytes += buffer.size() - start;
        return bufferedBytes < maxBufferedBytes;
    }

    @Override
    public void flush(boolean isLast, Runnable onFlushed, Consumer<SqlError> onError) {
        long byteCount = bufferedBytes;
        bufferedBytes = 0;
        if (isLast && store.tryRetain(byteCount)) {
            for (int partition = 0; partition < buffers.length; partition++) {
                storedRows[partition].setTail(buffers[partition].toByteArray());
            }
            onFlushed.run();
            return;
        }
        long position = store.allocateRange(byteCount);
        store.runFileAccess(() -> writeBuffers(position), _ -> onFlushed.run(), onError);
    }

    @Override
    public AuditMessage finish() {
        return new AuditMessage.Stored(
                store.addOutput(storedRows),
                Arrays.stream(storedRows).mapToLong(StoredRows::getByteCount).toArray(),
                Arrays.stream(storedRows).map(StoredRows::getChecksum).toList());
    }

    private int choosePartition(Object[] row) {
        return switch (output.keyColumn()) {
            case Fragment.Exchange.FIRST_PARTITION -> 0;
            case Fragment.Exchange.SAME_PARTITION -> ownPartition;
            default -> partitionByShard[KeyCodec.partitionOfValue(row[output.keyColumn()], partitionByShard.length)];
        };
    }

    /** Writes the buffers one after another from {@code position}. */
    private boolean writeBuffers(long position) throws IOException {
        byte[] bytes =
                new byte[Arrays.stream(buffers).mapToInt(ByteWriter::size).sum()];
        int offset = 0;
        for (ByteWriter buffer : buffers) {
            System.arraycopy(buffer.array(), 0, bytes, offset, buffer.size());
            offset += buffer.size();
        }
        store.getFile().writeBlock(position, bytes);
        long blockPosition = position;
        for (int partition = 0; partition < buffers.length; partition++) {
            ByteWriter buffer = buffers[partition];
            storedRows[partition].addBlock(blockPosition, buffer);
            blockPosition += buffer.size();
            buffer.resetAndTrim(Math.min(4 * buffer.size(), 2 * maxBufferedBytes));
        }
        return true;
    }
}
