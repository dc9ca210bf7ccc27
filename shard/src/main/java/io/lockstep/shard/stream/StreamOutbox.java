package io.lockstep.shard.stream;

import io.lockstep.protocol.shard.StreamRangeWriter;
import io.lockstep.replication.EntryView;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.async.CoalescingTask;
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
    private final EntryView entryView = new EntryView();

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

    /** Returns a view that all streams of the lane reuse. */
    EntryView entryView() {
        return entryView;
    }

    public void flush() {
        unflushedLinks.forEach(Link::flush);
        unflushedLinks.clear();
    }

    /** The unsent ranges of all subscriptions of one endpoint. */
    final class Link {
        private final Address subscriber;
        private final StreamRangeWriter ranges = new StreamRangeWriter();
        private int referenceCount;

        private Link(Address subscriber) {
            this.subscriber = subscriber;
        }

        /** Returns the writer for one more range. */
        StreamRangeWriter prepareWriter() {
            if (ranges.getSizeBytes() == 0) {
                unflushedLinks.add(this);
                flushTask.schedule();
            } else if (ranges.getSizeBytes() > MAX_PENDING_BYTES) {
                flush();
            }
            return ranges;
        }

        void release() {
            if (--referenceCount == 0) {
                links.remove(subscriber);
            }
        }

        private void flush() {
            if (ranges.getSizeBytes() > 0) {
                endpoint.send(subscriber, ranges.takeMessage());
            }
        }
    }
}
