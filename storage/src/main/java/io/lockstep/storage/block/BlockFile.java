package io.lockstep.storage.block;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
import io.lockstep.storage.compression.Compressor;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of blocks in ascending id order, with its index in memory. Thread-safe and blocking.
 *
 * <pre>
 * file     record for each block, index record, int offset of the index record
 * record   content, int CRC-32C of the content XOR the hash of the id (of the file number, for the index)
 * index    long complement of the first id, then for each block: varint distance from the first id, varint end offset of
 *          its record, varint length after decompression or 0 if the content is not compressed
 * </pre>
 *
 * Earlier releases compressed no block. Their index has the first id itself, which is not negative, and no lengths.
 */
final class BlockFile {
    static final String NAME_PREFIX = "blocks-";

    /** Each uncompressed length takes two bytes of memory. */
    static final int MAX_COMPRESSED_BLOCK_BYTES = Character.MAX_VALUE;

    private final DiskFile file;
    private final String path;
    private final Compressor compressor;
    private final long number;
    private final long firstId;
    private final int[] idDistances;
    private final int[] endOffsets;

    /** For each block up to the last compressed one, its length after decompression, or 0. */
    private final char[] uncompressedLengths;

    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private BlockFile(DiskFile file, String path, long number, Compressor compressor) throws IOException {
        this.file = file;
        this.path = path;
        this.compressor = compressor;
        this.number = number;
        ByteReader index = new ByteReader(readIndex());
        long header = index.readLong();
        boolean hasLengths = header < 0;
        firstId = hasLengths ? ~header : header;
        CharArrayList lengths = new CharArrayList();
        IntStream.Builder distances = IntStream.builder();
        IntStream.Builder offsets = IntStream.builder();
        while (index.hasRemaining()) {
            distances.add(index.readVarInt());
            offsets.add(index.readVarInt());
            lengths.add(hasLengths ? (char) index.readVarInt() : 0);
        }
        while (!lengths.isEmpty() && lengths.topChar() == 0) {
            lengths.popChar();
        }
        uncompressedLengths = lengths.toCharArray();
        idDistances = distances.build().toArray();
        endOffsets = offsets.build().toArray();
    }

    /** Opens a complete file. The caller holds one reference. */
    static BlockFile open(Disk disk, String directory, long number, Compressor compressor) throws IOException {
        String path = getPath(directory, number);
        DiskFile file = disk.open(path);
        try {
            return new BlockFile(file, path, number, compressor);
        } catch (IOException | RuntimeException failure) {
            file.close();
            throw failure;
        }
    }

    static String getPath(String directory, long number) {
        return directory + "/" + NAME_PREFIX + number;
    }

    /** Completes the record whose content starts at {@code start}. */
    static void finishRecord(ByteWriter output, long id, int start) {
        output.writeInt(computeChecksum(id, output.array(), start, output.size() - start));
    }

    long getNumber() {
        return number;
    }

    long getFirstId() {
        return firstId;
    }

    long getLastId() {
        return firstId + idDistances[idDistances.length - 1];
    }

    /** Returns the size of all block records. */
    long getSizeBytes() {
        return endOffsets[endOffsets.length - 1];
    }

    /** Returns the size of the records of {@code sortedIds}, which are all in this file. */
    long sumRecordBytes(long[] sortedIds) {
        long byteCount = 0;
        for (int index = 0, next = 0; next < sortedIds.length; index++) {
            if (firstId + idDistances[index] == sortedIds[next]) {
                byteCount += endOffsets[index] - getStartOffset(index);
                next++;
            }
        }
        return byteCount;
    }

    /**
     * Returns null if this file has no block {@code id}.
     *
     * @throws java.nio.channels.ClosedChannelException if the last reference has been released
     */
    byte @Nullable [] readBlock(long id) throws IOException {
        int index = findIndex(id);
        if (index < 0) {
            return null;
        }
        byte[] record = new byte[endOffsets[index] - getStartOffset(index)];
        file.read(getStartOffset(index), ByteBuffer.wrap(record));
        checkIntact(hasValidChecksum(id, record, 0, record.length), getStartOffset(index));
        return extractBlock(index, record);
    }

