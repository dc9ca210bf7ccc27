package io.lockstep.shard.stream;

import io.lockstep.protocol.shard.ChangeEntry;
import io.lockstep.protocol.shard.ShardMessage.StreamRange;
import io.lockstep.protocol.shard.ShardMessage.StreamRanges;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Combines the ranges of all shards into one message per subscriber and loop iteration. */
public final class StreamOutbox {
    private static final int MAX_PENDING_BYTES = 2 << 20;

    private final Endpoint endpoint;
    private final Map<Address, List<StreamRange>> pendingRanges = new LinkedHashMap<>();
    private long pendingBytes;

    public StreamOutbox(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    public void add(Address subscriber, StreamRange range) {
        if (pendingRanges.isEmpty()) {
            endpoint.loop().executeAfterEvents(this::flush);
        }
        pendingRanges.computeIfAbsent(subscriber, _ -> new ArrayList<>()).add(range);
        for (ChangeEntry entry : range.entries()) {
            pendingBytes += entry.payload().length;
        }
        if (pendingBytes > MAX_PENDING_BYTES) {
            flush();
        }
    }

    public void flush() {
        pendingRanges.forEach((subscriber, ranges) -> endpoint.send(subscriber, new StreamRanges(ranges)));
        pendingRanges.clear();
        pendingBytes = 0;
    }
}
