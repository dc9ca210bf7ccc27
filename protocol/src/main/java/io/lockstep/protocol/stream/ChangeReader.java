package io.lockstep.protocol.stream;

import io.lockstep.runtime.codec.ByteReader;
import java.util.Arrays;

/** A cursor over a payload in {@link ChangeFormat}. Offsets refer to {@link #payload}. */
public final class ChangeReader {
    private final ByteReader input;
    private int channel;
    private int keyOffset;
    private int keyLength;
    private int valueOffset;
    private int valueLength;
    private long weight;

    public ChangeReader(byte[] payload) {
        input = new ByteReader(payload);
    }

    /** Moves to the next change, or returns false at the end. */
    public boolean next() {
        if (!input.hasRemaining()) {
            return false;
        }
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
