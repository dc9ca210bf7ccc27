package io.lockstep.shard.stream;

import io.lockstep.protocol.shard.ChangeEntry;
import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.ShardMessage.StreamDemand;
import io.lockstep.protocol.shard.ShardMessage.StreamDemands;
import io.lockstep.protocol.shard.ShardMessage.StreamRange;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Sends one replica's committed transactions to its subscribers, each at its own position and within its credit. */
public final class ChangeStream {
    private static final int MAX_RANGE_BYTES = 1 << 20;

    private record SubscriberId(Address address, long subscriptionId) {}

    private final EventLoop loop;
    private final ReplicatedGroup group;
    private final BiConsumer<Address, StreamRange> outbox;
    private final Map<SubscriberId, Subscriber> subscribers = new LinkedHashMap<>();

    public ChangeStream(EventLoop loop, ReplicatedGroup group, BiConsumer<Address, StreamRange> outbox) {
        this.loop = loop;
        this.group = group;
        this.outbox = outbox;
    }

    public void onDemand(Address sender, StreamDemand demand) {
        SubscriberId id = new SubscriberId(sender, demand.subscriptionId());
        Subscriber subscriber = subscribers.get(id);
        if (subscriber != null && subscriber.epoch > demand.epoch()) {
            return;
        }
        if (demand.byteLimit() < 0) {
            subscribers.remove(id);
            return;
        }
        if (subscriber == null || subscriber.epoch < demand.epoch()) {
            subscriber = new Subscriber(id, demand);
            subscribers.put(id, subscriber);
        }
        subscriber.byteLimit = Math.max(subscriber.byteLimit, demand.byteLimit());
        subscriber.lastDemandNanos = loop.nowNanos();
        subscriber.blockedEntryBytes = 0;
        if (demand.cutIndex() > group.commitIndex()) {
            group.markCommitted(new LogPosition(demand.cutTerm(), demand.cutIndex()));
        }
        // An empty range names the leader, and reveals a lost range as a gap.
        subscriber.send(subscriber.sentIndex, List.of(), false);
        subscriber.sendCommitted();
    }

    public void sendCommitted() {
        for (Subscriber subscriber : subscribers.values()) {
            subscriber.sendCommitted();
        }
    }

    public void removeExpiredSubscribers() {
        subscribers
                .values()
                .removeIf(subscriber -> loop.nowNanos() - subscriber.lastDemandNanos > StreamDemands.LEASE_NANOS);
    }

    public void close() {
        subscribers.clear();
    }

    private final class Subscriber {
        private final SubscriberId id;
        private final int epoch;
        private long sentIndex;
        private long sentBytes;
        private long byteLimit;
        private long lastDemandNanos;
        private int blockedEntryBytes;
        private boolean reading;

        Subscriber(SubscriberId id, StreamDemand demand) {
            this.id = id;
            this.epoch = demand.epoch();
            this.sentIndex = demand.receivedIndex();
            this.sentBytes = demand.receivedBytes();
        }

        private boolean canSend() {
            return !reading && blockedEntryBytes == 0 && sentIndex < group.commitIndex() && sentBytes < byteLimit;
        }

        void sendCommitted() {
            if (!canSend()) {
                return;
            }
            int entryBytes = group.getEntryBytes(sentIndex + 1);
            if (sentBytes + entryBytes > byteLimit + ReplicatedGroup.MAX_READ_EXCESS_BYTES) {
                blockedEntryBytes = entryBytes;
                send(sentIndex, List.of(), false);
            } else {
                reading = true;
                group.readEntries(
                        sentIndex + 1,
                        group.commitIndex(),
                        (int) Math.min(MAX_RANGE_BYTES, byteLimit - sentBytes),
                        this::onRead);
            }
        }

        private void onRead(List<LogEntry> entries) {
            reading = false;
            if (entries.isEmpty()) {
                send(sentIndex, List.of(), sentIndex + 1 < group.firstRetainedIndex());
                return;
            }
            List<ChangeEntry> transactions = new ArrayList<>(entries.size());
            for (LogEntry entry : entries) {
                if (EntryFormat.isTransaction(entry.payload())) {
                    transactions.add(new ChangeEntry(entry.index(), entry.payload()));
                    sentBytes += entry.payload().length;
                }
            }
            send(entries.getLast().index(), transactions, false);
            if (canSend() && equals(subscribers.get(id))) {
                loop.execute(ChangeStream.this::sendCommitted);
            }
        }

        void send(long throughIndex, List<ChangeEntry> transactions, boolean truncated) {
            outbox.accept(
                    id.address(),
                    new StreamRange(
                            id.subscriptionId(),
                            epoch,
                            sentIndex,
                            throughIndex,
                            transactions,
                            group.leaderId(),
                            truncated,
                            blockedEntryBytes));
            sentIndex = throughIndex;
        }
    }
}
