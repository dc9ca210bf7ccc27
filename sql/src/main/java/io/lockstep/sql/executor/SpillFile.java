package io.lockstep.sql.executor;

import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one temporary file of an execution. It is unlinked when opened, so a crash does not leave its data behind. */
final class SpillFile {
    private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);
    private static final int MAX_PENDING_WRITES = 16;
    private static final long MAX_PENDING_BYTES = 1 << 20;
    /** Each thread keeps a native buffer of the size of its largest transfer. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    /** Spilling must not take the last disk space from the log. */
    private static final long MIN_USABLE_BYTES = 512L << 20;

    private final ExecutionTask task;
    private final ExecutionResources resources;
    private long sizeBytes;
    private int pendingWriteCount;
    private long pendingBytes;
    private long fileId;
    private boolean isCloseRequested;
    // Only blocking work uses these two, under this object's lock.
    private @Nullable DiskFile file;
    private boolean isClosed;

    /** A range of the file. */
    record Block(long position, int length) {}

    SpillFile(ExecutionTask task, ExecutionResources resources) {
        this.task = task;
        this.resources = resources;
    }

    boolean isCongested() {
        return pendingWriteCount >= MAX_PENDING_WRITES || pendingBytes >= MAX_PENDING_BYTES;
    }

    Block appendBlock(byte[] bytes) {
        Block block = new Block(sizeBytes, bytes.length);
        if (sizeBytes == 0) {
            fileId = WorkMeter.callOnLoop(() -> resources.loop().random().nextLong());
        }
        sizeBytes += bytes.length;
        pendingWriteCount++;
        pendingBytes += bytes.length;
        task.runBlocking(
                () -> {
                    if (resources.disk().usableBytes() < MIN_USABLE_BYTES) {
                        throw new SqlException(
                                SqlState.DISK_FULL,
                                "cannot extend a temporary file: less than " + MIN_USABLE_BYTES
                                        + " bytes of disk space are left");
                    }
                    for (int offset = 0; offset < bytes.length; offset += MAX_TRANSFER_BYTES) {
                        openFile().write(block.position() + offset, wrapPart(bytes, offset));
                    }
                    return block;
                },
                _ -> {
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
        task.runBlocking(
                () -> {
                    byte[] bytes = new byte[block.length()];
                    for (int offset = 0; offset < bytes.length; offset += MAX_TRANSFER_BYTES) {
                        getFile().read(block.position() + offset, wrapPart(bytes, offset));
                    }
                    return bytes;
                },
                onBytes);
    }

    void close() {
        if (sizeBytes > 0 && !isCloseRequested) {
            isCloseRequested = true;
            resources
                    .loop()
                    .runBlocking(
                            () -> {
                                closeFile();
                                return this;
                            },
                            _ -> {},
                            cause -> LOG.warn("Could not close a temporary file", cause));
        }
    }

    private static ByteBuffer wrapPart(byte[] bytes, int offset) {
        return ByteBuffer.wrap(bytes).slice(offset, Math.min(MAX_TRANSFER_BYTES, bytes.length - offset));
    }

    private synchronized DiskFile openFile() throws IOException {
        if (file == null && !isClosed) {
            String path = "spill/" + Long.toHexString(fileId);
            file = resources.disk().open(path);
            resources.disk().delete(path);
        }
        return getFile();
    }

    private synchronized DiskFile getFile() throws IOException {
        if (file == null || isClosed) {
            throw new ClosedChannelException();
        }
        return file;
    }

    private synchronized void closeFile() throws IOException {
        isClosed = true;
        if (file != null) {
            file.close();
        }
    }
}
