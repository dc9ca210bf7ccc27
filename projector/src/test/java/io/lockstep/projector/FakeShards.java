package io.lockstep.projector;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ChangeEntry;
import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.StreamRangeWriter;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves scans and change streams from logs in memory, in place of the shard role. */
final class FakeShards {
    private record Change(long storageId, ByteKey key, byte @Nullable [] after, ChangeEntry entry) {}

    private record SubscriptionId(Address subscriber, long id) {}

    int maxPageRowCount = Integer.MAX_VALUE;

    /** Whether an entry beyond the byte limit of its subscription waits for more credit, as on a real shard. */
    boolean limitsStreams;

    private final List<List<Change>> logs;
    private final Map<Integer, Map<ByteKey, byte[]>> tables = new HashMap<>();
    private final Map<SubscriptionId, Sender> senders = new LinkedHashMap<>();
    private int openedSubscriptionCount;
    private final RpcEndpoint rpc;
    private long[] truncatedIndexes;

    FakeShards(NodeRuntime runtime, int shardCount) {
        logs = Stream.<List<Change>>generate(ArrayList::new).limit(shardCount).toList();
        truncatedIndexes = new long[shardCount];
        rpc = RpcEndpoint.bind(runtime.network(), Service.SHARD.addressOn(runtime.nodeId()), this::onRequest);
    }

    int shardCount() {
        return logs.size();
    }

    /** Replaces or, if {@code row} is null, deletes the row whose primary key is {@code id}. */
    void writeRow(Table table, long id, Object @Nullable [] row) {
        byte[] key = KeyCodec.encodeValue(id);
        byte[] after = row == null ? null : RowCodec.encode(row);
        Map<ByteKey, byte[]> rows = tables.computeIfAbsent(table.storageId(), _ -> new TreeMap<>());
        byte[] before = after == null ? rows.remove(new ByteKey(key)) : rows.put(new ByteKey(key), after);
        ByteWriter payload = new ByteWriter();
        EntryFormat.writeTransactionHeader(payload, new ByteWriter(), null);
        EntryFormat.writeChange(
                payload,
                table.storageId(),
                false,
                new ByteSlice().wrap(key),
                before == null ? null : new ByteSlice().wrap(before),
                after == null ? null : new ByteSlice().wrap(after));
        List<Change> log = logs.get(KeyCodec.partitionOf(key, shardCount()));
        log.add(new Change(
                table.storageId(), new ByteKey(key), after, new ChangeEntry(log.size() + 1, payload.toByteArray())));
    }

    Cut createCut(long number) {
        rpc.endpoint().loop().execute(() -> senders.values().forEach(Sender::sendEntries));
        return new Cut(
                number,
                0,
                number * 20_000,
                new long[shardCount()],
                logs.stream().mapToLong(List::size).toArray());
    }

    void truncateLogs(Cut cut) {
        truncatedIndexes = cut.indexes();
    }

    List<Object[]> getRows(Table table) {
        return tables.getOrDefault(table.storageId(), Map.of()).values().stream()
                .map(RowCodec::decode)
                .toList();
    }

    int getOpenedSubscriptionCount() {
        return openedSubscriptionCount;
    }

    long countSubscriptions(int nodeId) {
        return senders.keySet().stream()
                .filter(id -> id.subscriber().nodeId() == nodeId)
                .count();
    }

    private void onRequest(Address subscriber, Message request, Consumer<Message> responder) {
        if (request instanceof ShardMessage.ScanRequest scan) {
            responder.accept(
                    scan.index() < truncatedIndexes[scan.shardId()]
                            ? new ShardMessage.ScanRefusal(true)
                            : readPage(scan));
        } else if (request instanceof ShardMessage.StreamDemands demands) {
            for (ShardMessage.StreamDemand demand : demands.demands()) {
                var id = new SubscriptionId(subscriber, demand.subscriptionId());
                Sender sender = senders.get(id);
                if (demand.byteLimit() < 0) {
                    senders.remove(id);
                } else if (sender == null || sender.demand.epoch() < demand.epoch()) {
                    sender = new Sender(subscriber, demand);
                    openedSubscriptionCount++;
                    senders.put(id, sender);
                    sender.sendEntries();
                } else if (limitsStreams && sender.demand.epoch() == demand.epoch()) {
                    sender.byteLimit = Math.max(sender.byteLimit, demand.byteLimit());
                    sender.sendEntries();
                }
            }
        }
    }

    /** Page sizes are random, because the output must not depend on them. */
    private ScanPage readPage(ShardMessage.ScanRequest scan) {
        TreeMap<ByteKey, byte[]> rows = new TreeMap<>();
        logs.get(scan.shardId()).stream()
                .limit(scan.index())
                .filter(change -> change.storageId() == scan.storageId())
                .forEach(change -> rows.compute(change.key(), (_, _) -> change.after()));
        rows.headMap(new ByteKey(scan.fromKey())).clear();
        int rowCount = Math.min(
                Math.min(rows.size(), maxPageRowCount),
                rpc.endpoint().loop().random().nextInt(1, rows.size() + 20));
        ByteWriter packedRows = new ByteWriter();
        for (int i = 0; i < rowCount; i++) {
            packedRows.writeLengthPrefixed(rows.pollFirstEntry().getValue());
        }
        return new ScanPage(
                packedRows.toByteArray(),
                rowCount,
                rowCount,
                rows.isEmpty() ? null : rows.firstKey().bytes());
    }

    private final class Sender {
        final Address subscriber;
        final ShardMessage.StreamDemand demand;
        long sentIndex;
        long sentBytes;
        long byteLimit;

        Sender(Address subscriber, ShardMessage.StreamDemand demand) {
            this.subscriber = subscriber;
            this.demand = demand;
            sentIndex = demand.receivedIndex();
            byteLimit = demand.byteLimit();
        }

        void sendEntries() {
            List<Change> log = logs.get(demand.shardId());
            var ranges = new StreamRangeWriter();
            if (sentIndex < truncatedIndexes[demand.shardId()]) {
                beginRange(ranges).endTruncated();
            } else {
                beginRange(ranges).endEmpty();
                for (; sentIndex < log.size(); sentIndex++) {
                    byte[] payload = log.get((int) sentIndex).entry().payload();
                    if (limitsStreams && sentBytes + payload.length > byteLimit) {
                        beginRange(ranges).endBlocked(payload.length);
                        break;
                    }
                    sentBytes += payload.length;
                    beginRange(ranges).endWithTransaction(payload);
                }
            }
            rpc.endpoint().send(subscriber, ranges.takeMessage());
        }

        private StreamRangeWriter beginRange(StreamRangeWriter ranges) {
            return ranges.beginRange(demand.subscriptionId(), demand.epoch(), -1, sentIndex);
        }
    }
}
