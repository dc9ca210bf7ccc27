package io.lockstep.pgwire;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.Connection;
import io.lockstep.runtime.codec.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The unsent backend messages of one connection. As in PostgreSQL, they stay buffered until the protocol requires a
 * flush, so a request costs one socket write even if it completes asynchronously.
 */
public final class OutputBuffer {
    private static final int FULL_BYTES = 128 << 10;
    private static final int MAX_WRITE_BYTES = 512 << 10;
    private static final int MAX_SAVED_BYTES = 1024;
    private static final byte[] NO_BYTES = {};

    private final Connection connection;
    private final BufferPool pool;
    private final SessionMemory memory;

    /** Output that goes to the socket in parts. The connection is not writable while this has any. */
    private final ArrayDeque<ByteBuf> backlog = new ArrayDeque<>(0);

    private @Nullable ByteWriter buffer;
    private @Nullable ByteWriter deferred;
    private int flushableBytes;
    private boolean isSendingBacklog;

    /** The start of an unfinished response, which does not need to hold a large buffer while it waits. */
    private byte[] savedBytes = NO_BYTES;

    OutputBuffer(Connection connection, BufferPool pool, SessionMemory memory) {
        this.connection = connection;
        this.pool = pool;
        this.memory = memory;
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

    /** Appends {@code messages}, which the caller must not change afterwards, because large ones are not copied. */
    public void appendMessages(byte[] messages, int length) {
        if (length <= MAX_WRITE_BYTES || deferred != null) {
            writer().writeBytes(messages, 0, length);
            return;
        }
        requestFlush();
        flush();
        addToBacklog(Unpooled.wrappedBuffer(messages, 0, length));
    }

    public boolean isFull() {
        return (buffer != null && buffer.size() >= FULL_BYTES) || !backlog.isEmpty();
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
        if (flushableBytes > MAX_WRITE_BYTES || (flushableBytes > 0 && !backlog.isEmpty())) {
            ByteBuf messages = Unpooled.wrappedBuffer(buffer.array(), 0, flushableBytes);
            savedBytes = Arrays.copyOfRange(buffer.array(), flushableBytes, buffer.size());
            buffer = null;
            flushableBytes = 0;
            addToBacklog(messages);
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

    /** Returns whether {@link #sendBacklog} is running. A write may report that the connection is writable again. */
    boolean isSendingBacklog() {
        return isSendingBacklog;
    }

    void sendBacklog() {
        isSendingBacklog = true;
        while (!backlog.isEmpty() && connection.isWritable()) {
            ByteBuf messages = backlog.getFirst();
            ByteBuf part = messages.readRetainedSlice(Math.min(MAX_WRITE_BYTES, messages.readableBytes()));
            if (!messages.isReadable()) {
                memory.release(backlog.removeFirst().capacity());
            }
            connection.write(part);
        }
        isSendingBacklog = false;
    }

    private void addToBacklog(ByteBuf messages) {
        memory.forceReserve(messages.capacity());
        backlog.add(messages);
        sendBacklog();
    }
}
