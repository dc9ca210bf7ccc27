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

    public static final ErrorRowCodec ERROR_CODEC = new ErrorRowCodec();

    private ChangeFormat() {}

    public static void writeChange(ByteWriter payload, int channel, byte[] key, byte[] value, long weight) {
        writeChange(payload, channel, key, key.length, value, value.length, weight);
    }

    /** Writes a change whose key and value are prefixes of the given arrays. */
    public static void writeChange(
            ByteWriter payload, int channel, byte[] key, int keyLength, byte[] value, int valueLength, long weight) {
        payload.writeVarInt(channel);
        payload.writeVarInt(keyLength);
        payload.appendBytes(key, 0, keyLength);
        payload.writeVarInt(valueLength);
        payload.appendBytes(value, 0, valueLength);
        payload.writeSignedVarLong(weight);
    }

    /** Returns a payload of one change, which it copies only once. */
    public static byte[] encodeChange(int channel, ByteWriter key, ByteWriter value, long weight) {
        ByteWriter header = new ByteWriter();
        header.writeVarInt(channel);
        header.writeLengthPrefixed(key.array(), 0, key.size());
        header.writeVarInt(value.size());
        ByteWriter trailer = new ByteWriter();
        trailer.writeSignedVarLong(weight);
        return ByteBuffer.wrap(new byte[header.size() + value.size() + trailer.size()])
                .put(header.array(), 0, header.size())
                .put(value.array(), 0, value.size())
                .put(trailer.array(), 0, trailer.size())
                .array();
    }
}
