package io.lockstep.replication.wal;

import io.lockstep.replication.wal.WalFormat.Frame;
import io.lockstep.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log at start-up and finds its end.
 *
 * <p>Only one frame is ever unsynced, so an invalid frame with no valid one after it is a torn write. Any other invalid
 * frame is corruption: the log is cut there, the rest is quarantined, and every group is marked as damaged until the
 * restart rule has refilled it from its peers.
 */
final class WalReplay {
    private static final Logger LOG = LoggerFactory.getLogger(WalReplay.class);

    private final WalDirectory directory;
    private final WalFormat.RecordVisitor visitor;
    private final NavigableMap<Integer, Integer> segmentSizes = new TreeMap<>();
    private long lastSequence;
    private ByteBuffer lastFrameBytes = ByteBuffer.allocate(0);

    /** The valid bytes of each segment by id, and the sequence number of the last frame. */
    record Result(NavigableMap<Integer, Integer> segmentSizes, long lastSequence) {}

    private WalReplay(WalDirectory directory, WalFormat.RecordVisitor visitor) {
        this.directory = directory;
        this.visitor = visitor;
    }

    static Result replayLog(WalDirectory directory, WalFormat.RecordVisitor visitor) throws IOException {
        WalReplay replay = new WalReplay(directory, visitor);
        for (int segmentId : directory.listSegmentIds()) {
            if (!replay.replaySegment(segmentId)) {
                replay.quarantineRemainder();
                break;
            }
        }
        replay.truncateTail();
        return new Result(replay.segmentSizes, replay.lastSequence);
    }

    /** Returns false if the segment has a valid frame that does not continue the frames before it. */
    private boolean replaySegment(int segmentId) throws IOException {
        byte[] bytes = directory.readSegment(segmentId);
        boolean first = segmentSizes.isEmpty();
        if (first) {
            segmentSizes.put(segmentId, 0);
        }
        int offset = 0;
        Frame frame;
        while ((frame = WalFormat.findFrame(bytes, segmentId, offset)) != null) {
            if (!(first && offset == 0) && frame.sequence() != lastSequence + 1) {
                return false;
            }
            WalFormat.readRecords(bytes, segmentId, frame, visitor);
            lastSequence = frame.sequence();
            lastFrameBytes = ByteBuffer.wrap(bytes, offset, frame.length());
            offset += frame.length();
            segmentSizes.put(segmentId, offset);
        }
        boolean torn = false;
        for (int laterOffset = offset; laterOffset < bytes.length; laterOffset++) {
            if (WalFormat.findFrame(bytes, segmentId, laterOffset) != null) {
                return false;
            }
            torn |= bytes[laterOffset] != 0;
        }
        if (torn) {
            LOG.warn(
                    "Log segment {} ends with an incomplete frame at offset {}, which is discarded", segmentId, offset);
        }
        return true;
    }

    private void quarantineRemainder() throws IOException {
        LOG.error(
                "The log is corrupt after offset {} of segment {}. The rest is quarantined, and this node will not"
                        + " vote or serve before its peers have restored it",
                segmentSizes.lastEntry().getValue(),
                segmentSizes.lastKey());
        directory.quarantineFrom(segmentSizes.lastKey());
    }

    /**
     * Also makes the last frame durable. A sync alone would not: after a failed fsync, Linux keeps the unwritten pages
     * readable and marks them clean.
     */
    private void truncateTail() throws IOException {
        for (int segmentId : directory.listSegmentIds().reversed()) {
            if (segmentId > segmentSizes.lastKey()) {
                directory.deleteSegment(segmentId);
            } else if (segmentId == segmentSizes.lastKey()) {
                try (DiskFile file = directory.openSegment(segmentId)) {
                    file.truncate(segmentSizes.lastEntry().getValue());
                    file.write(lastFrameBytes.position(), lastFrameBytes);
                    file.sync();
                }
            }
        }
    }
}
