package io.lockstep.view.durability;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.FrameCompression;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.view.memory.FrameReservation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The frames that a replica has applied since its checkpoint. A frame is some thirty times smaller than the chunks that
 * it changes, so logging frames lets checkpoints be rare. Each restart and each checkpoint begins a new file. Blocking.
 * One thread at a time reads or appends, while another may delete earlier files.
 *
 * <pre>
 * record   int format, int length, int CRC-32C, the frames in {@link FrameCompression} or each in its {@link Codec}
 * </pre>
 *
 * A damaged record ends its file. That loses nothing for good: the frames come again from a projector or a sibling.
 */
public final class FrameLog {
    private static final String NAME_PREFIX = "log-";
    private static final int PLAIN_FORMAT = 1;
    private static final int COMPRESSED_FORMAT = 2;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int RECORD_BYTES = 32 << 10;

    private static final Codec<Frame> CODEC = Codec.of(Frame.class);
    private static final ReadResult END = new Frames(List.of());

    /** The result of {@link #readNext}. */
    public sealed interface ReadResult {}

    /** The next frames, or none at the end of the log. */
    public record Frames(List<Frame> frames) implements ReadResult {}

    /** The next record exceeds the limit, and has not been read. */
    public record LargeRecord(int length) implements ReadResult {}

    private final Disk disk;
    private final String directory;
    private long fileNumber;
    private long endOffset;

    FrameLog(Disk disk, String directory) {
        this.disk = disk;
        this.directory = directory;
    }

    /** Returns the heap that {@link #append} needs besides {@code frames}. */
    static long getAppendBufferBytes(List<Frame> frames) {
        IntSummaryStatistics sizes = frames.stream().mapToInt(Frame::sizeBytes).summaryStatistics();
        return 2 * Math.min(RECORD_BYTES, sizes.getSum()) + sizes.getMax();
    }

    /** Reads about {@code maxBytes} of the frames from {@code position}. After it has reached the end, the log accepts appends. */
    public ReadResult readNext(StreamPosition position, int maxBytes) throws IOException {
        for (long number : listFileNumbers().tailSet(fileNumber)) {
            selectFile(number);
            ReadResult result = readFrames(position, maxBytes);
            if (!result.equals(END)) {
                return result;
            }
            selectFile(number + 1);
        }
        return END;
    }

    /** Returns a number above those of all files, once {@link #readNext} has reached the end. Does not block. */
    long getUnusedFileNumber() {
        return fileNumber;
    }

    /** Appends durably to the current file or a new one. After a failure it may be called again with the same arguments. */
    void append(long number, List<Frame> frames) throws IOException {
        selectFile(number);
        try (DiskFile file = disk.open(getPath(number))) {
            long offset = endOffset;
            ByteWriter record = new ByteWriter(HEADER_BYTES + frames.getFirst().sizeBytes());
            for (int i = 0, start = 0, byteCount = 0; i < frames.size(); i++) {
                byteCount += frames.get(i).sizeBytes();
                if (byteCount >= RECORD_BYTES || i == frames.size() - 1) {
                    encodeRecord(frames.subList(start, i + 1), record);
                    file.write(offset, ByteBuffer.wrap(record.array(), 0, record.size()));
                    offset += record.size();
                    BackgroundScheduler.yieldIfDue();
                    start = i + 1;
                    byteCount = 0;
                }
            }
            file.sync();
            endOffset = offset;
        }
    }

    void deleteBefore(long endNumber) throws IOException {
        for (long number : listFileNumbers().headSet(endNumber)) {
            disk.delete(getPath(number));
        }
    }

