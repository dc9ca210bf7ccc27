package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.lockstep.gateway.session.Session;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.async.LoopFuture;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the output of a {@link RowSorter} to a {@link BatchQueue}, in whole shard key values. */
final class ValueAssembler {
    /** Scarce memory makes the buffer spill before it exceeds this size, unless a row is wide. So it need not fail the write. */
    private static final long MAX_GUARANTEED_BYTES = 1 << 20;

    /** Once a value needs several requests anyway, smaller parts save memory. */
    private static final int LATER_PART_DIVISOR = 8;

    private final Session session;
    private final BatchQueue batches;
    private final long maxBufferBytes;
    private final SessionMemory.Allocation memory;

    // About the current value. The spilled rows precede the fragments.
    private final List<byte[]> fragments = new ArrayList<>();
    private byte[] shardKey = {};
    private long bufferBytes;
    private boolean endsWithWholeRow;
    private @Nullable SpilledRows spilledRows;

    /** A value goes to disk once it exceeds {@code maxBufferBytes}, or earlier if memory is scarce. */
    ValueAssembler(Session session, BatchQueue batches, long maxBufferBytes) {
        this.session = session;
        this.batches = batches;
        this.maxBufferBytes = maxBufferBytes;
        this.memory = session.connection().memory().createAllocation("the rows of a write");
    }

    LoopFuture<Void> commitRows(RowSorter sorter) {
        return sorter.drainFragments(this::addFragment)
                .thenCompose(_ -> finishValue())
                .thenCompose(_ -> batches.flush())
                .whenComplete((_, _) -> {
                    memory.release();
                    closeSpilledRows();
                });
    }

    private LoopFuture<Void> addFragment(byte[] fragmentKey, byte[] bytes, boolean endsRow) {
        LoopFuture<Void> preparation = !Arrays.equals(fragmentKey, shardKey)
                ? finishValue()
                : endsWithWholeRow && isBufferFull() ? spillBuffer() : LoopFuture.DONE;
        return preparation.thenRun(() -> {
            shardKey = fragmentKey;
            fragments.add(bytes);
            bufferBytes += bytes.length;
            endsWithWholeRow = endsRow;
            reserveMemory();
        });
    }

    private void reserveMemory() {
        long heldBytes = batches.getPendingBytes()
                + Math.max(bufferBytes, spilledRows == null ? 0 : spilledRows.getMaxPartBytes());
        long reservedBytes = heldBytes - heldBytes % RowStreamWriter.MEMORY_STEP_BYTES;
        if (bufferBytes <= MAX_GUARANTEED_BYTES) {
            memory.forceResize(reservedBytes);
        } else {
            memory.resize(reservedBytes);
        }
    }

    private boolean isBufferFull() {
        return bufferBytes >= (spilledRows == null ? maxBufferBytes : maxBufferBytes / LATER_PART_DIVISOR)
                || BatchQueue.isMemoryScarce(session, bufferBytes, bufferBytes);
    }

    private LoopFuture<Void> finishValue() {
        if (spilledRows != null) {
            return spillBuffer()
                    .thenCompose(_ -> batches.commitSpilledRows(requireNonNull(spilledRows)))
                    .thenRun(this::closeSpilledRows);
        }
        return fragments.isEmpty() ? LoopFuture.DONE : batches.addPackedRows(shardKey, takeBuffer());
    }

    private LoopFuture<Void> spillBuffer() {
        SpilledRows target = spilledRows == null ? new SpilledRows(session, shardKey) : spilledRows;
        spilledRows = target;
        return target.appendPart(takeBuffer());
    }

    private byte[] takeBuffer() {
        byte[] packedRows = Bytes.concat(fragments.toArray(byte[][]::new));
        fragments.clear();
        bufferBytes = 0;
        return packedRows;
    }

    private void closeSpilledRows() {
        if (spilledRows != null) {
            spilledRows.close();
            spilledRows = null;
        }
    }
}