    /** Appends block {@code id} as it is stored, or returns false if this file does not have it. */
    boolean tryAppendStoredBlock(long id, ByteWriter output) throws IOException {
        int index = findIndex(id);
        if (index >= 0) {
            appendRecord(id, getStartOffset(index), endOffsets[index], output);
        }
        return index >= 0;
    }

    /** Returns null unless an intact block {@code id} can be read without blocking. */
    byte @Nullable [] readCachedBlock(long id) {
        int index = findIndex(id);
        if (index < 0) {
            return null;
        }
        byte[] record = new byte[endOffsets[index] - getStartOffset(index)];
        boolean isIntact =
                file.tryReadCached(getStartOffset(index), record) && hasValidChecksum(id, record, 0, record.length);
        return isIntact ? extractBlock(index, record) : null;
    }

    /** Returns the uncompressed length of block {@code id}, or 0 if this file does not have it. Does not block. */
    int getBlockLength(long id) {
        int index = findIndex(id);
        if (index < 0) {
            return 0;
        }
        return isCompressed(index)
                ? uncompressedLengths[index]
                : endOffsets[index] - getStartOffset(index) - Integer.BYTES;
    }

    /** Returns 0 unless this file has block {@code id} in compressed form. Does not block. */
    int getUncompressedLength(long id) {
        int index = findIndex(id);
        return index >= 0 && isCompressed(index) ? uncompressedLengths[index] : 0;
    }

    void retain() {
        referenceCount.incrementAndGet();
    }

    void release() throws IOException {
        if (referenceCount.decrementAndGet() == 0) {
            file.close();
        }
    }

    private int findIndex(long id) {
        boolean hasConsecutiveIds = getLastId() - firstId == idDistances.length - 1;
        return id > getLastId()
                ? -1
                : hasConsecutiveIds ? (int) (id - firstId) : Arrays.binarySearch(idDistances, (int) (id - firstId));
    }

    private boolean isCompressed(int index) {
        return index < uncompressedLengths.length && uncompressedLengths[index] != 0;
    }

    private byte[] extractBlock(int index, byte[] intactRecord) {
        return isCompressed(index)
                ? compressor.decompress(new ByteReader(intactRecord), uncompressedLengths[index])
                : Arrays.copyOf(intactRecord, intactRecord.length - Integer.BYTES);
    }

    private int getStartOffset(int index) {
        return index == 0 ? 0 : endOffsets[index - 1];
    }

    private byte[] readIndex() throws IOException {
        long endOffset = file.size() - Integer.BYTES;
        checkIntact(endOffset > 0, 0);
        ByteBuffer trailer = ByteBuffer.allocate(Integer.BYTES);
        file.read(endOffset, trailer);
        int startOffset = trailer.getInt(0);
        checkIntact(startOffset > 0 && startOffset <= endOffset - Integer.BYTES, endOffset);
        return readRecord(number, startOffset, endOffset);
    }

    private byte[] readRecord(long id, long startOffset, long endOffset) throws IOException {
        var content = new ByteWriter(Math.toIntExact(endOffset - startOffset));
        appendRecord(id, startOffset, endOffset, content);
        return content.toByteArray();
    }

    private void appendRecord(long id, long startOffset, long endOffset, ByteWriter output) throws IOException {
        int length = Math.toIntExact(endOffset - startOffset);
        byte[] bytes = output.reserve(length);
        file.read(startOffset, ByteBuffer.wrap(bytes, output.size(), length));
        checkIntact(hasValidChecksum(id, bytes, output.size(), length), startOffset);
        output.setSize(output.size() + length - Integer.BYTES);
    }

    private static boolean hasValidChecksum(long id, byte[] bytes, int start, int recordLength) {
        int length = recordLength - Integer.BYTES;
        return new ByteReader(bytes, start + length, Integer.BYTES).readInt()
                == computeChecksum(id, bytes, start, length);
    }

    private void checkIntact(boolean isIntact, long offset) throws IOException {
        if (!isIntact) {
            throw new IOException(path + " is corrupt at offset " + offset);
        }
    }

    private static int computeChecksum(long id, byte[] bytes, int start, int length) {
        return Checksums.computeCrc32c(bytes, start, length) ^ Long.hashCode(id);
    }
}
