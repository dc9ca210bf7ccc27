package io.lockstep.replication.wal;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;

/** The file names of the log: numbered segments, and the marker and evidence that corruption leaves. */
final class WalDirectory {

    private static final String SEGMENT_SUFFIX = ".log";
    private static final String DAMAGE_SUFFIX = ".damaged";
    private static final String QUARANTINE_SUFFIX = ".quarantined";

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

    byte[] readSegment(int segmentId) throws IOException {
        try (DiskFile file = openSegment(segmentId)) {
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            file.read(0, ByteBuffer.wrap(bytes));
            return bytes;
        } catch (IOException e) {
            throw new IOException(
                    ("cannot read %s in the data directory (%s). The file is unchanged. If the error lasts, keep the"
                                    + " directory and start this node with an empty one, which its peers refill")
                            .formatted(formatPath(segmentId, SEGMENT_SUFFIX), e.getMessage()),
                    e);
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

    /** Durably marks every group as damaged, copies the corrupt segment and moves the later ones out of the log. */
    void quarantineFrom(int corruptSegmentId) throws IOException {
        disk.open(formatPath(findLatestDamageId() + 1, DAMAGE_SUFFIX)).close();
        try (DiskFile copy = disk.open(formatPath(corruptSegmentId, QUARANTINE_SUFFIX))) {
            copy.write(0, ByteBuffer.wrap(readSegment(corruptSegmentId)));
            copy.sync();
        }
        for (int segmentId : listSegmentIds().reversed()) {
            if (segmentId > corruptSegmentId) {
                disk.rename(formatPath(segmentId, SEGMENT_SUFFIX), formatPath(segmentId, QUARANTINE_SUFFIX));
            }
        }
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
