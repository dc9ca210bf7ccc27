package io.lockstep.replication.wal;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file names of the log: numbered segments, and the marker and evidence that corruption leaves. */
final class WalDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(WalDirectory.class);
    private static final int BLOCK_BYTES = 512;

    private static final String SEGMENT_SUFFIX = ".log";
    private static final String DAMAGE_SUFFIX = ".damaged";
    private static final String QUARANTINE_SUFFIX = ".quarantined";
    private static final String COPY_SUFFIX = ".copy";

    /** {@code bytes} ends before the first unreadable block, unless {@code isComplete}. */
    record SegmentContent(byte[] bytes, boolean isComplete) {}

    private final Disk disk;
    private final String directory;

    WalDirectory(Disk disk, int lane) {
        this.disk = disk;
        this.directory = lane == 0 ? "wal" : "wal-" + lane;
    }

    List<Integer> listSegmentIds() throws IOException {
        return listIds(SEGMENT_SUFFIX);
    }

    DiskFile openSegment(int segmentId) throws IOException {
        return disk.open(formatPath(segmentId, SEGMENT_SUFFIX));
    }

    SegmentContent readSegment(int segmentId) throws IOException {
        try (DiskFile file = openSegment(segmentId)) {
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            if (tryRead(file, bytes, 0, bytes.length)) {
                return new SegmentContent(bytes, true);
            }
            for (int offset = 0; offset < bytes.length; offset += BLOCK_BYTES) {
                if (!tryRead(file, bytes, offset, Math.min(BLOCK_BYTES, bytes.length - offset))) {
                    return new SegmentContent(Arrays.copyOf(bytes, offset), false);
                }
            }
            return new SegmentContent(bytes, true);
        }
    }

    private boolean tryRead(DiskFile file, byte[] bytes, int offset, int length) {
        try {
            file.read(offset, ByteBuffer.wrap(bytes, offset, length));
            return true;
        } catch (IOException e) {
            LOG.error(
                    "Cannot read {} bytes at offset {} of a segment in {}: {}",
                    length,
                    offset,
                    directory,
                    e.toString());
            return false;
        }
    }

    void deleteSegment(int segmentId) throws IOException {
        disk.delete(formatPath(segmentId, SEGMENT_SUFFIX));
    }

    /** Returns how many times a start has found corruption. */
    int findLatestDamageId() throws IOException {
        List<Integer> damageIds = listIds(DAMAGE_SUFFIX);
        return damageIds.isEmpty() ? 0 : damageIds.getLast();
    }

    /**
     * Durably marks every group as damaged, moves the corrupt segment and the later ones out of the log, and puts a copy
     * of the former's readable part back. The original stays whole, because a read error may be temporary.
     */
    void quarantineFrom(int corruptSegmentId, byte[] readableBytes) throws IOException {
        disk.open(formatPath(findLatestDamageId() + 1, DAMAGE_SUFFIX)).close();
        try (DiskFile copy = disk.open(formatPath(corruptSegmentId, COPY_SUFFIX))) {
            copy.truncate(0);
            copy.write(0, ByteBuffer.wrap(readableBytes));
            copy.sync();
        }
        for (int segmentId : listSegmentIds().reversed()) {
            if (segmentId >= corruptSegmentId) {
                disk.rename(formatPath(segmentId, SEGMENT_SUFFIX), formatPath(segmentId, QUARANTINE_SUFFIX));
            }
        }
        disk.rename(formatPath(corruptSegmentId, COPY_SUFFIX), formatPath(corruptSegmentId, SEGMENT_SUFFIX));
    }

    private List<Integer> listIds(String suffix) throws IOException {
        return disk.list(directory).stream()
                .filter(name -> name.endsWith(suffix))
                .map(name -> Integer.parseInt(name.substring(0, name.length() - suffix.length())))
                .toList();
    }

    private String formatPath(int id, String suffix) {
        return String.format(Locale.ROOT, "%s/%010d%s", directory, id, suffix);
    }
}
