package io.lockstep.storage.compression;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4FastDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * Compresses bytes with a {@link Transform} that knows their format, and then with LZ4 if much remains, such as text. Thread-safe.
 *
 * <pre>
 * compressed   varint: the length before LZ4, or 0 without it, times 2, plus 1 if the transform was applied; the bytes
 * </pre>
 */
public final class Compressor {
    public static final Compressor LZ4_ONLY = new Compressor(null);

    /** Less, such as a lookup bucket of which a page may load twenty, shrinks little. */
    private static final int MIN_BYTES = 512;

    /** Larger inputs have a wide value, and their working memory would need a reservation. */
    private static final int MAX_BYTES = 512 << 10;

    private static final LZ4Compressor LZ4_COMPRESSOR =
            LZ4Factory.fastestInstance().fastCompressor();
    private static final LZ4FastDecompressor LZ4_DECOMPRESSOR =
            LZ4Factory.fastestInstance().fastDecompressor();

    /** A lossless encoding for one format. */
    public interface Transform {
        /** Returns false if the range, which may hold any bytes, does not have the format. */
        boolean tryEncode(byte[] bytes, int start, int end, ByteWriter output);

        /** Ignores any bytes after the encoding. */
        void decode(ByteReader input, ByteWriter output);
    }

    private final @Nullable Transform transform;

    public Compressor(@Nullable Transform transform) {
        this.transform = transform;
    }

    /** Replaces the bytes from {@code start} to the end of {@code output} by their compressed form, if that saves an eighth. */
    public boolean tryCompress(ByteWriter output, int start) {
        int length = output.size() - start;
        if (length < MIN_BYTES || length > MAX_BYTES) {
            return false;
        }
        int maxLength = length - length / 8;
        var encoded = new ByteWriter(length / 2);
        boolean isTransformed = transform != null
                && transform.tryEncode(output.array(), start, output.size(), encoded)
                && encoded.size() < length;
        int encodedLength = isTransformed ? encoded.size() : length;
        byte[] compressed = encodedLength <= length / 2
                ? null
                : LZ4_COMPRESSOR.compress(
                        isTransformed ? encoded.array() : output.array(), isTransformed ? 0 : start, encodedLength);
        if (compressed != null && compressed.length <= encodedLength - encodedLength / 8) {
            output.setSize(start);
            output.writeVarInt(2 * encodedLength + (isTransformed ? 1 : 0));
            output.writeBytes(compressed);
            return true;
        }
        if (encodedLength > maxLength) {
            return false;
        }
        output.setSize(start);
        output.writeVarInt(1);
        output.writeBytes(encoded.array(), 0, encodedLength);
        return true;
    }

    /** Returns the {@code length} bytes whose compressed form is next in {@code input}. It ignores what follows that. */
    public byte[] decompress(ByteReader input, int length) {
        int header = input.readVarInt();
        byte[] expanded = header < 2 ? null : LZ4_DECOMPRESSOR.decompress(input.array(), input.position(), header / 2);
        if (expanded != null && header % 2 == 0) {
            return expanded;
        }
        var output = new ByteWriter(length + 2 * Long.BYTES);
        requireNonNull(transform).decode(expanded == null ? input : new ByteReader(expanded), output);
        return Arrays.copyOf(output.array(), length);
    }
}
