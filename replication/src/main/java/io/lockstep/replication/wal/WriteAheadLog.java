package io.lockstep.replication.wal;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.replication.raft.DiskHealth;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The log of all groups on one lane. Call it on that lane. */
public final class WriteAheadLog {
    private static final int MAX_UNWRITTEN_BYTES = 32 << 20;
    private static final int MAX_UNWRITTEN_BYTES_FOR_CLIENTS = 16 << 20;

    /** Kept free for elections, checkpoints and the records that let segments be deleted. */
    private static final long RESERVED_DISK_BYTES = 256 << 20;

    /** Deletions may use the reserve down to this, because they are the way to free space. */
    private static final long RESERVED_DISK_BYTES_FOR_DELETIONS = 64 << 20;

    private static final int DISK_SPACE_CHECK_TICKS = 10;

    private final NodeRuntime runtime;
    private final EventLoop loop;

    private final Map<Integer, GroupLog> groups = new TreeMap<>();
    private final SegmentFiles files;
    private final FrameWriter writer;
    private final SegmentCollector collector;
    private final long damageId;

    private long tickCount;
    private volatile long sizeBytes;
    private long usableDiskBytes = Long.MAX_VALUE;

    private WriteAheadLog(NodeRuntime runtime, int lane, ReplicationOptions options) throws IOException {
        this.runtime = runtime;
        this.loop = runtime.loop(lane);

        WalDirectory directory = new WalDirectory(runtime.disk(), lane);
        WalReplay.Result replayed = WalReplay.replayLog(directory, new ReplayVisitor());
        groups.values().forEach(GroupLog::finishReplay);
        this.damageId = directory.findLatestDamageId();
        this.files = new SegmentFiles(directory, options.segmentBytes());
        for (int segmentId : replayed.segmentSizes().keySet()) {
            files.openSegment(segmentId);
        }
        this.writer = new FrameWriter(runtime, loop, files, options, replayed);
        this.collector = new SegmentCollector(runtime, loop, options, files, writer, groups.values());
        runtime.metrics().gauge("lockstep.wal.size.bytes", Tags.of("lane", Integer.toString(lane)), this, wal ->
                (double) wal.sizeBytes);
    }

    /** Replays the log, which blocks. */
    public static WriteAheadLog open(NodeRuntime runtime, int lane, ReplicationOptions options) {
        try {
            return new WriteAheadLog(runtime, lane, options);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the write-ahead log: " + e.getMessage(), e);
        }
    }

    /** Returns the log of {@code groupId}, which is empty for a new group. */
    public GroupLog openGroup(int groupId) {
        return groups.computeIfAbsent(groupId, _ -> new GroupLog(this, groupId));
    }

    public void removeGroup(int groupId) {
        GroupLog group = groups.remove(groupId);
        if (group != null) {
            group.close();
            WalFormat.writeRemoval(writer.tail(), groupId);
        }
    }

    public List<Integer> listGroupIds() {
        return List.copyOf(groups.keySet());
    }

    public boolean hasWriteCapacity() {
        return usableDiskBytes >= RESERVED_DISK_BYTES_FOR_DELETIONS
                && writer.getOpenFrameBytes() < MAX_UNWRITTEN_BYTES_FOR_CLIENTS;
    }

    public boolean isDiskAlmostFull() {
        return usableDiskBytes < RESERVED_DISK_BYTES;
    }

    public long appendedEntryCount() {
        return writer.appendedEntryCount();
    }

    /** Sets what runs, instead of an immediate {@link #flush}, when a write has ended. */
    public void setIdleListener(Runnable listener) {
        writer.setIdleListener(listener);
    }

    /** Runs {@code listener} once all earlier changes are durable. */
    public void runAfterNextSync(Runnable listener) {
        writer.runWhenDurable(writer.openFrameLocation(), listener);
    }

    public boolean hasUnwrittenRecords() {
        return !writer.isOpenFrameEmpty();
    }

    /** Starts to make all earlier changes durable. Returns false if some must wait for a write in progress. */
    public boolean flush() {
        evictPages();
        return writer.flush();
    }

    private void evictPages() {
        writer.tail().evictPages(writer.durableLocation());
    }

    public void tick() {
        writer.tick();
        if (tickCount++ % DISK_SPACE_CHECK_TICKS == 0) {
            loop.runBlocking(runtime.disk()::usableBytes, bytes -> usableDiskBytes = bytes, runtime::halt);
        }
        evictPages();
        collector.collectOldestSegment(isDiskAlmostFull());
        sizeBytes = writer.sumSegmentBytes();
    }

    NodeRuntime runtime() {
        return runtime;
    }

    EventLoop loop() {
        return loop;
    }

    SegmentFiles files() {
        return files;
    }

    FrameWriter writer() {
        return writer;
    }

    public DiskHealth getDiskHealth() {
        return isDiskAlmostFull() ? DiskHealth.FULL : writer.getDiskHealth();
    }

    long damageId() {
        return damageId;
    }

    boolean acceptsEntries() {
        return writer.getOpenFrameBytes() < MAX_UNWRITTEN_BYTES;
    }

    void countAppendedEntry() {
        writer.countAppendedEntry();
    }

    private final class ReplayVisitor implements WalFormat.RecordVisitor {
        @Override
        public void visitEntry(int groupId, EntryView header, long location, int length) {
            openGroup(groupId).replayEntry(header, location, length);
        }

        @Override
        public void visitState(int groupId, GroupState state) {
            openGroup(groupId).replayState(state);
        }

        @Override
        public void visitRemoval(int groupId) {
            groups.remove(groupId);
        }
    }
}
