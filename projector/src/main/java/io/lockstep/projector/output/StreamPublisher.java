package io.lockstep.projector.output;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the output logs of an event loop to their subscribers, each at its own pace and within its credit window. A cut
 * costs nothing for a stream without changes: its progress is a watermark, which is sent once per link.
 */
public final class StreamPublisher {
    private static final long SUBSCRIBER_TIMEOUT_NANOS = SECONDS.toNanos(30);

    /** Bounds the stored frames that one call reads, and that wait for a local subscriber's event loop. */
    private static final int MAX_ROUND_BYTES = 4 << 20;

    private final Endpoint endpoint;
    private final Map<StreamId, Publication> publications = new LinkedHashMap<>();
    private final Map<Address, OutgoingLink> links = new LinkedHashMap<>();

    /** The publications that may have frames to send, or whose watermark has been replaced. */
    private final ArrayDeque<Publication> readyPublications = new ArrayDeque<>();

    private final List<OutgoingLink> dueLinks = new ArrayList<>();
    private long lastWatermarkId;
    private long lastSequence;
    private int subscriberCount;

    public StreamPublisher(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    public OutputWatermark createWatermark(long cut) {
        return new OutputWatermark(++lastWatermarkId, cut);
    }

    public void publish(StreamId streamId, OutputLog log, Consumer<Throwable> onReadFailure) {
        Publication publication = new Publication(log, onReadFailure);
        publications.put(streamId, publication);
        log.setChangeListener(() -> markReady(publication));
    }

    public void unpublish(StreamId streamId) {
        Publication publication = publications.remove(streamId);
        if (publication != null) {
            publication.removeSenders(_ -> true);
        }
    }

    /** Returns the first cut that a connected subscriber has not been sent, or {@link Long#MAX_VALUE} if there is none. */
    public long findOldestUnsentCut(StreamId streamId) {
        return Stream.ofNullable(publications.get(streamId))
                .flatMap(publication -> publication.senders.stream())
                .mapToLong(StreamSender::findFirstUnsentCut)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Handles a subscriber's message. Follow it with {@link #sendFrames}. */
    public void onMessage(Address subscriber, StreamMessage message) {
        switch (message) {
            case StreamMessage.Subscribe subscribe -> onSubscribe(subscriber, subscribe);
            case StreamMessage.Probes(List<StreamMessage.Probe> probes) -> onProbes(subscriber, probes);
            case StreamMessage.Unsubscribe(StreamId streamId, long subscriptionId) ->
                removeSenders(streamId, subscriber, subscriptionId);
            case StreamMessage.Credit credit -> onCredit(subscriber, credit);
            case StreamMessage.Frames _, StreamMessage.Statuses _ ->
                throw new IllegalArgumentException("unexpected " + message.getClass() + " from " + subscriber);
        }
    }

    public boolean mayHaveFramesToSend() {
        return !readyPublications.isEmpty() || !dueLinks.isEmpty();
    }

    /** Sends what the windows allow, with one message for all streams to a subscriber. Returns the recipient count. */
    public int sendFrames() {
        long remainingBytes = MAX_ROUND_BYTES;
        while (remainingBytes > 0 && !readyPublications.isEmpty()) {
            Publication publication = readyPublications.remove();
            publication.isReady = false;
            remainingBytes -= publication.collectFrames(remainingBytes);
            if (remainingBytes <= 0) {
                markReady(publication);
            }
        }
        // The streams whose frames have to wait leave their watermarks before those are sent.
        for (Publication publication : readyPublications) {
            publication.collectFrames(0);
        }
        int recipientCount = dueLinks.size();
        dueLinks.forEach(OutgoingLink::flush);
        dueLinks.clear();
        return recipientCount;
    }

    /** Removes subscribers that stopped probing. */
    public void expireSubscribers() {
        long deadlineNanos = endpoint.loop().nowNanos() - SUBSCRIBER_TIMEOUT_NANOS;
        for (Publication publication : publications.values()) {
            publication.removeSenders(sender -> sender.lastContactNanos() - deadlineNanos < 0);
        }
        links.values().removeIf(link -> link.lastContactNanos() - deadlineNanos < 0);
        subscriberCount = (int) publications.values().stream()
                .flatMap(publication -> publication.senders.stream())
                .map(StreamSender::subscriber)
                .distinct()
                .count();
    }

    /** Returns the number of subscribing endpoints as of the last {@link #expireSubscribers}. */
    public int subscriberCount() {
        return subscriberCount;
    }

    Endpoint endpoint() {
        return endpoint;
    }

    /** Numbers grow across all links, so that those of a link that is created again are not mistaken for old ones. */
    long allocateSequence() {
        return ++lastSequence;
    }

    void addDueLink(OutgoingLink link) {
        dueLinks.add(link);
    }

    private void markReady(Publication publication) {
        if (!publication.isReady) {
            publication.isReady = true;
            readyPublications.add(publication);
        }
    }

    private void onSubscribe(Address subscriber, StreamMessage.Subscribe request) {
        Publication publication = publications.get(request.streamId());
        if (publication != null && publication.findSender(subscriber, request.subscriptionId()) == null) {
            removeSenders(request.streamId(), subscriber, request.subscriptionId());
            markReady(publication);
            OutgoingLink link = links.computeIfAbsent(subscriber, _ -> new OutgoingLink(this, subscriber));
            publication.senders.add(new StreamSender(
                    link, request, publication.log, endpoint.loop().nowNanos()));
        }
    }

    private void onCredit(Address subscriber, StreamMessage.Credit credit) {
        Publication publication = publications.get(credit.streamId());
        StreamSender sender = publication == null ? null : publication.findSender(subscriber, credit.subscriptionId());
        if (publication != null && sender != null && sender.addCredit(credit)) {
            markReady(publication);
        }
    }

    private void onProbes(Address subscriber, List<StreamMessage.Probe> probes) {
        List<StreamMessage.Status> statuses = new ArrayList<>(probes.size());
        long nowNanos = endpoint.loop().nowNanos();
        for (StreamMessage.Probe probe : probes) {
            Publication publication = publications.get(probe.streamId());
            if (publication != null) {
                StreamSender sender = publication.findSender(subscriber, probe.subscriptionId());
                if (sender != null) {
                    sender.recordContact(nowNanos);
                }
                statuses.add(new StreamMessage.Status(
                        probe.subscriptionId(),
                        sender != null,
                        publication.log.firstRetainedCut(),
                        publication.log.getEndPosition(),
                        probe.checksumCut() == null ? null : publication.log.findChecksum(probe.checksumCut())));
            }
        }
        if (!statuses.isEmpty()) {
            endpoint.send(subscriber, new StreamMessage.Statuses(statuses));
        }
    }

    private void removeSenders(StreamId streamId, Address subscriber, long maxSubscriptionId) {
        Publication publication = publications.get(streamId);
        if (publication != null) {
            publication.removeSenders(
                    sender -> sender.subscriber().equals(subscriber) && sender.subscriptionId() <= maxSubscriptionId);
        }
    }

    private static final class Publication {
        final OutputLog log;
        final Consumer<Throwable> onReadFailure;
        final List<StreamSender> senders = new ArrayList<>();
        boolean isReady;

        Publication(OutputLog log, Consumer<Throwable> onReadFailure) {
            this.log = log;
            this.onReadFailure = onReadFailure;
        }

        long collectFrames(long maxBytes) {
            long collectedBytes = 0;
            try {
                for (StreamSender sender : senders) {
                    collectedBytes += sender.collectFrames(maxBytes - collectedBytes);
                }
            } catch (RuntimeException e) {
                removeSenders(_ -> true);
                onReadFailure.accept(e);
            }
            return collectedBytes;
        }

        @Nullable
        StreamSender findSender(Address subscriber, long subscriptionId) {
            for (StreamSender sender : senders) {
                if (sender.subscriptionId() == subscriptionId
                        && sender.subscriber().equals(subscriber)) {
                    return sender;
                }
            }
            return null;
        }

        void removeSenders(Predicate<StreamSender> isRemoved) {
            senders.stream().filter(isRemoved).forEach(StreamSender::leaveWatermark);
            senders.removeIf(isRemoved);
        }
    }
}
