package io.lockstep.replication.wal;

import static java.util.Objects.requireNonNull;

import io.lockstep.replication.LogEntry;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.memory.LargeArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The open segments. Every method blocks. Reads may run concurrently with each other and with the one writer. */
final class SegmentFiles {
    /** Zeros written ahead of the frames, so that most fsyncs need not commit a new file size. */
    private static final int MAX_PREALLOCATION_BYTES = 256 << 10;

    private static final int MAX_ENTRY_HEADER_BYTES = 4 << 10;

    private final WalDirectory directory;
    private final Map<Integer, DiskFile> files = new ConcurrentHashMap<>();
    private final byte[] zeros;
    private long allocatedLocation;

    SegmentFiles(WalDirectory directory, int segmentBytes) {
        this.directory = directory;
        this.zeros = new byte[Math.min(segmentBytes / 8, MAX_PREALLOCATION_BYTES)];
    }

    DiskFile openSegment(int segmentId) throws IOException {
        DiskFile file = files.get(segmentId);
        if (file == null) {
            file = directory.openSegment(segmentId);
            files.put(segmentId, file);
        }
        return file;
    }

    /** May be repeated after a failure. */
    void writeFrame(long location, List<ByteBuffer> parts, int length) throws IOException {
        DiskFile file = openSegment(WalFormat.getSegmentId(location));
        long endLocation = location + length;
        long position = WalFormat.getOffset(location);
        for (ByteBuffer part : parts) {
            file.write(position, part.duplicate());
            position += part.remaining();
        }
        if (endLocation > allocatedLocation && length < zeros.length) {
            file.write(WalFormat.getOffset(endLocation), ByteBuffer.wrap(zeros));
            allocatedLocation = endLocation + zeros.length;
        }
    }

    List<LogEntry> readEntries(long[] locations, int[] lengths) throws IOException {
        List<LogEntry> entries = new ArrayList<>(locations.length);
        for (int i = 0; i < locations.length; i++) {
            DiskFile file = files.get(WalFormat.getSegmentId(locations[i]));
            if (file == null) {
                throw new NoSuchFileException("log segment " + WalFormat.getSegmentId(locations[i]));
            }
            entries.add(readEntry(file, locations[i], lengths[i]));
        }
        return entries;
    }

    private static LogEntry readEntry(DiskFile file, long location, int length) throws IOException {
        int start = WalFormat.getOffset(location);
        if (length < LargeArrays.MIN_BYTES) {
            byte[] bytes = readBytes(file, start, length);
            return WalFormat.readEntry(bytes, length, location, offset -> Arrays.copyOfRange(bytes, offset, length));
        }
        byte[] header = readBytes(file, start, MAX_ENTRY_HEADER_BYTES);
        return WalFormat.readEntry(
                header, length, location, offset -> readBytes(file, start + offset, length - offset));
    }

    private static byte[] readBytes(DiskFile file, int position, int length) throws IOException {
        byte[] bytes = new byte[length];
        file.read(position, ByteBuffer.wrap(bytes));
        return bytes;
    }

    void deleteSegment(int segmentId) throws IOException {
        directory.deleteSegment(segmentId);
        requireNonNull(files.remove(segmentId)).close();
    }
}
