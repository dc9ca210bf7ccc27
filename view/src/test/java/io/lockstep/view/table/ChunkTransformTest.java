package io.lockstep.view.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.storage.compression.Compressor;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkTransformTest {
    private final Random random = new Random(1);
    private final Compressor compressor = new Compressor(new ChunkTransform());

    @Test
    void storesAChunkOfOrdersInLessThanAThird() {
        byte[] chunk = createChunk(40, 0);

        assertThat(compressAndCheck(chunk)).isLessThan(chunk.length / 3);
    }

    @Test
    void compressesDistinctTextsToo() {
        byte[] chunk = createChunk(40, 30);

        assertThat(compressAndCheck(chunk)).isLessThan(chunk.length / 3);
    }

    /** An overflow block holds arbitrary bytes, which may resemble a chunk. */
    @Test
    void restoresAChunkWithAnyByteChanged() {
        for (int round = 0; round < 20_000; round++) {
            byte[] chunk = createChunk(random.nextInt(1, 16), random.nextInt(2) * 30);
            chunk[random.nextInt(chunk.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(2) << 7);
            compressAndCheck(chunk);
        }
    }

    private byte[] createChunk(int rowCount, int noteWordCount) {
        var chunk = new ByteWriter();
        BlockFormat.startBlock(chunk, 1, 1, 1000);
        chunk.writeShort(0x10FF);
        int gapStart = chunk.size();
        for (long i = 0, orderId = 1L << 40; i < rowCount; i++, orderId += random.nextInt(1 << 16)) {
            byte[] key = KeyCodec.encode(123_456L, orderId);
            String note = noteWordCount == 0 ? "delivered" : i + " word".repeat(noteWordCount);
            byte[] row = RowCodec.encode(new Object[] {123_456L, orderId, note, random.nextLong(20_000)});
            long firstCut = random.nextInt(3) * 500L;
            EntryCursor.writeHeader(chunk, key.length, row.length, i == 3 ? 200 : 1, firstCut);
            chunk.writeBytes(key);
            chunk.writeBytes(row);
            EntryCursor.writeFirstCut(chunk, firstCut);
        }
        BlockFormat.finishBlock(chunk, gapStart, gapStart);
        return chunk.toByteArray();
    }

    /** Returns the stored size. */
    private int compressAndCheck(byte[] block) {
        var output = new ByteWriter(0);
        output.writeBytes(block);
        byte[] restored = compressor.tryCompress(output, 0)
                ? compressor.decompress(new ByteReader(output.toByteArray()), block.length)
                : output.toByteArray();
        assertThat(restored).isEqualTo(block);
        return output.size();
    }
}
