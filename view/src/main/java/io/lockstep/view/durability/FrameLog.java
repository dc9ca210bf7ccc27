package io.lockstep.view.durability;

import com.google.common.hash.Hashing;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The frames that a replica has applied since its checkpoint. A frame is some thirty times smaller than the chunks that
 * it changes, so logging frames lets checkpoints be rare. Blocking, and used by one thread at a time.
 *
 * <pre>
 * record   int format version, int length, int CRC-32C, encoded frames
 * </pre>
 *
 * A damaged record ends the log. That loses nothing for good: the frames come again from a projector or a sibling.
 */
public final class FrameLog {
    private static final String DIRECTORY = "view-logs";
    private static final Pattern FILE_NAME = Pattern.compile("(\\d+)-(\\d+)\\.log");
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int RECORD_BYTES = 256 << 10;
    private static final Codec<Frame> CODEC = Codec.of(Frame.class);

    private final Disk disk;
    private final String path;
    private long endOffset;

    public FrameLog(Disk disk, PartitionKey key) {
        this.disk = disk;
        path = DIRECTORY + "/" + key.dataflowId() + "-" + key.partition() + ".log";
    }

    public static List<PartitionKey> listPartitions(Disk disk) throws IOException {
        return disk.list(DIRECTORY).stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new PartitionKey(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2))))
                .toList();
    }

    /** Returns the next logged frames from {@code position}. At the end it returns none, and the log accepts appends. */
    public List<Frame> readNext(StreamPosition position) throws IOException {
        try (DiskFile file = disk.open(path)) {
            for (byte[] body = readRecord(file); body != null; body = readRecord(file)) {
                List<Frame> frames = decodeFrames(body);
                frames.removeIf(frame -> frame.nextPosition().compareTo(position) <= 0);
                if (!frames.isEmpty() && !frames.getFirst().continuesFrom(position)) {
                    break;
                }
                endOffset += HEADER_BYTES + body.length;
                if (!frames.isEmpty()) {
                    return frames;
                }
            }
            file.truncate(endOffset);
            file.sync();
            return List.of();
        }
    }

    /** Appends durably. After a failure it may be called again with the same frames. */
    void append(List<Frame> frames) throws IOException {
        try (DiskFile file = disk.open(path)) {
            long offset = endOffset;
            ByteWriter body = new ByteWriter();
            for (int i = 0; i < frames.size(); i++) {
                CODEC.write(body, frames.get(i));
                if (body.size() >= RECORD_BYTES || i == frames.size() - 1) {
                    file.write(
                            offset,
                            ByteBuffer.allocate(HEADER_BYTES + body.size())
                                    .putInt(FORMAT_VERSION)
                                    .putInt(body.size())
                                    .putInt(computeChecksum(body.array(), body.size()))
                                    .put(body.array(), 0, body.size())
                                    .flip());
                    offset += HEADER_BYTES + body.size();
                    body.reset();
                }
            }
            file.sync();
            endOffset = offset;
        }
    }

    public void delete() throws IOException {
        disk.delete(path);
        endOffset = 0;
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
        return computeChecksum(body, length) == header.getInt() ? body : null;
    }

    private static List<Frame> decodeFrames(byte[] body) {
        List<Frame> frames = new ArrayList<>();
        ByteReader input = new ByteReader(body);
        while (input.hasRemaining()) {
            frames.add(CODEC.read(input));
        }
        return frames;
    }

    private static int computeChecksum(byte[] bytes, int length) {
        return Hashing.crc32c().hashBytes(bytes, 0, length).asInt();
    }
}
