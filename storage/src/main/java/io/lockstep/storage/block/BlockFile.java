package io.lockstep.storage.block;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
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
 * index    long first id, then for each block: varint distance from the first id, varint end offset of its record
 * </pre>
 */
final class BlockFile {
    static final String NAME_PREFIX = "blocks-";

    private final DiskFile file;
    private final String path;
    private final long number;
    private final long firstId;
    private final int[] idDistances;
    private final int[] endOffsets;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private BlockFile(DiskFile file, String path, long number) throws IOException {
        this.file = file;
        this.path = path;
        this.number = number;
        ByteReader index = new ByteReader(readIndex());
        firstId = index.readLong();
        IntStream.Builder distances = IntStream.builder();
        IntStream.Builder offsets = IntStream.builder();
        while (index.hasRemaining()) {
            distances.add(index.readVarInt());
            offsets.add(index.readVarInt());
        }
        idDistances = distances.build().toArray();
        endOffsets = offsets.build().toArray();
    }

    /** Opens a complete file. The caller holds one reference. */
    static BlockFile open(Disk disk, String directory, long number) throws IOException {
        String path = getPath(directory, number);
        DiskFile file = disk.open(path);
        try {
            return new BlockFile(file, path, number);
        } catch (IOException | RuntimeException failure) {
            file.close();
            throw failure;
        }
    }

    static String getPath(String directory, long number) {
        return directory + "/" + NAME_PREFIX + number;
    }

    static void writeRecord(ByteWriter output, long id, byte[] content) {
        output.writeBytes(content);
        output.writeInt(computeChecksum(id, content));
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
        return index < 0 ? null : readRecord(id, getStartOffset(index), endOffsets[index]);
    }

    /** Returns null unless an intact block {@code id} can be read without blocking. */
    byte @Nullable [] readCachedBlock(long id) {
        int index = findIndex(id);
        if (index < 0) {
            return null;
        }
        byte[] record = new byte[endOffsets[index] - getStartOffset(index)];
        return file.tryReadCached(getStartOffset(index), record) ? decodeRecord(id, record) : null;
    }

    /** Returns the length of block {@code id}, or 0 if this file does not have it. Does not block. */
    int getBlockLength(long id) {
        int index = findIndex(id);
        return index < 0 ? 0 : endOffsets[index] - getStartOffset(index) - Integer.BYTES;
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
        byte[] record = new byte[Math.toIntExact(endOffset - startOffset)];
        file.read(startOffset, ByteBuffer.wrap(record));
        byte[] content = decodeRecord(id, record);
        checkIntact(content != null, startOffset);
        return requireNonNull(content);
    }

    /** Returns null if the checksum is wrong. */
    private static byte @Nullable [] decodeRecord(long id, byte[] record) {
        byte[] content = Arrays.copyOf(record, record.length - Integer.BYTES);
        return ByteBuffer.wrap(record).getInt(content.length) == computeChecksum(id, content) ? content : null;
    }

    private void checkIntact(boolean isIntact, long offset) throws IOException {
        if (!isIntact) {
            throw new IOException(path + " is corrupt at offset " + offset);
        }
    }

    private static int computeChecksum(long id, byte[] content) {
        return Checksums.computeCrc32c(content, 0, content.length) ^ Long.hashCode(id);
    }
}
