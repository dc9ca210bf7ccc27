package io.lockstep.projector.sort;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.FrameCompression;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.sql.executor.TemporaryFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The compressed pages of sorted runs, in a temporary file. Its methods block, and one thread calls them at a time. */
final class RunFile {
    /** A page of a run, in memory or in the file. */
    interface Page {
        byte[] read() throws IOException;
    }

    private final TemporaryFile file;
    private final ByteWriter buffer = new ByteWriter();
    private long sizeBytes;

    RunFile(TemporaryFile file) {
        this.file = file;
    }

    List<Page> appendPages(List<byte[]> pages) throws IOException {
        List<Page> stored = new ArrayList<>(pages.size());
        for (byte[] page : pages) {
            BackgroundScheduler.yieldIfDue();
            buffer.reset();
            FrameCompression.writeFrames(List.of(new Frame(0, 0, 0, true, page)), buffer);
            int checksum = Checksums.computeCrc32c(buffer.array(), 0, buffer.size());
            TemporaryFile.Block block = file.writeBlock(sizeBytes, buffer.toByteArray());
            sizeBytes += block.length();
            stored.add(() -> readPage(block, checksum));
        }
        return stored;
    }

    private byte[] readPage(TemporaryFile.Block block, int checksum) throws IOException {
        BackgroundScheduler.yieldIfDue();
        byte[] bytes = file.readBlock(block);
        if (Checksums.computeCrc32c(bytes, 0, bytes.length) != checksum) {
            throw new IOException("the temporary file of a sort is corrupt at offset " + block.position());
        }
        return FrameCompression.readFrames(new ByteReader(bytes)).getFirst().payload();
    }
}
