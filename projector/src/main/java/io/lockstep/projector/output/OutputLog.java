package io.lockstep.projector.output;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.lockstep.projector.state.StoreUpdate;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.FrameCompression;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateReader;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one stream: recent ones in memory, older ones as segments in the state store. Cuts without changes take
 * no space.
 */
public final class OutputLog {
    private static final int SEGMENT_BYTES = 256 << 10;
    private static final byte[] NO_PAYLOAD = {};
    private static final Codec<Segment> SEGMENT_CODEC = Codec.of(Segment.class);

    /** Consecutive frames, stored under the position of the last. Only a wide one, or an earlier release, uses {@code frames}. */
    public record Segment(List<Frame> frames, byte @Nullable [] compressedFrames) {
        static Segment compress(List<Frame> frames) {
            if (frames.getFirst().sizeBytes() >= SEGMENT_BYTES) {
                return new Segment(frames, null);
            }
            var output =
                    new ByteWriter(frames.stream().mapToInt(Frame::sizeBytes).sum());
            FrameCompression.writeFrames(frames, output);
            return new Segment(List.of(), output.toByteArray());
        }

        List<Frame> readFrames() {
            return compressedFrames == null ? frames : FrameCompression.readFrames(new ByteReader(compressedFrames));
        }
    }

    private final StateReader store;
    private final byte[] prefix;
    private final ByteWriter payload = new ByteWriter();
    private final List<Frame> recentFrames = new ArrayList<>();

    /** The keys of the segments written by this process, since a point read is much cheaper than a seek. */
    private final NavigableSet<StreamPosition> segmentKeys = new TreeSet<>();

    private final long firstIndexedCut;
    private final RecentChecksums checksums;

    /** The last cut that the stage has run. */
    private final OutputWatermark watermark;

    /** What the subscribers follow. It may lag behind, or pass the cuts for which the stage is idle. */
    private OutputWatermark announcedWatermark;

    /** No frame lies at or after this position. */
    private StreamPosition framesEndPosition;

    /** Frames before this position are in the store, and the others in {@link #recentFrames}. */
    private StreamPosition storedEndPosition;

    private long firstRetainedCut;
    private int writingFrameCount;
    private Runnable onChanged = () -> {};

    /** Opens a log whose stored segments cover the cuts from {@code firstRetainedCut} to {@code watermark}. */
    public OutputLog(StateReader store, byte[] prefix, long firstRetainedCut, OutputWatermark watermark) {
        this.watermark = watermark;
        announcedWatermark = watermark;
        this.store = store;
        this.prefix = prefix;
        this.firstRetainedCut = firstRetainedCut;
        firstIndexedCut = watermark.getCut() + 1;
        checksums = new RecentChecksums(firstIndexedCut);
        framesEndPosition = new StreamPosition(firstIndexedCut, 0);
        storedEndPosition = framesEndPosition;
    }

    /** Returns the payload of the open frame. Call {@link #endChange} after writing one change to it. */
    public ByteWriter payload() {
        return payload;
    }

    public void endChange() {
        if (payload.size() >= Frame.TARGET_PAYLOAD_BYTES) {
            closeFrame(false);
        }
    }

    /** Closes the open frame, and adds one with {@code changes}. */
    public void appendFrame(byte[] changes) {
        if (payload.size() > 0) {
            closeFrame(false);
        }
        addFrame(changes, false);
    }

    /** Closes the open frame, even if it is empty. */
    public void endTurn() {
        closeFrame(false);
    }

    /** Returns whether the cut after the watermark has changes, and so needs {@link #endCut}. */
    public boolean isCutOpen() {
        return payload.size() > 0 || framesEndPosition.part() > 0;
    }

    /** Precedes the advance of the watermark. */
    public void endCut() {
        closeFrame(true);
    }

    public void announceWith(OutputWatermark next) {
        announcedWatermark = next;
        onChanged.run();
    }

    /** Adds all closed frames to {@code update}. They stay readable in memory until {@link #onWritten}. */
    public void writeSegments(StoreUpdate update) {
        if (payload.size() == 0) {
            payload.resetAndTrim();
        }
        int segmentStart = 0;
        long segmentBytes = 0;
        for (int i = 0; i < recentFrames.size(); i++) {
            Frame frame = recentFrames.get(i);
            segmentBytes += frame.sizeBytes();
            if (segmentBytes >= SEGMENT_BYTES
                    || i == recentFrames.size() - 1
                    || recentFrames.get(i + 1).sizeBytes() >= SEGMENT_BYTES) {
                List<Frame> frames = List.copyOf(recentFrames.subList(segmentStart, i + 1));
                update.putLazily(
                        toKey(frame.cut(), frame.part()),
                        output -> SEGMENT_CODEC.write(output, Segment.compress(frames)));
                segmentKeys.add(new StreamPosition(frame.cut(), frame.part()));
                segmentStart = i + 1;
                segmentBytes = 0;
            }
        }
        writingFrameCount = recentFrames.size();
    }

    public void onWritten() {
        if (writingFrameCount > 0) {
            storedEndPosition = recentFrames.get(writingFrameCount - 1).nextPosition();
            recentFrames.subList(0, writingFrameCount).clear();
            writingFrameCount = 0;
        }
    }

