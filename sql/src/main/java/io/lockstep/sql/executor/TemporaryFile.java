package io.lockstep.sql.executor;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that is unlinked when opened, so a crash does not leave its data behind. Reads and writes block. */
public final class TemporaryFile {
    private static final Logger LOG = LoggerFactory.getLogger(TemporaryFile.class);

    /** Each thread keeps a native buffer of the size of its largest transfer. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    /** Spilling must not take the last disk space from the log. */
    private static final long MIN_USABLE_BYTES = 512L << 20;

    private final EventLoop loop;
    private final Disk disk;
    private final String path;
    // Only blocking work uses these two, under this object's lock.
    private @Nullable DiskFile file;
    private boolean isClosed;

    /** A range of the file. */
    public record Block(long position, int length) {}

    /** Call it on {@code loop}. The first write creates the file. */
    public TemporaryFile(EventLoop loop, Disk disk) {
        this.loop = loop;
        this.disk = disk;
        this.path = "spill/" + Long.toHexString(loop.random().nextLong());
    }

    /** Returns what to tell the client about a failed read or write. */
    public static SqlError convertFailure(Throwable cause) {
        return cause instanceof SqlException e
                ? e.error()
                : new SqlError(SqlState.IO_ERROR, "could not use a temporary file: " + cause);
    }

    public Block writeBlock(long position, byte[] bytes) throws IOException {
        if (disk.usableBytes() < MIN_USABLE_BYTES) {
            throw new SqlException(
                    SqlState.DISK_FULL,
                    "cannot extend a temporary file: less than " + MIN_USABLE_BYTES + " bytes of disk space are left");
        }
        for (int offset = 0; offset < bytes.length; offset += MAX_TRANSFER_BYTES) {
            openFile().write(position + offset, wrapPart(bytes, offset));
        }
        return new Block(position, bytes.length);
    }

    public byte[] readBlock(Block block) throws IOException {
        byte[] bytes = new byte[block.length()];
        for (int offset = 0; offset < bytes.length; offset += MAX_TRANSFER_BYTES) {
            getFile().read(block.position() + offset, wrapPart(bytes, offset));
        }
        return bytes;
    }

    /** Frees the disk space in the background. Call it on the loop. */
    public void close() {
        loop.runBlocking(
                () -> {
                    closeFile();
                    return this;
                },
                _ -> {},
                cause -> LOG.warn("Could not close a temporary file", cause));
    }

    private static ByteBuffer wrapPart(byte[] bytes, int offset) {
        return ByteBuffer.wrap(bytes).slice(offset, Math.min(MAX_TRANSFER_BYTES, bytes.length - offset));
    }

    private synchronized DiskFile openFile() throws IOException {
        if (file == null && !isClosed) {
            file = disk.open(path);
            disk.delete(path);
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
