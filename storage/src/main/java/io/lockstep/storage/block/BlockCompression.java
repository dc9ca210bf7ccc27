package io.lockstep.storage.block;

import io.lockstep.runtime.codec.ByteWriter;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4FastDecompressor;

/** Compresses single blocks with LZ4. See journal/design/view-capacity.md. Thread-safe. */
final class BlockCompression {
    /** Smaller blocks, such as lookup buckets, shrink little, and a page may load twenty of them. */
    private static final int MIN_BLOCK_BYTES = 512;

    /** A {@link BlockFile} keeps each length in two bytes of memory. */
    private static final int MAX_BLOCK_BYTES = Character.MAX_VALUE;

    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
    private static final LZ4FastDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().fastDecompressor();

    private BlockCompression() {}

    /** Replaces the block from {@code start} to the end of {@code output} by its compressed form, if that saves an eighth. */
    static boolean tryCompress(ByteWriter output, int start) {
        int length = output.size() - start;
        if (length < MIN_BLOCK_BYTES || length > MAX_BLOCK_BYTES) {
            return false;
        }
        int maxLength = COMPRESSOR.maxCompressedLength(length);
        byte[] bytes = output.reserve(maxLength);
        int compressedLength = COMPRESSOR.compress(bytes, start, length, bytes, output.size(), maxLength);
        if (compressedLength > length - length / 8) {
            return false;
        }
        System.arraycopy(bytes, output.size(), bytes, start, compressedLength);
        output.setSize(start + compressedLength);
        return true;
    }

    /** Returns the block of {@code length} bytes whose compressed form is at the start of {@code record}. */
    static byte[] decompress(byte[] record, int length) {
        return DECOMPRESSOR.decompress(record, length);
    }
}
