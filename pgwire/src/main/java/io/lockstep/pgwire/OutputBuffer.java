package io.lockstep.pgwire;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.Connection;
import io.lockstep.runtime.codec.ByteWriter;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The unsent backend messages of one connection. As in PostgreSQL, they stay buffered until the protocol requires a
 * flush, so a request costs one socket write even if it completes asynchronously.
 */
public final class OutputBuffer {
    private static final int FULL_BYTES = 128 << 10;
    private static final int MAX_SAVED_BYTES = 1024;
    private static final byte[] NO_BYTES = {};

    private final Connection connection;
    private final BufferPool pool;
    private @Nullable ByteWriter buffer;
    private @Nullable ByteWriter deferred;
    private int flushableBytes;

    /** The start of an unfinished response, which does not need to hold a large buffer while it waits. */
    private byte[] savedBytes = NO_BYTES;

    OutputBuffer(Connection connection, BufferPool pool) {
        this.connection = connection;
        this.pool = pool;
    }

    /** Returns the destination of the next message. It is valid only until control returns to the event loop. */
    public ByteWriter writer() {
        return deferred == null ? acquireBuffer() : deferred;
    }

    private ByteWriter acquireBuffer() {
        if (buffer == null) {
            buffer = pool.acquireOutput();
            buffer.writeBytes(savedBytes);
            savedBytes = NO_BYTES;
        }
        return buffer;
    }

    /** Sends the messages so far, except deferred ones, at the end of the current read round. */
    public void requestFlush() {
        flushableBytes = acquireBuffer().size();
    }

    public boolean isFull() {
        return buffer != null && buffer.size() >= FULL_BYTES;
    }

    /**
     * Holds back later messages, because they follow a result that is not known yet.
     *
     * @return the offset in {@link #takeDeferred} at which that result belongs
     */
    public int defer() {
        if (deferred == null) {
            deferred = pool.acquire();
        }
        return deferred.size();
    }

    public int deferredBytes() {
        return deferred == null ? 0 : deferred.size();
    }

    /** Ends {@link #defer} and returns the messages that it held back. */
    public byte[] takeDeferred() {
        ByteWriter taken = requireNonNull(deferred, "no output is deferred");
        deferred = null;
        byte[] bytes = taken.toByteArray();
        pool.release(taken);
        return bytes;
    }

    void flush() {
        if (buffer == null) {
            return;
        }
        ByteBuf bytes = flushableBytes == 0
                ? null
                : connection.allocate(flushableBytes).writeBytes(buffer.array(), 0, flushableBytes);
        int remainingBytes = buffer.size() - flushableBytes;
        if (remainingBytes <= MAX_SAVED_BYTES) {
            savedBytes =
                    remainingBytes == 0 ? NO_BYTES : Arrays.copyOfRange(buffer.array(), flushableBytes, buffer.size());
            pool.releaseOutput(buffer);
            buffer = null;
        } else if (flushableBytes > 0) {
            System.arraycopy(buffer.array(), flushableBytes, buffer.array(), 0, remainingBytes);
            buffer.setSize(remainingBytes);
        }
        flushableBytes = 0;
        if (bytes != null) {
            connection.write(bytes);
        }
    }
}
