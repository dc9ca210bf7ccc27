package io.lockstep.replication.wal;

import io.lockstep.replication.ReplicationOptions;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import java.util.Collection;
import java.util.NavigableMap;

/** Deletes the oldest segment once no group needs an entry in it. */
final class SegmentCollector {
    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ReplicationOptions options;
    private final SegmentFiles files;
    private final FrameWriter writer;
    private final Collection<GroupLog> groups;
    private boolean deleting;

    SegmentCollector(
            NodeRuntime runtime,
            EventLoop loop,
            ReplicationOptions options,
            SegmentFiles files,
            FrameWriter writer,
            Collection<GroupLog> groups) {
        this.runtime = runtime;
        this.loop = loop;
        this.options = options;
        this.files = files;
        this.writer = writer;
        this.groups = groups;
    }

    void collectOldestSegment(boolean diskAlmostFull) {
        NavigableMap<Integer, Integer> sizes = writer.segmentSizes();
        long totalBytes = writer.sumSegmentBytes();
        boolean overLimit = diskAlmostFull || totalBytes > options.maxRetainedBytes();
        if (deleting || sizes.size() == 1 || (!overLimit && totalBytes <= options.minRetainedBytes())) {
            return;
        }
        int segmentId = sizes.firstKey();
        boolean releasedByAll = true;
        for (GroupLog group : groups) {
            if (group.findLastIndexInSegment(segmentId) > group.computeDiscardableIndex(overLimit)) {
                releasedByAll = false;
                if (overLimit && !diskAlmostFull) {
                    // A group without a quorum never applies its last entries, and must not hold the log of all others.
                    group.relocateUnappliedEntries(options.segmentBytes());
                }
            }
        }
        if (releasedByAll) {
            deleting = true;
            // Every group is recorded again, because an idle group's only state record may be in this segment.
            groups.forEach(group -> group.discardUpTo(group.findLastIndexInSegment(segmentId)));
            writer.runWhenDurable(writer.openFrameLocation(), () -> deleteSegment(segmentId, diskAlmostFull));
            writer.flush();
        }
    }

    private void deleteSegment(int segmentId, boolean diskAlmostFull) {
        loop.runBlocking(
                () -> {
                    files.deleteSegment(segmentId);
                    return segmentId;
                },
                deletedId -> {
                    writer.segmentSizes().remove(deletedId);
                    deleting = false;
                    collectOldestSegment(diskAlmostFull);
                },
                runtime::halt);
    }
}
