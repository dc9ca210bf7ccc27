package io.lockstep.pgwire;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.lockstep.runtime.Connection;
import io.lockstep.runtime.codec.ByteWriter;
import java.nio.ByteBuffer;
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

    private final Connection connection;
    private final BufferPool pool;
    private final SessionMemory memory;
    private final SessionMemory.Allocation unflushedMemory;

    /** Output that goes to the socket in parts. The connection is not writable while this has any. */
    private final ArrayDeque<ByteBuffer> backlog = new ArrayDeque<>(0);

    private @Nullable ByteWriter buffer;
    private @Nullable ByteWriter deferred;
    private int flushableBytes;
    private boolean isSendingBacklog;

    /** The start of an unfinished response, which does not need to hold a large buffer while it waits. */
    private byte[] saved = {};

    private int savedByteCount;

    OutputBuffer(Connection connection, BufferPool pool, SessionMemory memory) {
        this.connection = connection;
        this.pool = pool;
        this.memory = memory;
        this.unflushedMemory = memory.createAllocation("unflushed output");
    }

    /** Returns the destination of the next message. It is valid only until control returns to the event loop. */
    public ByteWriter writer() {
        return deferred == null ? acquireBuffer() : deferred;
    }

    private ByteWriter acquireBuffer() {
        if (buffer == null) {
            buffer = pool.acquireOutput();
            if (savedByteCount > 0) {
                buffer.writeBytes(saved, 0, savedByteCount);
                savedByteCount = 0;
            }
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
        addToBacklog(ByteBuffer.wrap(messages, 0, length));
    }

    /** Removes {@code message} if it is the last one and no flush has included it. Returns whether it has. */
    public boolean tryRetract(ByteWriter message) {
        ByteWriter pending = writer();
        int offset = pending.size() - message.size();
        if (offset < (deferred == null ? flushableBytes : 0)
                || !Arrays.equals(pending.array(), offset, pending.size(), message.array(), 0, message.size())) {
            return false;
        }
        pending.setSize(offset);
        return true;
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

    /** Ends {@link #defer} and returns the messages that it held back. Pass them to {@link #releaseDeferred} afterwards. */
    public ByteWriter takeDeferred() {
        ByteWriter taken = requireNonNull(deferred, "no output is deferred");
        deferred = null;
        return taken;
    }

    public void releaseDeferred(ByteWriter messages) {
        pool.release(messages);
    }

    void flush() {
        if (buffer != null) {
            // A client may never ask for the rest, and the protocol allows sending it early.
            boolean sendsAll =
                    buffer.size() - flushableBytes > MAX_SAVED_BYTES && memory.isScarce(buffer.array().length);
            sendPrefix(buffer, sendsAll ? buffer.size() : flushableBytes);
        }
        unflushedMemory.forceResize(buffer == null ? 0 : buffer.array().length);
    }

    private void sendPrefix(ByteWriter flushed, int length) {
        if (length == 0 && flushed.size() > MAX_SAVED_BYTES) {
            return;
        }
        buffer = null;
        flushableBytes = 0;
        if (length < flushed.size()) {
            keepUnfinishedResponse(flushed.array(), length, flushed.size() - length);
        }
        if (length > MAX_WRITE_BYTES || (length > 0 && !backlog.isEmpty())) {
            addToBacklog(ByteBuffer.wrap(flushed.array(), 0, length));
            return;
        }
        if (length > 0) {
            connection.write(flushed.array(), 0, length);
        }
        pool.releaseOutput(flushed);
    }

    private void keepUnfinishedResponse(byte[] messages, int offset, int length) {
        if (length > MAX_SAVED_BYTES) {
            acquireBuffer().writeBytes(messages, offset, length);
        } else {
            saved = Bytes.ensureCapacity(saved, length, 0);
            System.arraycopy(messages, offset, saved, 0, length);
            savedByteCount = length;
        }
    }

    /** Returns whether {@link #sendBacklog} is running. A write may report that the connection is writable again. */
    boolean isSendingBacklog() {
        return isSendingBacklog;
    }

    void sendBacklog() {
        isSendingBacklog = true;
        while (!backlog.isEmpty() && connection.isWritable()) {
            ByteBuffer messages = backlog.getFirst();
            int offset = messages.position();
            int length = Math.min(MAX_WRITE_BYTES, messages.remaining());
            messages.position(offset + length);
            if (!messages.hasRemaining()) {
                memory.release(backlog.removeFirst().capacity());
            }
            connection.write(messages.array(), messages.arrayOffset() + offset, length);
        }
        isSendingBacklog = false;
    }

    private void addToBacklog(ByteBuffer messages) {
        memory.forceReserve(messages.capacity());
        backlog.add(messages);
        sendBacklog();
    }
}
