package io.lockstep.protocol.stream;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.CodecException;
import java.util.Arrays;

/** A cursor over a payload in {@link ChangeFormat}. Offsets refer to {@link #payload}. */
public final class ChangeReader {
    /** Four bytes of a varint, of which {@link ByteReader#readVarInt} drops no bit. */
    private static final int MAX_CHANNEL_BITS = 28;

    private final ByteReader input;
    private int changeOffset;
    private int channel;
    private int keyOffset;
    private int keyLength;
    private int valueOffset;
    private int valueLength;
    private long weight;

    public ChangeReader(byte[] payload) {
        this(payload, 0, payload.length);
    }

    public ChangeReader(byte[] bytes, int start, int end) {
        input = new ByteReader(bytes, start, end - start);
    }

    boolean hasNext() {
        return input.hasRemaining();
    }

    /** Like {@link #next} for any bytes. Returns false unless they are a change exactly as {@link ChangeFormat} writes it. */
    boolean tryNextWrittenChange() {
        int start = input.position();
        try {
            if (!next() || channel >>> MAX_CHANNEL_BITS != 0 || weight != (int) weight) {
                return false;
            }
        } catch (CodecException _) {
            return false;
        }
        return input.position() - start
                == ByteWriter.countVarLongBytes(channel)
                        + ByteWriter.countVarLongBytes(keyLength)
                        + keyLength
                        + ByteWriter.countVarLongBytes(valueLength)
                        + valueLength
                        + ByteWriter.countVarLongBytes(2 * (weight ^ (weight >> 63)));
    }

    /** Moves to the next change, or returns false at the end. */
    public boolean next() {
        if (!input.hasRemaining()) {
            return false;
        }
        changeOffset = input.position();
        channel = input.readVarInt();
        keyLength = input.readVarInt();
        keyOffset = input.skip(keyLength);
        valueLength = input.readVarInt();
        valueOffset = input.skip(valueLength);
        weight = input.readSignedVarLong();
        return true;
    }

    public byte[] payload() {
        return input.array();
    }

    public int changeOffset() {
        return changeOffset;
    }

    public int changeLength() {
        return input.position() - changeOffset;
    }

    public int channel() {
        return channel;
    }

    public int keyOffset() {
        return keyOffset;
    }

    public int keyLength() {
        return keyLength;
    }

    public int valueOffset() {
        return valueOffset;
    }

    public int valueLength() {
        return valueLength;
    }

    public long weight() {
        return weight;
    }

    public byte[] copyValue() {
        return Arrays.copyOfRange(payload(), valueOffset, valueOffset + valueLength);
    }
}
