package io.lockstep.pgwire;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.netty.buffer.ByteBuf;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Splits the bytes of one connection into frontend messages. */
final class InputBuffer {
    /** Returned by {@link #readMessage} until a whole message has arrived. */
    static final int INCOMPLETE = -1;

    static final int LARGE_MESSAGE_BYTES = 256 << 10;

    private static final int MAX_SHORT_BYTES = 4096;
    private static final int MAX_SHORT_REQUEST_COUNT = 2;
    private static final int MAX_CAPACITY_PER_BYTE = 8;
    private static final int MAX_READ_BYTES = 64 << 10;

    private final BufferPool pool;
    private final SessionMemory memory;

    /** The buffer between two turns, unless {@link #reservedBytes} counts it. */
    private final SessionMemory.Allocation remainderMemory;

    private @Nullable ByteWriter buffer;
    private int position;
    private int reservedBytes;

    /** The size of the incomplete message, while {@link #reservedBytes} counts it. */
    private int largeMessageBytes;

    /** The rest of a message that is discarded as it arrives. */
    private int skippedBytes;

    private @Nullable SqlException refusal;

    InputBuffer(BufferPool pool, SessionMemory memory) {
        this.memory = memory;
        this.remainderMemory = memory.createAllocation("unprocessed messages");
        this.pool = pool;
    }

    void append(ByteBuf bytes) {
        if (skippedBytes > 0) {
            int length = Math.min(skippedBytes, bytes.readableBytes());
            bytes.skipBytes(length);
            skippedBytes -= length;
        }
        if (buffer == null) {
            buffer = pool.acquire();
        } else if (position >= size()) {
            int size = size();
            System.arraycopy(buffer.array(), position, buffer.array(), 0, size);
            buffer.setSize(size);
            position = 0;
        }
        int length = bytes.readableBytes();
        if (hasReservation() && buffer.size() + length > buffer.array().length) {
            // Doubling alone could leave the message in an array of twice its size, which no pool would count.
            ByteWriter grown = new ByteWriter(
                    Math.clamp(largeMessageBytes, size(), 2 * size()) + Math.max(length, MAX_READ_BYTES));
            grown.writeBytes(buffer.array(), position, size());
            buffer = grown;
            position = 0;
        }
        bytes.readBytes(buffer.reserve(length), buffer.size(), length);
        buffer.setSize(buffer.size() + length);
    }

    int size() {
        return buffer == null ? 0 : buffer.size() - position;
    }

    /** Points {@code body} at the next message and returns its type, which is 0 unless {@code hasType}. Check {@link #takeRefusal} before reading the body. */
    int readMessage(boolean hasType, int maxLength, MessageReader body) {
        int typeBytes = hasType ? 1 : 0;
        if (buffer == null || size() < typeBytes + Integer.BYTES) {
            return INCOMPLETE;
        }
        byte[] array = buffer.array();
        int length = MessageReader.getInt(array, position + typeBytes);
        if (length < Integer.BYTES) {
            throw MessageReader.createViolation("invalid message length " + length);
        }
        if (length > maxLength) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "message of " + length + " bytes exceeds the limit of " + maxLength + " bytes");
        }
        int type = hasType ? array[position] & 0xFF : 0;
        if (size() < typeBytes + length) {
            if (tryReserveMemory()) {
                largeMessageBytes = typeBytes + length;
                return INCOMPLETE;
            }
            refusal = memory.createExhaustedError(length, "a message");
            skippedBytes = typeBytes + length - size();
            position = buffer.size();
        } else {
            body.wrap(array, position + typeBytes + Integer.BYTES, length - Integer.BYTES);
            position += typeBytes + length;
        }
        releaseReservation();
        if (length > LARGE_MESSAGE_BYTES) {
            // The message keeps the array, so that it can be decoded off the loop without a copy.
            int remainingBytes = size();
            buffer = pool.acquire();
            buffer.writeBytes(array, position, remainingBytes);
            position = 0;
        }
        return type;
    }

    /** Returns the error for the last message if it was discarded for lack of memory. */
    @Nullable
    SqlException takeRefusal() {
        SqlException taken = refusal;
        refusal = null;
        return taken;
    }

    /** Points {@code body} at each complete message in turn, without consuming any, until {@code visitor} rejects a type. */
    void peekMessages(MessageReader body, IntPredicate visitor) {
        for (int offset = position, length; (length = peekLength(offset)) != INCOMPLETE; offset += 1 + length) {
            byte[] array = requireNonNull(buffer).array();
            body.wrap(array, offset + 1 + Integer.BYTES, length - Integer.BYTES);
            if (!visitor.test(array[offset])) {
                return;
            }
        }
    }

    boolean hasMessageAfterSync() {
        return isSyncNext() && peekLength(position + 1 + Integer.BYTES) != INCOMPLETE;
    }

    boolean isSyncNext() {
        return peekLength(position) != INCOMPLETE && requireNonNull(buffer).array()[position] == 'S';
    }

    /** Returns whether the input is small and has few requests, each of which ends with a Sync or a Query message. */
    boolean isShort() {
        if (size() > MAX_SHORT_BYTES) {
            return false;
        }
        int requestCount = 0;
        for (int offset = position, length; (length = peekLength(offset)) != INCOMPLETE; offset += 1 + length) {
            byte type = requireNonNull(buffer).array()[offset];
            if ((type == 'S' || type == 'Q') && ++requestCount > MAX_SHORT_REQUEST_COUNT) {
                return false;
            }
        }
        return true;
    }

    /** Returns the length field of the message at {@code offset}, or {@link #INCOMPLETE} also if it is invalid or large. */
    private int peekLength(int offset) {
        if (buffer == null || buffer.size() - offset <= Integer.BYTES) {
            return INCOMPLETE;
        }
        int length = MessageReader.getInt(buffer.array(), offset + 1);
        return length < Integer.BYTES || length >= buffer.size() - offset || length > LARGE_MESSAGE_BYTES
                ? INCOMPLETE
                : length;
    }

    /** Frees the buffer, or counts it while it has unprocessed input. Returns false if the node cannot hold that input. */
    boolean tryRetainRemainder() {
        if (buffer == null) {
            return true;
        }
        int size = size();
        if (size == 0 || buffer.array().length > Math.max(MAX_SHORT_BYTES, MAX_CAPACITY_PER_BYTE * size)) {
            ByteWriter oversized = buffer;
            buffer = size == 0 ? null : new ByteWriter(size);
            if (buffer != null) {
                buffer.writeBytes(oversized.array(), position, size);
            }
            pool.release(oversized);
            position = 0;
        }
        long remainderBytes = buffer == null || hasReservation() ? 0 : buffer.array().length;
        remainderMemory.forceResize(remainderBytes);
        return remainderBytes <= MAX_SHORT_BYTES || !memory.isOvercommitted();
    }

    boolean hasReservation() {
        return reservedBytes > 0;
    }

    private void releaseReservation() {
        if (reservedBytes > 0) {
            memory.release(reservedBytes);
            reservedBytes = 0;
        }
    }

    /** Reserves what has arrived, so that a header alone takes nothing from other clients. */
    private boolean tryReserveMemory() {
        if (size() > LARGE_MESSAGE_BYTES) {
            if (!memory.tryReserve(size() - reservedBytes)) {
                return false;
            }
            reservedBytes = size();
        }
        return true;
    }
}
