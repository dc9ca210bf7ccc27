package io.lockstep.runtime.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws {@link CodecException}. */
public final class ByteReader {
    private final byte[] array;
    private final int limit;
    private int position;
    private @Nullable List<byte[]> attachments;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.position = Objects.checkFromIndexSize(offset, length, array.length);
        this.limit = offset + length;
    }

    public byte[] array() {
        return array;
    }

    /** Returns the offset of the next byte in {@link #array}. */
    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Advances by {@code byteCount} and returns the previous position. */
    public int skip(int byteCount) {
        int start = position;
        position = getOffsetAfter(byteCount);
        return start;
    }

    void rewindTo(int earlierPosition) {
        position = earlierPosition;
    }

    int getOffsetAfter(int byteCount) {
        if (byteCount < 0 || byteCount > remaining()) {
            throw new CodecException("cannot read " + byteCount + " bytes: " + remaining() + " remain");
        }
        return position + byteCount;
    }

    public byte readByte() {
        return array[skip(1)];
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public short readShort() {
        return (short) ByteWriter.SHORTS.get(array, skip(Short.BYTES));
    }

    public int readInt() {
        return (int) ByteWriter.INTS.get(array, skip(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONGS.get(array, skip(Long.BYTES));
    }

    public int readVarInt() {
        return (int) readVarLong();
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new CodecException("variable-length integer before offset " + position + " exceeds 64 bits");
    }

    public long readSignedVarLong() {
        long zigzag = readVarLong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    public byte[] readBytes(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(array, start, start + length);
    }

    public byte[] readLengthPrefixed() {
        return readBytes(readVarInt());
    }

    /** Supplies the arrays that {@link ByteWriter#setAttachments} collected. */
    public void setAttachments(Collection<byte[]> source) {
        attachments = List.copyOf(source);
    }

    List<byte[]> attachments() {
        return attachments == null ? List.of() : attachments;
    }

    public String readString() {
        int length = readVarInt();
        return new String(array, skip(length), length, UTF_8);
    }
}
