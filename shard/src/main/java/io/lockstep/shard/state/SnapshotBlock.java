package io.lockstep.shard.state;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.compression.Compressor;

/**
 * The unit of compression in a shard's snapshot. Its content is a sequence of a key, the length of its value, and a part of that value. Only a wide
 * value has several parts, so that no block holds all of it.
 *
 * @param payloadOffset the start of the content, or of its compressed form, in {@code bytes}
 */
record SnapshotBlock(
        int entryCount, End end, int contentLength, boolean isCompressed, byte[] bytes, int payloadOffset) {
    enum End {
        BETWEEN_ENTRIES,
        WITHIN_VALUE,
        OF_SNAPSHOT
    }

    /** Overwrites {@code content}. */
    @SuppressWarnings("EnumOrdinal") // Both ends of a transfer run one release.
    static byte[] encode(int entryCount, End end, ByteWriter content) {
        ByteWriter output = new ByteWriter();
        output.writeVarInt(entryCount);
        output.writeByte(end.ordinal());
        output.writeVarInt(content.size());
        output.writeByte(content.size() > 0 && Compressor.LZ4_ONLY.tryCompress(content, 0) ? 1 : 0);
        output.writeBytes(content.array(), 0, content.size());
        return output.toByteArray();
    }

    @SuppressWarnings("EnumOrdinal")
    static SnapshotBlock decodeHeader(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        return new SnapshotBlock(
                input.readVarInt(),
                End.values()[input.readByte()],
                input.readVarInt(),
                input.readByte() == 1,
                bytes,
                input.skip(0));
    }

    ByteReader readContent() {
        ByteReader payload = new ByteReader(bytes);
        payload.skip(payloadOffset);
        return isCompressed ? new ByteReader(Compressor.LZ4_ONLY.decompress(payload, contentLength)) : payload;
    }
}
