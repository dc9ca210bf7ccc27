package io.lockstep.shard.stream;

import com.google.common.collect.ObjectArrays;
import io.lockstep.protocol.shard.EntryKind;
import io.lockstep.protocol.shard.ShardMessage.StreamDemand;
import io.lockstep.protocol.shard.ShardMessage.StreamDemands;
import io.lockstep.protocol.shard.StreamRangeWriter;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.CoalescingTask;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends one replica's committed transactions to its subscribers, each at its own position and within its credit. */
public final class ChangeStream {
    private static final int MAX_BYTES_PER_TURN = 1 << 20;

    private final EventLoop loop;
    private final ReplicatedGroup group;
    private final StreamOutbox outbox;
    private final CoalescingTask continuation;

    private Subscriber[] subscribers = {};

    public ChangeStream(EventLoop loop, ReplicatedGroup group, StreamOutbox outbox) {
        this.loop = loop;
        this.group = group;
        this.outbox = outbox;
        this.continuation = new CoalescingTask(loop, this::sendCommitted);
    }

    public void onDemand(Address sender, StreamDemand demand) {
        Subscriber subscriber = findSubscriber(sender, demand.subscriptionId());
        if (subscriber != null && subscriber.epoch > demand.epoch()) {
            return;
        }
        if (subscriber != null && (subscriber.epoch < demand.epoch() || demand.byteLimit() < 0)) {
            removeSubscribers(subscriber::equals);
            subscriber = null;
        }
        if (demand.byteLimit() < 0) {
            return;
        }
        if (subscriber == null) {
            subscriber = new Subscriber(sender, demand);
            subscribers = ObjectArrays.concat(subscribers, subscriber);
        }
        subscriber.byteLimit = Math.max(subscriber.byteLimit, demand.byteLimit());
        subscriber.lastDemandNanos = loop.nowNanos();
        subscriber.isBlocked = false;
        if (demand.cutIndex() > group.commitIndex()) {
            group.markCommitted(new LogPosition(demand.cutTerm(), demand.cutIndex()));
        }
        // An empty range names the leader, and reveals a lost range as a gap.
        subscriber.beginRange().endEmpty();
        sendCommitted();
    }

    /** Serves the most advanced subscribers first. Those at the same index share one copy of each payload. */
    public void sendCommitted() {
        long commitIndex = group.commitIndex();
        EntryView entry = outbox.entryView();
        long byteCount = 0;
        Subscriber first;
        while ((first = findMostAdvancedSubscriber(commitIndex)) != null) {
            long index = first.sentIndex + 1;
            int entryBytes = group.getEntryBytes(index);
            if (byteCount >= MAX_BYTES_PER_TURN) {
                continuation.schedule();
                return;
            }
            if (!first.hasCreditFor(entryBytes)) {
                first.isBlocked = true;
                first.beginRange().endBlocked(entryBytes);
            } else if (group.tryViewEntry(index, entry)) {
                byte[] payload = entry.toPayload();
                entry.clearPayload();
                for (Subscriber subscriber : subscribers) {
                    if (subscriber.sentIndex + 1 == index
                            && subscriber.canSend()
                            && subscriber.hasCreditFor(entryBytes)) {
                        subscriber.sendNextEntry(payload);
                        byteCount += entryBytes;
                    }
                }
            } else {
                first.readFromDisk();
            }
        }
    }

    public void removeExpiredSubscribers() {
        removeSubscribers(subscriber -> loop.nowNanos() - subscriber.lastDemandNanos > StreamDemands.LEASE_NANOS);
    }

    public void close() {
        removeSubscribers(_ -> true);
    }

    private @Nullable Subscriber findSubscriber(Address address, long subscriptionId) {
        for (Subscriber subscriber : subscribers) {
            if (subscriber.subscriptionId == subscriptionId && subscriber.address.equals(address)) {
                return subscriber;
            }
        }
        return null;
    }

    /** Considers the subscribers that can be sent an entry now. */
    private @Nullable Subscriber findMostAdvancedSubscriber(long commitIndex) {
        Subscriber found = null;
        for (Subscriber subscriber : subscribers) {
            if (subscriber.sentIndex < commitIndex
                    && subscriber.canSend()
                    && (found == null || subscriber.sentIndex > found.sentIndex)) {
                found = subscriber;
            }
        }
        return found;
    }

    private void removeSubscribers(Predicate<Subscriber> condition) {
        List<Subscriber> remaining = new ArrayList<>();
        for (Subscriber subscriber : subscribers) {
            if (condition.test(subscriber)) {
                subscriber.link.release();
            } else {
                remaining.add(subscriber);
            }
        }
        if (remaining.size() < subscribers.length) {
            subscribers = remaining.toArray(Subscriber[]::new);
        }
    }

    private final class Subscriber {
        private final Address address;
        private final long subscriptionId;
        private final StreamOutbox.Link link;
        private final int epoch;

        private long sentIndex;
        private long sentBytes;
        private long byteLimit;
        private long lastDemandNanos;
        /** Whether nothing more can be sent before the next demand. */
        private boolean isBlocked;

        private boolean reading;

        Subscriber(Address address, StreamDemand demand) {
            this.address = address;
            this.subscriptionId = demand.subscriptionId();
            this.link = outbox.acquireLink(address);
            this.epoch = demand.epoch();
            this.sentIndex = demand.receivedIndex();
            this.sentBytes = demand.receivedBytes();
        }

        boolean canSend() {
            return !reading && !isBlocked && sentBytes < byteLimit;
        }

        boolean hasCreditFor(int entryBytes) {
            return sentBytes + entryBytes <= byteLimit + ReplicatedGroup.MAX_READ_EXCESS_BYTES;
        }

        void readFromDisk() {
            reading = true;
            group.readEntries(
                    sentIndex + 1,
                    group.commitIndex(),
                    (int) Math.min(MAX_BYTES_PER_TURN, byteLimit - sentBytes),
                    this::onRead);
        }

        private void onRead(List<LogEntry> entries) {
            reading = false;
            isBlocked = entries.isEmpty();
            entries.forEach(entry -> sendNextEntry(entry.payload()));
            if (isBlocked && sentIndex + 1 < group.firstRetainedIndex()) {
                beginRange().endTruncated();
            }
            continuation.schedule();
        }

        void sendNextEntry(byte[] payload) {
            if (EntryKind.fromPayload(payload).hasChanges()) {
                beginRange().endWithTransaction(payload);
                sentBytes += payload.length;
            } else {
                beginRange().endWithOtherEntry();
            }
            sentIndex++;
        }

        StreamRangeWriter beginRange() {
            return link.prepareWriter().beginRange(subscriptionId, epoch, group.leaderId(), sentIndex);
        }
    }
}
