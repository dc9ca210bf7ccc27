package io.lockstep.shard.stream;

import io.lockstep.protocol.shard.ShardMessage.StreamRanges;
import io.lockstep.protocol.shard.StreamRange;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.async.CoalescingTask;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Combines the ranges of all shards into one message per subscriber and loop iteration. */
public final class StreamOutbox {
    private static final int MAX_PENDING_BYTES = 1 << 20;

    private final Endpoint endpoint;
    private final CoalescingTask flushTask;
    private final Map<Address, Link> links = new HashMap<>();
    private final List<Link> unflushedLinks = new ArrayList<>();

    public StreamOutbox(Endpoint endpoint) {
        this.endpoint = endpoint;
        this.flushTask = new CoalescingTask(endpoint.loop()::executeAfterEvents, this::flush);
    }

    /** Returns the link to {@code subscriber}, which the caller must release. */
    Link acquireLink(Address subscriber) {
        Link link = links.computeIfAbsent(subscriber, Link::new);
        link.referenceCount++;
        return link;
    }

    public void flush() {
        unflushedLinks.forEach(Link::flush);
        unflushedLinks.clear();
    }

    /** The unsent ranges of all subscriptions of one endpoint. */
    final class Link {
        private final Address subscriber;
        private final ByteWriter headers = new ByteWriter();

        private List<byte[]> payloads = new ArrayList<>();
        private long payloadBytes;
        private int referenceCount;

        private Link(Address subscriber) {
            this.subscriber = subscriber;
        }

        void add(StreamRange range) {
            if (headers.size() == 0) {
                unflushedLinks.add(this);
                flushTask.schedule();
            }
            range.writeTo(headers, payloads);
            payloadBytes += range.payload() == null ? 0 : range.payload().length;
            if (headers.size() + payloadBytes > MAX_PENDING_BYTES) {
                flush();
            }
        }

        void release() {
            if (--referenceCount == 0) {
                links.remove(subscriber);
            }
        }

        private void flush() {
            if (headers.size() > 0) {
                endpoint.send(subscriber, new StreamRanges(headers.takeBytes(), payloads));
                payloads = new ArrayList<>(payloads.size() * 3 / 2);
                payloadBytes = 0;
            }
        }
    }
}