    /**
     * Compresses the cuts of several frames, which loads and builds produce. For other cuts that would cost 1.6% of the CPU. A wide
     * frame stays plain too, so that the length of its record says how much memory a reader needs.
     */
    private static void encodeRecord(List<Frame> frames, ByteWriter record) {
        boolean isPlain = FrameReservation.isWide(frames.getLast())
                || frames.stream().allMatch(frame -> frame.part() == 0 && frame.isLast());
        record.setSize(HEADER_BYTES);
        if (isPlain) {
            frames.forEach(frame -> CODEC.write(record, frame));
        } else {
            FrameCompression.writeFrames(frames, record);
        }
        int length = record.size() - HEADER_BYTES;
        ByteBuffer.wrap(record.array())
                .putInt(isPlain ? PLAIN_FORMAT : COMPRESSED_FORMAT)
                .putInt(length)
                .putInt(Checksums.computeCrc32c(record.array(), HEADER_BYTES, length));
    }

    private static List<Frame> decodeRecord(int format, ByteReader body) {
        if (format == COMPRESSED_FORMAT) {
            return FrameCompression.readFrames(body);
        }
        List<Frame> frames = new ArrayList<>();
        while (body.hasRemaining()) {
            frames.add(CODEC.read(body));
        }
        return frames;
    }

    private void selectFile(long number) {
        if (number != fileNumber) {
            fileNumber = number;
            endOffset = 0;
        }
    }

    private ReadResult readFrames(StreamPosition position, int maxBytes) throws IOException {
        List<Frame> frames = new ArrayList<>();
        try (DiskFile file = disk.open(getPath(fileNumber))) {
            // The process may have ended before its last append was durable.
            file.sync();
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
            for (long readBytes = 0; ; ) {
                int length = readHeader(file, header);
                readBytes = length + (frames.isEmpty() ? 0 : readBytes);
                if (readBytes > maxBytes) {
                    return frames.isEmpty() ? new LargeRecord(length) : new Frames(frames);
                }
                byte[] body = length == 0 ? null : readBody(file, length, header.getInt());
                if (body == null) {
                    break;
                }
                endOffset += HEADER_BYTES + body.length;
                readBytes -= length;
                for (Frame frame : decodeRecord(header.getInt(0), new ByteReader(body))) {
                    readBytes += frame.sizeBytes();
                    if (frame.continuesFrom(
                            frames.isEmpty() ? position : frames.getLast().nextPosition())) {
                        frames.add(frame);
                    }
                }
            }
        }
        return new Frames(frames);
    }

    /** Returns the length of the next record and leaves {@code header} at its checksum, or returns 0 if there is none. */
    private int readHeader(DiskFile file, ByteBuffer header) throws IOException {
        long availableBytes = file.size() - endOffset - HEADER_BYTES;
        if (availableBytes < 0) {
            return 0;
        }
        file.read(endOffset, header.clear());
        int format = header.flip().getInt();
        int length = header.getInt();
        return (format == PLAIN_FORMAT || format == COMPRESSED_FORMAT) && length > 0 && length <= availableBytes
                ? length
                : 0;
    }

    private byte @Nullable [] readBody(DiskFile file, int length, int checksum) throws IOException {
        if (length > 2 * RECORD_BYTES && computeChecksum(file, length) != checksum) {
            return null;
        }
        byte[] body = new byte[length];
        file.read(endOffset + HEADER_BYTES, ByteBuffer.wrap(body));
        return Checksums.computeCrc32c(body, 0, length) == checksum ? body : null;
    }

    /** Reads the next record in parts, so that a damaged length cannot cause a large allocation. */
    private int computeChecksum(DiskFile file, int length) throws IOException {
        CRC32C checksum = new CRC32C();
        ByteBuffer part = ByteBuffer.allocate(RECORD_BYTES);
        for (int offset = 0; offset < length; offset += part.limit()) {
            file.read(endOffset + HEADER_BYTES + offset, part.clear().limit(Math.min(RECORD_BYTES, length - offset)));
            checksum.update(part.flip());
        }
        return (int) checksum.getValue();
    }

    private NavigableSet<Long> listFileNumbers() throws IOException {
        return disk.list(directory).stream()
                .filter(name -> name.startsWith(NAME_PREFIX))
                .map(name -> Long.valueOf(name.substring(NAME_PREFIX.length())))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private String getPath(long number) {
        return directory + "/" + NAME_PREFIX + number;
    }
}
