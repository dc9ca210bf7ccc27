package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Rows that are appended to the spill file and then read once, in the same order. */
final class SpillRun implements Operator {
    private static final int BLOCK_BYTES = 64 << 10;

    private final ExecutionTask task;
    private final ArrayDeque<SpillFile.Block> blocks = new ArrayDeque<>();
    private ByteWriter writer = new ByteWriter();
    private ByteReader reader = new ByteReader(new byte[0]);
    private boolean isReadPending;

    SpillRun(ExecutionTask task) {
        this.task = task;
    }

    void appendRow(Object[] row) {
        PackedRows.append(writer, row);
        if (writer.size() >= BLOCK_BYTES) {
            flushBlock();
        }
    }

    void finishWriting() {
        if (writer.size() > 0) {
            flushBlock();
        }
        writer = new ByteWriter();
    }

    private void flushBlock() {
        blocks.add(task.spillFile().appendBlock(writer.toByteArray()));
        writer.reset();
    }

    @Override
    public Object @Nullable [] nextRow() {
        task.chargeWork();
        if (reader.hasRemaining()) {
            int length = reader.readVarInt();
            return RowCodec.decode(reader.array(), reader.skip(length), length);
        }
        if (blocks.isEmpty()) {
            return null;
        }
        if (!isReadPending) {
            task.spillFile().readBlock(blocks.getFirst(), this::onBlockRead);
            isReadPending = true;
        }
        throw new Suspension();
    }

    private void onBlockRead(byte[] bytes) {
        blocks.removeFirst();
        reader = new ByteReader(bytes);
        isReadPending = false;
    }
}
