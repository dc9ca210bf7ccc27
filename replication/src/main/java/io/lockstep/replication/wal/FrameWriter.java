package io.lockstep.replication.wal;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.replication.raft.DiskHealth;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Group commit: records accumulate in one frame while the previous frame is written and synced off the loop. */
final class FrameWriter {
    private static final Logger LOG = LoggerFactory.getLogger(FrameWriter.class);
    private static final long WRITE_RETRY_NANOS = SECONDS.toNanos(1);

    /** A write that has spanned this many ticks has taken at least 400 ms. */
    private static final int STALL_TICKS = 5;

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final SegmentFiles files;
    private final int segmentBytes;
    private final Timer syncTimer;
    private final NavigableMap<Integer, Integer> segmentSizes;
    private final LogTail tail;
    private final SyncTimeMonitor syncTimes = new SyncTimeMonitor();

    private List<Runnable> openFrameListeners = new ArrayList<>();
    private List<Runnable> sealedFrameListeners = new ArrayList<>();
    private long openFrameLocation;
    private long durableLocation;
    private Runnable idleListener = this::flush;
    private long sequence;
    private long appendedEntryCount;
    private long entryCountAtLastSync;
    private boolean writing;
    private boolean hasWriteFailed;

    /** Cleared off the loop, so that a busy loop does not look like a stalled disk. */
    private volatile boolean isWriteInFlight;

    private int inFlightTicks;

    private record SealedFrame(long location, int length, List<ByteBuffer> parts) {}

    FrameWriter(
            NodeRuntime runtime,
            EventLoop loop,
            SegmentFiles files,
            ReplicationOptions options,
            WalReplay.Result replayed) {
        this.runtime = runtime;
        this.loop = loop;
        this.files = files;
        this.segmentBytes = options.segmentBytes();
        this.syncTimer = runtime.metrics().timer("lockstep.wal.sync");
        this.segmentSizes = replayed.segmentSizes();
        this.sequence = replayed.lastSequence();
        if (segmentSizes.isEmpty()) {
            segmentSizes.put(1, 0);
        }
        long endLocation = WalFormat.toLocation(
                segmentSizes.lastKey(), segmentSizes.lastEntry().getValue());
        this.tail = new LogTail(runtime.largeArrays(), options.cacheBytes(), endLocation);
        beginFrame();
        this.durableLocation = openFrameLocation;
    }

    /** Returns the end of the log. What is appended to it belongs to the open frame. */
    LogTail tail() {
        return tail;
    }

    long openFrameLocation() {
        return openFrameLocation;
    }

    int getOpenFrameBytes() {
        return Math.toIntExact(tail.endLocation() - openFrameLocation);
    }

    /** Returns the location before which every record is durable. */
    long durableLocation() {
        return durableLocation;
    }

    /** Returns the size of each segment by id. The last one receives the open frame. */
    NavigableMap<Integer, Integer> segmentSizes() {
        return segmentSizes;
    }

    DiskHealth getDiskHealth() {
        if (hasWriteFailed) {
            return DiskHealth.FULL;
        }
        if (inFlightTicks >= STALL_TICKS) {
            return DiskHealth.STALLED;
        }
        // If all disks stall at once, no replica may still count as fast when the first counts as stalled.
        return Comparators.max(syncTimes.getHealth(), inFlightTicks > 1 ? DiskHealth.MODERATE : DiskHealth.FAST);
    }

    long appendedEntryCount() {
        return appendedEntryCount;
    }

    void countAppendedEntry() {
        appendedEntryCount++;
    }

    void tick() {
        inFlightTicks = isWriteInFlight ? inFlightTicks + 1 : 0;
    }

    void setIdleListener(Runnable listener) {
        idleListener = listener;
    }

    long sumSegmentBytes() {
        return segmentSizes.values().stream().mapToLong(Integer::longValue).sum();
    }

    /** Runs {@code listener} once the record at {@code location} is durable: within the call, if it is already. */
    void runWhenDurable(long location, Runnable listener) {
        if (location < durableLocation) {
            listener.run();
        } else {
            (location < openFrameLocation ? sealedFrameListeners : openFrameListeners).add(listener);
        }
    }

    boolean isOpenFrameEmpty() {
        return getOpenFrameBytes() == WalFormat.FRAME_HEADER_BYTES && openFrameListeners.isEmpty();
    }

    /** Starts to write the open frame, if it is not empty. Returns false if it must wait for the previous one. */
    boolean flush() {
        if (isOpenFrameEmpty()) {
            return true;
        }
        if (writing) {
            return false;
        }
        writing = true;
        SealedFrame frame = new SealedFrame(openFrameLocation, getOpenFrameBytes(), tail.listParts(openFrameLocation));
        segmentSizes.merge(segmentSizes.lastKey(), frame.length(), Integer::sum);
        List<Runnable> emptyListeners = sealedFrameListeners;
        sealedFrameListeners = openFrameListeners;
        openFrameListeners = emptyListeners;
        beginFrame();
        writeFrame(frame);
        return true;
    }

    private void beginFrame() {
        if (WalFormat.getOffset(tail.endLocation()) >= segmentBytes) {
            segmentSizes.put(segmentSizes.lastKey() + 1, 0);
            tail.moveTo(WalFormat.toLocation(segmentSizes.lastKey(), 0));
        }
        openFrameLocation = tail.endLocation();
        WalFormat.beginFrame(tail, ++sequence);
    }

    private void writeFrame(SealedFrame frame) {
        long startNanos = loop.nowNanos();
        isWriteInFlight = true;
        inFlightTicks = 0;
        loop.runBlocking(
                // The end is taken off the loop, so that a busy loop does not look like a slow disk.
                () -> {
                    boolean isDurable = tryWriteAndSync(frame);
                    isWriteInFlight = false;
                    return isDurable ? OptionalLong.of(loop.nowNanos()) : OptionalLong.empty();
                },
                endNanos -> {
                    hasWriteFailed = endNanos.isEmpty();
                    if (endNanos.isPresent()) {
                        syncTimes.recordSync(
                                endNanos.getAsLong() - startNanos,
                                appendedEntryCount - entryCountAtLastSync,
                                endNanos.getAsLong());
                        entryCountAtLastSync = appendedEntryCount;
                        onFrameDurable();
                    } else {
                        loop.schedule(WRITE_RETRY_NANOS, () -> writeFrame(frame));
                    }
                },
                // The kernel may have dropped the pages of a failed fsync, so a second fsync would prove nothing.
                runtime::halt);
    }

    private void onFrameDurable() {
        durableLocation = openFrameLocation;
        sealedFrameListeners.forEach(Runnable::run);
        sealedFrameListeners.clear();
        writing = false;
        idleListener.run();
    }

    private boolean tryWriteAndSync(SealedFrame frame) throws IOException {
        WalFormat.finishFrame(frame.parts(), frame.length(), frame.location());
        try {
            files.writeFrame(frame.location(), frame.parts(), frame.length());
        } catch (IOException e) {
            LOG.error("Cannot write {} bytes to the log; retrying: {}", frame.length(), e.toString());
            return false;
        }
        long startNanos = loop.nowNanos();
        files.openSegment(WalFormat.getSegmentId(frame.location())).sync();
        syncTimer.record(loop.nowNanos() - startNanos, NANOSECONDS);
        return true;
    }
}