    /** Stops serving the cuts before {@code cut}, and deletes the segments that hold only such cuts. */
    public void releaseBefore(long cut, StoreUpdate update) {
        if (writingFrameCount > 0 || new StreamPosition(firstRetainedCut, 0).compareTo(storedEndPosition) < 0) {
            update.deleteRange(toKey(firstRetainedCut, 0), toKey(cut, 0));
        }
        firstRetainedCut = cut;
        segmentKeys.headSet(new StreamPosition(cut, 0)).clear();
    }

    /** Deletes the segments that an earlier process spilled after its last checkpoint. */
    public void deleteUncheckpointed(StoreUpdate update) {
        update.deleteRange(toKey(firstIndexedCut, 0), KeyCodec.prefixEnd(prefix));
    }

    void setChangeListener(Runnable listener) {
        onChanged = listener;
    }

    OutputWatermark announcedWatermark() {
        return announcedWatermark;
    }

    StreamPosition getEndPosition() {
        return new StreamPosition(
                Math.max(watermark.getCut(), announcedWatermark.getCut()) + 1, framesEndPosition.part());
    }

    /** Returns null unless {@code cut} is complete and recent. */
    StreamMessage.@Nullable Checksum findChecksum(long cut) {
        return cut < getEndPosition().cut() ? checksums.findChecksum(cut) : null;
    }

    long firstRetainedCut() {
        return firstRetainedCut;
    }

    Reader openReader(StreamPosition position) {
        return new Reader(position);
    }

    private void closeFrame(boolean isLast) {
        // The buffer keeps the capacity of an ordinary cut, until the next checkpoint.
        boolean endsLargeCut = isLast && framesEndPosition.part() > 0;
        byte[] changes = endsLargeCut ? payload.takeBytes() : payload.toByteArray();
        payload.reset();
        addFrame(changes, isLast);
    }

    private void addFrame(byte[] changes, boolean isLast) {
        long cut = watermark.getCut() + 1;
        checkState(cut > announcedWatermark.getCut(), "cut %s has a change, but was announced as complete", cut);
        Frame frame = new Frame(cut, cut, framesEndPosition.part(), isLast, changes);
        recentFrames.add(frame);
        checksums.addFrame(frame);
        framesEndPosition = frame.nextPosition();
        onChanged.run();
    }

    private byte[] toKey(long cut, int part) {
        return Bytes.concat(prefix, Longs.toByteArray(cut), Ints.toByteArray(part));
    }

    /** Reads the log sequentially. */
    final class Reader {
        private StreamPosition position;
        private List<Frame> segment = List.of();

        private Reader(StreamPosition position) {
            this.position = position;
        }

        StreamPosition position() {
            return position;
        }

        /** Returns whether the log has no change from the position on. */
        boolean isAtEnd() {
            return position.compareTo(framesEndPosition) >= 0 && position.cut() >= firstRetainedCut;
        }

        /** Moves past {@code cut}, up to which the log has no further change. */
        void skipThrough(long cut) {
            if (cut >= position.cut()) {
                position = new StreamPosition(cut + 1, 0);
            }
        }

        /** Returns the next frame, or null if it is not produced yet or no longer retained. */
        @Nullable
        Frame readFrame() {
            if (position.compareTo(framesEndPosition) >= 0 || position.cut() < firstRetainedCut) {
                return null;
            }
            Frame next = position.compareTo(storedEndPosition) < 0 ? findStoredFrame() : null;
            if (next == null) {
                segment = List.of();
                next = findIn(recentFrames);
            }
            checkState(
                    next == null ? position.part() == 0 : next.part() == position.part(),
                    "the log has no frame at %s",
                    position);
            Frame frame = next == null
                    ? new Frame(position.cut(), framesEndPosition.cut() - 1, 0, true, NO_PAYLOAD)
                    : new Frame(position.cut(), next.cut(), next.part(), next.isLast(), next.payload());
            position = frame.nextPosition();
            if (!segment.isEmpty() && isConsumed(segment.getLast())) {
                segment = List.of();
            }
            return frame;
        }

        private @Nullable Frame findStoredFrame() {
            if (findIn(segment) != null) {
                return findIn(segment);
            }
            if (position.cut() >= firstIndexedCut) {
                StreamPosition key = requireNonNull(segmentKeys.ceiling(position));
                segment = SEGMENT_CODEC
                        .decode(requireNonNull(
                                store.get(toKey(key.cut(), key.part())), () -> "the segment at " + key + " is missing"))
                        .readFrames();
            } else {
                byte[] endKey = toKey(storedEndPosition.cut(), storedEndPosition.part());
                store.scan(toKey(position.cut(), position.part()), endKey, false, (_, value) -> {
                    segment = SEGMENT_CODEC.decode(value).readFrames();
                    return false;
                });
            }
            return findIn(segment);
        }

        private @Nullable Frame findIn(List<Frame> frames) {
            int high = frames.size();
            // A subscriber that keeps up needs the last frame or none.
            int low = high >= 2 && isConsumed(frames.get(high - 2)) ? high - 1 : 0;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (isConsumed(frames.get(middle))) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low < frames.size() ? frames.get(low) : null;
        }

        private boolean isConsumed(Frame frame) {
            return frame.nextPosition().compareTo(position) <= 0;
        }
    }
}
