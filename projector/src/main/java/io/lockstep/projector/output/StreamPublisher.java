package io.lockstep.projector.output;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the output logs of an event loop to their subscribers, each at its own pace and within its credit window. */
public final class StreamPublisher {
    private static final long SUBSCRIBER_TIMEOUT_NANOS = SECONDS.toNanos(30);
    private static final int TARGET_MESSAGE_BYTES = 512 << 10;

    /** Bounds the stored frames that one call reads, and that wait for a local subscriber's event loop. */
    private static final int MAX_ROUND_BYTES = 4 << 20;

    private final Endpoint endpoint;
    private final Map<StreamId, Publication> publications = new LinkedHashMap<>();
    private final Map<Address, PendingMessage> pendingMessages = new LinkedHashMap<>();

    /** The publications that may have frames to send. */
    private final ArrayDeque<Publication> readyPublications = new ArrayDeque<>();

    private int subscriberCount;
    private long remainingRoundBytes;

    public StreamPublisher(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    public void publish(StreamId streamId, OutputLog log, Consumer<Throwable> onReadFailure) {
        Publication publication = new Publication(log, onReadFailure);
        publications.put(streamId, publication);
        log.setAdvanceListener(() -> markReady(publication));
    }

    public void unpublish(StreamId streamId) {
        readyPublications.remove(publications.remove(streamId));
    }

    /** Returns the first cut that a connected subscriber has not been sent, or {@link Long#MAX_VALUE} if there is none. */
    public long findOldestUnsentCut(StreamId streamId) {
        return Stream.ofNullable(publications.get(streamId))
                .flatMap(publication -> publication.senders.stream())
                .mapToLong(sender -> sender.reader.position().cut())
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
            case StreamMessage.Credit(StreamId streamId, long subscriptionId, long consumedBytes, int windowBytes) -> {
                Sender sender = findSender(streamId, subscriber, subscriptionId);
                if (sender != null && consumedBytes > sender.consumedBytes) {
                    sender.consumedBytes = consumedBytes;
                    sender.windowBytes = windowBytes;
                    markReady(requireNonNull(publications.get(streamId)));
                }
            }
            case StreamMessage.Frames _, StreamMessage.Statuses _ ->
                throw new IllegalArgumentException("unexpected " + message.getClass() + " from " + subscriber);
        }
    }

    public boolean mayHaveFramesToSend() {
        return !readyPublications.isEmpty();
    }

    /** Sends what the windows allow, with one message for all streams to a subscriber. Returns the recipient count. */
    public int sendFrames() {
        remainingRoundBytes = MAX_ROUND_BYTES;
        while (remainingRoundBytes > 0 && !readyPublications.isEmpty()) {
            Publication publication = readyPublications.remove();
            publication.isReady = false;
            try {
                publication.senders.forEach(this::collectFrames);
            } catch (RuntimeException e) {
                publication.onReadFailure.accept(e);
            }
            if (remainingRoundBytes <= 0) {
                markReady(publication);
            }
        }
        int recipientCount = pendingMessages.size();
        pendingMessages.forEach(this::send);
        pendingMessages.clear();
        return recipientCount;
    }

    /** Removes subscribers that stopped probing. */
    public void expireSubscribers() {
        long nowNanos = endpoint.loop().nowNanos();
        for (Publication publication : publications.values()) {
            publication.senders.removeIf(sender -> nowNanos - sender.lastContactNanos > SUBSCRIBER_TIMEOUT_NANOS);
        }
        subscriberCount = (int) publications.values().stream()
                .flatMap(publication -> publication.senders.stream())
                .map(sender -> sender.subscriber)
                .distinct()
                .count();
    }

    /** Returns the number of subscribing endpoints as of the last {@link #expireSubscribers}. */
    public int subscriberCount() {
        return subscriberCount;
    }

    private void markReady(Publication publication) {
        if (!publication.isReady) {
            publication.isReady = true;
            readyPublications.add(publication);
        }
    }

