package io.lockstep.testing.simulator;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.host.EntryBatch;
import io.lockstep.replication.host.RaftBatch;
import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.simulation.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;

/**
 * Finds the log position of each write in the replication traffic, also for writes whose client got no response. A
 * retried write can appear in several terms. Only the last can commit, because a leader proposes nothing before the
 * fate of all earlier entries is decided; if two do commit, the tables differ from the model.
 */
final class LogObserver implements SimulatedNetwork.Interceptor {
    /** The text that names write {@code $2} in a log entry. */
    static final String MARKER_SQL = "'<write ' || $2::bigint::text || '>'";

    private static final Pattern MARKER = Pattern.compile("<write ([0-9]+)>");

    private final Map<Long, ShardPosition> positionsByWriteId = new HashMap<>();

    record ShardPosition(int shardId, long term, long index) {}

    /** Returns null if no leader has replicated the write. */
    ShardPosition findPosition(long writeId) {
        return positionsByWriteId.get(writeId);
    }

    @Override
    public Message intercept(Address sender, Address destination, Message message) {
        if (message instanceof EntryBatch batch) {
            ByteReader input = new ByteReader(batch.entries());
            EntryView entry = new EntryView();
            while (input.hasRemaining()) {
                int groupId = EntryBatch.readEntry(input, entry);
                observeEntries(groupId, List.of(entry.toEntry()));
            }
        } else if (message instanceof RaftBatch batch) {
            for (RaftMessage raftMessage : batch.messages()) {
                if (raftMessage instanceof RaftMessage.Append append) {
                    observeEntries(append.groupId(), append.entries());
                } else if (raftMessage instanceof RaftMessage.CopyResponse copy) {
                    observeEntries(copy.groupId(), copy.entries());
                }
            }
        }
        return message;
    }

    private void observeEntries(int groupId, List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            MARKER.matcher(new String(entry.payload(), StandardCharsets.ISO_8859_1))
                    .results()
                    .forEach(match -> positionsByWriteId.merge(
                            Long.parseLong(match.group(1)),
                            new ShardPosition(groupId, entry.term(), entry.index()),
                            BinaryOperator.maxBy(Comparator.comparingLong(ShardPosition::term))));
        }
    }
}
