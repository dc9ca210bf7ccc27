package io.lockstep.protocol.stream;

import io.lockstep.runtime.BulkMessage;
import io.lockstep.runtime.Message;
import java.util.List;

/** The messages between a {@link StreamSubscriber} and the projector service. Any of them may be lost. */
public sealed interface StreamMessage extends Message {
    /** The largest window. A producer sends while the unacknowledged {@link Frame#sizeBytes} are below the window. */
    int WINDOW_BYTES = 1 << 20;

    /** Starts sending at {@code position}, and replaces a subscription of the sender to the stream with a lower id. */
    record Subscribe(StreamId streamId, long subscriptionId, StreamPosition position, int windowBytes)
            implements StreamMessage {}

    record Unsubscribe(StreamId streamId, long subscriptionId) implements StreamMessage {}

    /** Acknowledges the total size of the frames consumed under {@code subscriptionId}. */
    record Credit(StreamId streamId, long subscriptionId, long consumedBytes, int windowBytes)
            implements StreamMessage {}

    /** The frames of all streams to one subscriber; frame i belongs to {@code subscriptionIds[i]}. */
    record Frames(long[] subscriptionIds, List<Frame> frames) implements StreamMessage, BulkMessage {}

    /** Asks a producer replica for the {@link Status} of streams, and keeps their subscriptions alive. */
    record Probes(List<Probe> probes) implements StreamMessage {}

    record Probe(StreamId streamId, long subscriptionId) {}

    /** Answers the {@link Probes} of the streams that the replica runs. */
    record Statuses(List<Status> statuses) implements StreamMessage {}

    /** The replica can serve from the start of {@code firstRetainedCut} up to {@code endPosition}, exclusive. */
    record Status(long subscriptionId, boolean isSubscribed, long firstRetainedCut, StreamPosition endPosition) {}
}
