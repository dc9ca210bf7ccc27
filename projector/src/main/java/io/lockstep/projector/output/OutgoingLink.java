package io.lockstep.projector.output;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.Address;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the frames and the progress of all streams to one subscriber, and sends them in numbered messages. */
final class OutgoingLink {
    private static final int TARGET_MESSAGE_BYTES = 512 << 10;
    private static final long[] NO_WATERMARKS = {};

    private final StreamPublisher publisher;
    private final Address subscriber;
    private final Map<OutputWatermark, Announcement> announcements = new HashMap<>();
    private final List<Announcement> dueAnnouncements = new ArrayList<>();
    private final LongArrayList subscriptionIds = new LongArrayList();
    private final List<Frame> frames = new ArrayList<>();
    private final List<StreamSender> movedSenders = new ArrayList<>();
    private long frameBytes;
    private long lastSequence;
    private long lastContactNanos;
    private boolean isDue;

    OutgoingLink(StreamPublisher publisher, Address subscriber) {
        this.publisher = publisher;
        this.subscriber = subscriber;
    }

    Address subscriber() {
        return subscriber;
    }

    long lastContactNanos() {
        return lastContactNanos;
    }

    void recordContact(long nowNanos) {
        lastContactNanos = nowNanos;
    }

    void addFrame(long subscriptionId, Frame frame) {
        subscriptionIds.add(subscriptionId);
        frames.add(frame);
        frameBytes += frame.sizeBytes();
        if (frameBytes >= TARGET_MESSAGE_BYTES) {
            sendMessage(List.of(), NO_WATERMARKS);
        } else {
            markDue();
        }
    }

    /** Includes the new watermark of {@code sender} in the next message. */
    void addMovedSender(StreamSender sender) {
        movedSenders.add(sender);
    }

    /**
     * Moves a subscription at the start of {@code nextCut} from {@code previous} to {@code watermark}. That causes a message
     * only if it completes a cut.
     */
    @Nullable
    Announcement moveFollower(long nextCut, @Nullable Announcement previous, @Nullable OutputWatermark watermark) {
        if (previous != null && --previous.followerCount == 0) {
            announcements.remove(previous.watermark);
            previous.watermark.announcements().remove(previous);
        }
        if (watermark == null) {
            return null;
        }
        Announcement announcement = announcements.computeIfAbsent(watermark, Announcement::new);
        if (announcement.followerCount++ == 0) {
            watermark.announcements().add(announcement);
        }
        announcement.enqueue();
        if (watermark.getCut() >= nextCut) {
            markDue();
        }
        return announcement;
    }

    /** Sends the watermarks too, so every follower must have been sent all its frames. */
    void flush() {
        isDue = false;
        long[] watermarks = new long[2 * dueAnnouncements.size()];
        for (int i = 0; i < dueAnnouncements.size(); i++) {
            Announcement announcement = dueAnnouncements.get(i);
            announcement.isQueued = false;
            announcement.sentCut = announcement.watermark.getCut();
            watermarks[2 * i] = announcement.watermark.id();
            watermarks[2 * i + 1] = announcement.sentCut;
        }
        if (watermarks.length > 0 || !frames.isEmpty()) {
            sendMessage(
                    movedSenders.isEmpty()
                            ? List.of()
                            : movedSenders.stream()
                                    .map(StreamSender::announceMove)
                                    .toList(),
                    watermarks);
            dueAnnouncements.clear();
            movedSenders.clear();
        }
    }

    private void sendMessage(List<StreamMessage.Follow> sentFollows, long[] watermarks) {
        var progress = new StreamMessage.Progress(lastSequence, publisher.allocateSequence(), sentFollows, watermarks);
        lastSequence = progress.sequence();
        publisher
                .endpoint()
                .send(
                        subscriber,
                        new StreamMessage.Frames(subscriptionIds.toLongArray(), List.copyOf(frames), progress));
        subscriptionIds.clear();
        frames.clear();
        frameBytes = 0;
    }

    private void markDue() {
        if (!isDue) {
            isDue = true;
            publisher.addDueLink(this);
        }
    }

    /** A watermark that streams of this link follow. */
    final class Announcement {
        final OutputWatermark watermark;

        /** What the subscriber has been told. */
        long sentCut = Long.MIN_VALUE;

        private int followerCount;
        private boolean isQueued;

        private Announcement(OutputWatermark watermark) {
            this.watermark = watermark;
        }

        void markDue() {
            enqueue();
            OutgoingLink.this.markDue();
        }

        private void enqueue() {
            if (!isQueued) {
                isQueued = true;
                dueAnnouncements.add(this);
            }
        }
    }
}
