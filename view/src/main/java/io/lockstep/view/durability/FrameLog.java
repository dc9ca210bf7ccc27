package io.lockstep.view.durability;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
import io.lockstep.runtime.codec.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The frames that a replica has applied since its checkpoint. A frame is some thirty times smaller than the chunks that
 * it changes, so logging frames lets checkpoints be rare. Each restart and each checkpoint begins a new file. Blocking.
 * One thread at a time reads or appends, while another may delete earlier files.
 *
 * <pre>
 * record   int format version, int length, int CRC-32C, encoded frames
 * </pre>
 *
 * A damaged record ends its file. That loses nothing for good: the frames come again from a projector or a sibling.
 */
public final class FrameLog {
    private static final String NAME_PREFIX = "log-";
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int RECORD_BYTES = 256 << 10;
    private static final int READ_BYTES = 2 << 20;
    private static final Codec<Frame> CODEC = Codec.of(Frame.class);

    private final Disk disk;
    private final String directory;
    private long fileNumber;
    private long endOffset;

    FrameLog(Disk disk, String directory) {
        this.disk = disk;
        this.directory = directory;
    }

    /** Returns the next logged frames from {@code position}. At the end it returns none, and the log accepts appends. */
    public List<Frame> readNext(StreamPosition position) throws IOException {
        for (long number : listFileNumbers().tailSet(fileNumber)) {
            selectFile(number);
            List<Frame> frames = readFrames(position);
            if (!frames.isEmpty()) {
                return frames;
            }
            selectFile(number + 1);
        }
        return List.of();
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
            ByteWriter record = new ByteWriter();
            record.setSize(HEADER_BYTES);
            for (int i = 0; i < frames.size(); i++) {
                CODEC.write(record, frames.get(i));
                if (record.size() >= RECORD_BYTES || i == frames.size() - 1) {
                    int length = record.size() - HEADER_BYTES;
                    file.write(
                            offset,
                            ByteBuffer.wrap(record.array(), 0, record.size())
                                    .putInt(FORMAT_VERSION)
                                    .putInt(length)
                                    .putInt(Checksums.computeCrc32c(record.array(), HEADER_BYTES, length))
                                    .rewind());
                    offset += record.size();
                    record.setSize(HEADER_BYTES);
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

    private void selectFile(long number) {
        if (number != fileNumber) {
            fileNumber = number;
            endOffset = 0;
        }
    }

    private List<Frame> readFrames(StreamPosition position) throws IOException {
        List<Frame> frames = new ArrayList<>();
        try (DiskFile file = disk.open(getPath(fileNumber))) {
            // The process may have ended before its last append was durable.
            file.sync();
            for (long limit = endOffset + READ_BYTES; frames.isEmpty() || endOffset < limit; ) {
                byte[] body = readRecord(file);
                if (body == null) {
                    break;
                }
                endOffset += HEADER_BYTES + body.length;
                for (ByteReader input = new ByteReader(body); input.hasRemaining(); ) {
                    Frame frame = CODEC.read(input);
                    if (frame.continuesFrom(
                            frames.isEmpty() ? position : frames.getLast().nextPosition())) {
                        frames.add(frame);
                    }
                }
            }
        }
        return frames;
    }

    private byte @Nullable [] readRecord(DiskFile file) throws IOException {
        long availableBytes = file.size() - endOffset - HEADER_BYTES;
        if (availableBytes < 0) {
            return null;
        }
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        file.read(endOffset, header);
        int version = header.flip().getInt();
        int length = header.getInt();
        if (version != FORMAT_VERSION || length <= 0 || length > availableBytes) {
            return null;
        }
        byte[] body = new byte[length];
        file.read(endOffset + HEADER_BYTES, ByteBuffer.wrap(body));
        return Checksums.computeCrc32c(body, 0, length) == header.getInt() ? body : null;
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
