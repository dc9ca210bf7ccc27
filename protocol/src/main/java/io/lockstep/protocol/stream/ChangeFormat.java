package io.lockstep.protocol.stream;

import io.lockstep.runtime.codec.ByteWriter;
import java.nio.ByteBuffer;

/**
 * The payload of a {@link Frame}: a sequence of (channel, key, value, weight), to be applied in order. The sum of the
 * weights of one (key, value) is never negative. The channels below are those of a stream to a view partition.
 */
public final class ChangeFormat {
    /** The key is the encoded index key and the value is the encoded spine row. Both together identify a row. */
    public static final int SPINE_CHANNEL = 0;

    /**
     * The value is an encoded {@code SqlError}. While its total weight is positive, it fails the reads whose range
     * includes its index key. An empty key fails every read of the partition.
     */
    public static final int ERROR_CHANNEL = 1;

    /**
     * Lookup i uses this channel plus i. The key is the ascending join key. Weight 1 inserts or replaces the encoded
     * value columns, and weight -1 deletes the key.
     */
    public static final int FIRST_LOOKUP_CHANNEL = 2;

    /** A row with a longer index or lookup key becomes an error row. */
    public static final int MAX_KEY_BYTES = 4 << 20;

    /** The error row of a longer index key has this many of its bytes, which a replica may have to keep in memory. */
    public static final int TRUNCATED_KEY_BYTES = 1 << 10;

    public static final ErrorRowCodec ERROR_CODEC = new ErrorRowCodec();

    private ChangeFormat() {}

    public static void writeChange(ByteWriter payload, int channel, byte[] key, byte[] value, long weight) {
        ByteWriter encodedKey = new ByteWriter(key.length);
        encodedKey.writeBytes(key);
        writeChange(payload, channel, encodedKey, value, 0, value.length, weight);
    }

    /** Writes a change whose value is a range of {@code value}. */
    public static void writeChange(
            ByteWriter payload,
            int channel,
            ByteWriter key,
            byte[] value,
            int valueOffset,
            int valueLength,
            long weight) {
        payload.writeVarInt(channel);
        payload.writeVarInt(key.size());
        payload.appendBytes(key.array(), 0, key.size());
        payload.writeVarInt(valueLength);
        payload.appendBytes(value, valueOffset, valueLength);
        payload.writeSignedVarLong(weight);
    }

    /** Returns a payload of one change, which it copies only once. */
    public static byte[] encodeChange(
            int channel, ByteWriter key, byte[] value, int valueOffset, int valueLength, long weight) {
        ByteWriter header = new ByteWriter();
        header.writeVarInt(channel);
        header.writeLengthPrefixed(key.array(), 0, key.size());
        header.writeVarInt(valueLength);
        ByteWriter trailer = new ByteWriter();
        trailer.writeSignedVarLong(weight);
        return ByteBuffer.wrap(new byte[header.size() + valueLength + trailer.size()])
                .put(header.array(), 0, header.size())
                .put(value, valueOffset, valueLength)
                .put(trailer.array(), 0, trailer.size())
                .array();
    }
}
