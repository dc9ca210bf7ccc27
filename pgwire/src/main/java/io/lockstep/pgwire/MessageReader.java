package io.lockstep.pgwire;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable cursor over the body of one frontend message. A malformed body gives SQLSTATE 08P01. */
public final class MessageReader {
    private static final byte[] EMPTY = {};
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private byte[] array = EMPTY;
    private int position;
    private int limit;

    public void wrap(byte[] bytes, int offset, int length) {
        array = bytes;
        position = offset;
        limit = offset + length;
    }

    /** Returns a reader of the last {@code length} bytes of the message, which stays valid after its dispatch. */
    MessageReader detach(int length) {
        MessageReader detached = new MessageReader();
        if (length > InputBuffer.LARGE_MESSAGE_BYTES) {
            detached.wrap(array, limit - length, length);
        } else {
            detached.wrap(Arrays.copyOfRange(array, limit - length, limit), 0, length);
        }
        return detached;
    }

    /** Moves back to where {@code length} bytes of the message remain. */
    void rewind(int length) {
        position = limit - length;
    }

    /** Drops the reference to the input buffer, so that an idle connection does not retain it. */
    void clear() {
        wrap(EMPTY, 0, 0);
    }

    public byte[] array() {
        return array;
    }

    public int remaining() {
        return limit - position;
    }

    /** Advances by {@code byteCount} and returns the previous offset in {@link #array}. */
    public int skip(int byteCount) {
        if (byteCount < 0 || byteCount > remaining()) {
            throw createViolation("insufficient data left in message");
        }
        position += byteCount;
        return position - byteCount;
    }

    public byte readByte() {
        return array[skip(1)];
    }

    public int readUnsignedShort() {
        int offset = skip(Short.BYTES);
        return (array[offset] & 0xFF) << 8 | (array[offset + 1] & 0xFF);
    }

    public int readInt() {
        return getInt(array, skip(Integer.BYTES));
    }

    /** Reads a zero-terminated string. */
    public String readString() {
        return readString(null);
    }

    /** Like {@link #readString()}, through {@code cache} if it is present. */
    String readString(@Nullable StringCache cache) {
        for (int end = position; end < limit; end++) {
            if (array[end] == 0) {
                int start = position;
                position = end + 1;
                if (end == start) {
                    return "";
                }
                return cache == null
                        ? ValueDecoder.decodeUtf8(array, start, end - start)
                        : cache.decodeUtf8(array, start, end - start);
            }
        }
        throw createViolation("invalid string in message");
    }

    public String readString(int length) {
        return ValueDecoder.decodeUtf8(array, skip(length), length);
    }

    public void expectEnd() {
        if (position != limit) {
            throw createViolation("invalid message format: " + remaining() + " trailing bytes");
        }
    }

    public static int getInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static SqlException createViolation(String message) {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
    }
}
