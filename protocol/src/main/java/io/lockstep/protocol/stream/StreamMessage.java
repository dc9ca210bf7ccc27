package io.lockstep.protocol.stream;

import io.lockstep.runtime.BulkMessage;
import io.lockstep.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between a {@link StreamSubscriber} and the projector service. Any of them may be lost. */
public sealed interface StreamMessage extends Message {
    /** The largest window. A producer sends while the unacknowledged {@link Frame#sizeBytes} are below the window. */
    int WINDOW_BYTES = 1 << 20;

    /** A producer can afford to send each cut to this many endpoints at once. */
    int MAX_UNPACED_SUBSCRIBERS = 24;

    /** Starts sending at {@code position}, and replaces a subscription of the sender to the stream with a lower id. */
    record Subscribe(StreamId streamId, long subscriptionId, StreamPosition position, int windowBytes)
            implements StreamMessage {}

    record Unsubscribe(StreamId streamId, long subscriptionId) implements StreamMessage {}

    /** Acknowledges the total size of the frames consumed under {@code subscriptionId}. */
    record Credit(StreamId streamId, long subscriptionId, long consumedBytes, int windowBytes)
            implements StreamMessage {}

    /** The frames of all streams to one subscriber; frame i belongs to {@code subscriptionIds[i]}. */
    record Frames(long[] subscriptionIds, List<Frame> frames, Progress progress)
            implements StreamMessage, BulkMessage {}

    /**
     * The progress of all streams on a link, which applies after the frames of its message. It is true only for a
     * subscriber that has received every message since a stream's {@link Follow}.
     *
     * @param previousSequence that of the previous message on the link, or 0 for the first
     * @param watermarks the id and then the cut of each {@link Watermark} that has advanced or gained a follower
     */
    record Progress(long previousSequence, long sequence, List<Follow> follows, long[] watermarks) {}

    /** Moves a subscription, which is at the start of {@code nextCut}, to another watermark. */
    record Follow(long subscriptionId, long watermarkId, long nextCut) {
        /** The stream lags, and advances only by its frames. */
        public static final long NO_WATERMARK = 0;
    }

    /** Asks a producer replica for the {@link Status} of streams, and keeps their subscriptions alive. */
    record Probes(List<Probe> probes) implements StreamMessage {}

    /** {@code checksumCut} is the cut whose {@link Checksum} the subscriber wants, or null. */
    record Probe(
            StreamId streamId,
            long subscriptionId,
            @Nullable Long checksumCut) {}

    /** Answers the {@link Probes} of the streams that the replica runs. */
    record Statuses(List<Status> statuses) implements StreamMessage {}

    /**
     * The replica can serve from the start of {@code firstRetainedCut} up to {@code endPosition}, exclusive.
     *
     * @param checksum null unless the probe asked for one, and the replica knows it
     */
    record Status(
            long subscriptionId,
            boolean isSubscribed,
            long firstRetainedCut,
            StreamPosition endPosition,
            @Nullable Checksum checksum) {}

    /** The sum of {@link Frame#computeChecksum} over the frames that a replica has produced for the cuts from {@code firstCut} to {@code lastCut}. */
    record Checksum(long firstCut, long lastCut, long sum) {}
}
