package io.lockstep.storage.block;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.compression.Compressor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Writes blocks into new {@link BlockFile}s, which {@link BlockStore#commit} makes readable. Blocking. After a failure, start another appender. */
public final class BlockAppender {
    /** The buffer stays in the processor's cache, and each system call is short. */
    private static final int MAX_UNWRITTEN_BYTES = 96 << 10;

    /** Bounds the time for which a slice compresses. */
    private static final int MAX_COUNTED_COMPRESSION_RATIO = 4;

    private final Disk disk;
    private final String directory;
    private final Compressor compressor;
    private final int maxFileBytes;
    private final LongSupplier fileNumbers;
    private final List<BlockFile> finishedFiles = new ArrayList<>();
    private final ByteWriter unwritten = new ByteWriter();
    private final ByteWriter index = new ByteWriter();
    private @Nullable DiskFile file;
    private long fileNumber;
    private long firstId;
    private long lastId = -1;
    private int writtenBytes;

    BlockAppender(Disk disk, String directory, Compressor compressor, int maxFileBytes, LongSupplier fileNumbers) {
        this.disk = disk;
        this.directory = directory;
        this.compressor = compressor;
        this.maxFileBytes = maxFileBytes;
        this.fileNumbers = fileNumbers;
    }

    /** Adds a block, which reaches the device with the next {@link #sync}, and returns what it counts toward a slice. Ids must ascend. */
    public int append(long id, BlockContents contents) throws IOException {
        checkArgument(id > lastId, "block id %s does not follow %s", id, lastId);
        if (getFileBytes() >= maxFileBytes || id - firstId >= Integer.MAX_VALUE) {
            finishFile();
        }
        if (file == null) {
            fileNumber = fileNumbers.getAsLong();
            file = disk.open(BlockFile.getPath(directory, fileNumber));
            firstId = id;
            index.writeLong(~id);
        }
        lastId = id;
        int start = unwritten.size();
        contents.appendBlock(id, unwritten);
        int length = unwritten.size() - start;
        int uncompressedLength = contents.getUncompressedLength(id);
        if (uncompressedLength == 0
                && length <= BlockFile.MAX_COMPRESSED_BLOCK_BYTES
                && compressor.tryCompress(unwritten, start)) {
            uncompressedLength = length;
        }
        int storedLength = unwritten.size() - start;
        BlockFile.finishRecord(unwritten, id, start);
        index.writeVarLong(id - firstId);
        index.writeVarInt(getFileBytes());
        index.writeVarInt(uncompressedLength);
        if (unwritten.size() >= MAX_UNWRITTEN_BYTES) {
            writeBuffer(file);
        }
        return Math.max(storedLength, length / MAX_COUNTED_COMPRESSION_RATIO);
    }

    /** Writes the buffered blocks to the device, so that they cannot accumulate and delay another file's fsync. */
    public void sync() throws IOException {
        if (file != null) {
            writeBuffer(file);
            file.sync();
        }
    }

    /** Completes the open file, if any. */
    void finishFile() throws IOException {
        DiskFile finished = file;
        if (finished == null) {
            return;
        }
        int indexOffset = getFileBytes();
        int start = unwritten.size();
        unwritten.writeBytes(index.array(), 0, index.size());
        BlockFile.finishRecord(unwritten, fileNumber, start);
        unwritten.writeInt(indexOffset);
        sync();
        finished.close();
        file = null;
        writtenBytes = 0;
        index.reset();
        finishedFiles.add(BlockFile.open(disk, directory, fileNumber, compressor));
    }

    List<BlockFile> getFinishedFiles() {
        return finishedFiles;
    }

    void close() throws IOException {
        if (file != null) {
            file.close();
        }
        for (BlockFile finished : finishedFiles) {
            finished.release();
        }
    }

    private void writeBuffer(DiskFile target) throws IOException {
        target.write(writtenBytes, ByteBuffer.wrap(unwritten.array(), 0, unwritten.size()));
        writtenBytes = getFileBytes();
        unwritten.reset();
    }

    private int getFileBytes() {
        return Math.addExact(writtenBytes, unwritten.size());
    }
}