    private void collectFrames(Sender sender) {
        Frame frame;
        while (remainingRoundBytes > 0
                && sender.sentBytes - sender.consumedBytes < sender.windowBytes
                && (frame = sender.reader.readFrame()) != null) {
            sender.sentBytes += frame.sizeBytes();
            remainingRoundBytes -= frame.sizeBytes();
            PendingMessage message = pendingMessages.computeIfAbsent(sender.subscriber, _ -> new PendingMessage());
            message.subscriptionIds.add(sender.subscriptionId);
            message.frames.add(frame);
            message.sizeBytes += frame.sizeBytes();
            if (message.sizeBytes >= TARGET_MESSAGE_BYTES) {
                pendingMessages.remove(sender.subscriber);
                send(sender.subscriber, message);
            }
        }
    }

    private void send(Address subscriber, PendingMessage message) {
        endpoint.send(subscriber, new StreamMessage.Frames(message.subscriptionIds.toLongArray(), message.frames));
    }

    private void onSubscribe(Address subscriber, StreamMessage.Subscribe request) {
        Publication publication = publications.get(request.streamId());
        if (publication != null && findSender(request.streamId(), subscriber, request.subscriptionId()) == null) {
            removeSenders(request.streamId(), subscriber, request.subscriptionId());
            markReady(publication);
            OutputLog.Reader reader = publication.log.openReader(request.position());
            publication.senders.add(new Sender(
                    subscriber,
                    request.subscriptionId(),
                    reader,
                    request.windowBytes(),
                    endpoint.loop().nowNanos()));
        }
    }

    private void onProbes(Address subscriber, List<StreamMessage.Probe> probes) {
        List<StreamMessage.Status> statuses = new ArrayList<>(probes.size());
        for (StreamMessage.Probe probe : probes) {
            Publication publication = publications.get(probe.streamId());
            if (publication != null) {
                statuses.add(answerProbe(subscriber, probe, publication.log));
            }
        }
        if (!statuses.isEmpty()) {
            endpoint.send(subscriber, new StreamMessage.Statuses(statuses));
        }
    }

    private StreamMessage.Status answerProbe(Address subscriber, StreamMessage.Probe probe, OutputLog log) {
        Sender sender = findSender(probe.streamId(), subscriber, probe.subscriptionId());
        if (sender != null) {
            sender.lastContactNanos = endpoint.loop().nowNanos();
        }
        return new StreamMessage.Status(
                probe.subscriptionId(), sender != null, log.firstRetainedCut(), log.endPosition());
    }

    private void removeSenders(StreamId streamId, Address subscriber, long maxSubscriptionId) {
        Publication publication = publications.get(streamId);
        if (publication != null) {
            publication.senders.removeIf(
                    sender -> sender.subscriber.equals(subscriber) && sender.subscriptionId <= maxSubscriptionId);
        }
    }

    private @Nullable Sender findSender(StreamId streamId, Address subscriber, long subscriptionId) {
        Publication publication = publications.get(streamId);
        return publication == null
                ? null
                : publication.senders.stream()
                        .filter(sender ->
                                sender.subscriptionId == subscriptionId && sender.subscriber.equals(subscriber))
                        .findFirst()
                        .orElse(null);
    }

    private static final class Publication {
        final OutputLog log;
        final Consumer<Throwable> onReadFailure;
        final List<Sender> senders = new ArrayList<>();
        boolean isReady;

        Publication(OutputLog log, Consumer<Throwable> onReadFailure) {
            this.log = log;
            this.onReadFailure = onReadFailure;
        }
    }

    private static final class Sender {
        final Address subscriber;
        final long subscriptionId;
        final OutputLog.Reader reader;
        long sentBytes;
        long consumedBytes;
        int windowBytes;
        long lastContactNanos;

        Sender(
                Address subscriber,
                long subscriptionId,
                OutputLog.Reader reader,
                int windowBytes,
                long lastContactNanos) {
            this.subscriber = subscriber;
            this.subscriptionId = subscriptionId;
            this.reader = reader;
            this.windowBytes = windowBytes;
            this.lastContactNanos = lastContactNanos;
        }
    }

    private static final class PendingMessage {
        final LongArrayList subscriptionIds = new LongArrayList();
        final List<Frame> frames = new ArrayList<>();
        long sizeBytes;
    }
}
