package io.lockstep.replication.wal;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Group commit: records accumulate in one frame while the previous frame is written and synced off the loop. */
final class FrameWriter {
    private static final Logger LOG = LoggerFactory.getLogger(FrameWriter.class);
    private static final long WRITE_RETRY_NANOS = SECONDS.toNanos(1);
    private static final int MAX_REUSED_BUFFER_BYTES = 4 << 20;

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final SegmentFiles files;
    private final int segmentBytes;
    private final Timer syncTimer;
    private final NavigableMap<Integer, Integer> segmentSizes;
    private FrameBuffer openFrame = new FrameBuffer();
    private FrameBuffer spareBuffer = new FrameBuffer();
    private List<Listener> listeners = new ArrayList<>();
    private long openFrameLocation;
    private Runnable idleListener = this::flush;
    private long sequence;
    private boolean writing;

    /** Follows one frame to the disk. */
    interface Listener {
        /** Signals that later records go into the next frame. */
        default void onFrameSealed() {}

        void onFrameDurable();
    }

    FrameWriter(NodeRuntime runtime, EventLoop loop, SegmentFiles files, int segmentBytes, WalReplay.Result replayed) {
        this.runtime = runtime;
        this.loop = loop;
        this.files = files;
        this.segmentBytes = segmentBytes;
        this.syncTimer = runtime.metrics().timer("lockstep.wal.sync");
        this.segmentSizes = replayed.segmentSizes();
        this.sequence = replayed.lastSequence();
        if (segmentSizes.isEmpty()) {
            segmentSizes.put(1, 0);
        }
        beginFrame();
    }

    FrameBuffer openFrame() {
        return openFrame;
    }

    long openFrameLocation() {
        return openFrameLocation;
    }

    /** Returns the size of each segment by id. The last one receives the open frame. */
    NavigableMap<Integer, Integer> segmentSizes() {
        return segmentSizes;
    }

    void setIdleListener(Runnable listener) {
        idleListener = listener;
    }

    long sumSegmentBytes() {
        return segmentSizes.values().stream().mapToLong(Integer::longValue).sum();
    }

    void addListener(Listener listener) {
        listeners.add(listener);
    }

    boolean isOpenFrameEmpty() {
        return openFrame.size() == WalFormat.FRAME_HEADER_BYTES && listeners.isEmpty();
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
        FrameBuffer frame = openFrame;
        long location = openFrameLocation;
        List<Listener> frameListeners = listeners;
        segmentSizes.merge(segmentSizes.lastKey(), frame.size(), Integer::sum);
        openFrame = spareBuffer;
        listeners = new ArrayList<>();
        beginFrame();
        frameListeners.forEach(Listener::onFrameSealed);
        writeFrame(frame, location, frameListeners);
        return true;
    }

    private void beginFrame() {
        if (segmentSizes.lastEntry().getValue() >= segmentBytes) {
            segmentSizes.put(segmentSizes.lastKey() + 1, 0);
        }
        openFrameLocation = WalFormat.toLocation(
                segmentSizes.lastKey(), segmentSizes.lastEntry().getValue());
        WalFormat.beginFrame(openFrame, ++sequence);
    }

    private void writeFrame(FrameBuffer frame, long location, List<Listener> frameListeners) {
        loop.runBlocking(
                () -> tryWriteAndSync(frame, location),
                written -> {
                    if (written) {
                        writing = false;
                        frame.clear(MAX_REUSED_BUFFER_BYTES);
                        spareBuffer = frame;
                        frameListeners.forEach(Listener::onFrameDurable);
                        idleListener.run();
                    } else {
                        loop.schedule(WRITE_RETRY_NANOS, () -> writeFrame(frame, location, frameListeners));
                    }
                },
                // The kernel may have dropped the pages of a failed fsync, so a second fsync would prove nothing.
                runtime::halt);
    }

    private boolean tryWriteAndSync(FrameBuffer frame, long location) throws IOException {
        WalFormat.finishFrame(frame, location);
        try {
            files.writeFrame(location, frame);
        } catch (IOException e) {
            LOG.error("Cannot write {} bytes to the log; retrying: {}", frame.size(), e.toString());
            return false;
        }
        long startNanos = loop.nowNanos();
        files.openSegment(WalFormat.getSegmentId(location)).sync();
        syncTimer.record(Duration.ofNanos(loop.nowNanos() - startNanos));
        return true;
    }
}
