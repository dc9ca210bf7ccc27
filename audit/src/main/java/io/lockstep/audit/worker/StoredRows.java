package io.lockstep.audit.worker;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.executor.TemporaryFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The bytes that one job has produced for one partition: blocks of a temporary file, and then a tail in memory. */
final class StoredRows {
    private final LongArrayList blockPositions = new LongArrayList();

    /** The number of bytes up to the end of each block. */
    private final LongArrayList blockEnds = new LongArrayList();

    private final CRC32C checksum = new CRC32C();
    private byte[] tail = {};

    /** Records that the file has the content of {@code block} at {@code position}. */
    void addBlock(long position, ByteWriter block) {
        if (block.size() > 0) {
            blockPositions.add(position);
            blockEnds.add(getFileByteCount() + block.size());
            checksum.update(block.array(), 0, block.size());
        }
    }

    void setTail(byte[] bytes) {
        tail = bytes;
        checksum.update(bytes);
    }

    long getByteCount() {
        return getFileByteCount() + tail.length;
    }

    int getChecksum() {
        return (int) checksum.getValue();
    }

    long getFileByteCount() {
        return blockEnds.isEmpty() ? 0 : blockEnds.getLong(blockEnds.size() - 1);
    }

    /** Returns a range that starts at or after {@link #getFileByteCount}. */
    byte[] copyFromTail(long offset, int length) {
        int start = (int) (offset - getFileByteCount());
        return Arrays.copyOfRange(tail, start, start + length);
    }

    /** Blocks. */
    byte[] readRange(TemporaryFile file, long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        int searchResult = Arrays.binarySearch(blockEnds.elements(), 0, blockEnds.size(), offset);
        for (int block = Math.abs(searchResult + 1); block < blockEnds.size() && bytes.hasRemaining(); block++) {
            long start = offset + bytes.position();
            long blockStart = block == 0 ? 0 : blockEnds.getLong(block - 1);
            int count = (int) Math.min(bytes.remaining(), blockEnds.getLong(block) - start);
            bytes.put(
                    file.readBlock(new TemporaryFile.Block(blockPositions.getLong(block) + start - blockStart, count)));
        }
        if (bytes.hasRemaining()) {
            bytes.put(copyFromTail(offset + bytes.position(), bytes.remaining()));
        }
        return bytes.array();
    }
}
