package io.lockstep.sql.executor;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.executor.TemporaryFile.Block;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The one temporary file of an execution. */
final class SpillFile {
    private static final int MAX_PENDING_WRITES = 16;
    private static final long MAX_PENDING_BYTES = 1 << 20;

    private final ExecutionTask task;
    private final ExecutionResources resources;
    private long sizeBytes;
    private int pendingWriteCount;
    private long pendingBytes;
    private boolean isCloseRequested;
    private @Nullable TemporaryFile file;

    SpillFile(ExecutionTask task, ExecutionResources resources) {
        this.task = task;
        this.resources = resources;
    }

    boolean isCongested() {
        return pendingWriteCount >= MAX_PENDING_WRITES || pendingBytes >= MAX_PENDING_BYTES;
    }

    Block appendBlock(byte[] bytes) {
        Block block = new Block(sizeBytes, bytes.length);
        if (file == null) {
            file = WorkMeter.callOnLoop(() -> new TemporaryFile(resources.loop(), resources.disk()));
        }
        TemporaryFile target = file;
        sizeBytes += bytes.length;
        pendingWriteCount++;
        pendingBytes += bytes.length;
        task.runBlocking(() -> target.writeBlock(block.position(), bytes), _ -> {
            pendingWriteCount--;
            pendingBytes -= block.length();
        });
        return block;
    }

    /** Starts reading {@code block}, or suspends until all writes have completed. */
    void readBlock(Block block, Consumer<byte[]> onBytes) {
        if (pendingWriteCount > 0) {
            throw new Suspension();
        }
        TemporaryFile source = requireNonNull(file);
        task.runBlocking(() -> source.readBlock(block), onBytes);
    }

    void close() {
        if (file != null && !isCloseRequested) {
            isCloseRequested = true;
            file.close();
        }
    }
}
