package io.lockstep.projector.output;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.Address;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One subscription at its producer. While it has been sent all frames of its log, it follows the log's watermark. */
final class StreamSender {
    private final OutgoingLink link;
    private final long subscriptionId;
    private final OutputLog log;
    private final OutputLog.Reader reader;
    private OutgoingLink.@Nullable Announcement announcement;
    private boolean hasUnannouncedMove;
    private long sentBytes;
    private long consumedBytes;
    private int windowBytes;
    private long lastContactNanos;

    StreamSender(OutgoingLink link, StreamMessage.Subscribe request, OutputLog log, long nowNanos) {
        this.link = link;
        this.log = log;
        subscriptionId = request.subscriptionId();
        reader = log.openReader(request.position());
        windowBytes = request.windowBytes();
        recordContact(nowNanos);
    }

    Address subscriber() {
        return link.subscriber();
    }

    long subscriptionId() {
        return subscriptionId;
    }

    long lastContactNanos() {
        return lastContactNanos;
    }

    void recordContact(long nowNanos) {
        lastContactNanos = nowNanos;
        link.recordContact(nowNanos);
    }

    /** Returns whether {@code credit} is new. */
    boolean addCredit(StreamMessage.Credit credit) {
        if (credit.consumedBytes() <= consumedBytes) {
            return false;
        }
        consumedBytes = credit.consumedBytes();
        windowBytes = credit.windowBytes();
        return true;
    }

    long findFirstUnsentCut() {
        skipAnnouncedCuts();
        return reader.position().cut();
    }

    /** Adds to the link the frames that the window allows, up to about {@code maxBytes}, and returns their size. */
    long collectFrames(long maxBytes) {
        skipAnnouncedCuts();
        long startBytes = sentBytes;
        Frame frame;
        while (sentBytes - startBytes < maxBytes
                && sentBytes - consumedBytes < windowBytes
                && (frame = reader.readFrame()) != null) {
            sentBytes += frame.sizeBytes();
            link.addFrame(subscriptionId, frame);
        }
        setWatermark(reader.isAtEnd() && reader.position().part() == 0 ? log.announcedWatermark() : null);
        return sentBytes - startBytes;
    }

    void leaveWatermark() {
        skipAnnouncedCuts();
        setWatermark(null);
    }

    StreamMessage.Follow announceMove() {
        hasUnannouncedMove = false;
        long watermarkId = announcement == null ? StreamMessage.Follow.NO_WATERMARK : announcement.watermark.id();
        return new StreamMessage.Follow(
                subscriptionId, watermarkId, reader.position().cut());
    }

    private void setWatermark(@Nullable OutputWatermark watermark) {
        if (!Objects.equals(watermark, announcement == null ? null : announcement.watermark)) {
            announcement = link.moveFollower(reader.position().cut(), announcement, watermark);
            if (!hasUnannouncedMove) {
                hasUnannouncedMove = true;
                link.addMovedSender(this);
            }
        }
    }

    private void skipAnnouncedCuts() {
        if (announcement != null && !hasUnannouncedMove) {
            reader.skipThrough(announcement.sentCut);
        }
    }
}
