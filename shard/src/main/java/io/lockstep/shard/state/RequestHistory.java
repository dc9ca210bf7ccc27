package io.lockstep.shard.state;

import com.google.common.collect.Iterables;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed requests that their clients may still retry. It is a function of the log, so every leader knows them.
 * Past its size limit it forgets the oldest outcomes of the least recent client, and remembers that it did.
 */
public final class RequestHistory {
    private static final int MAX_BYTES = 1 << 20;

    private static final Codec<Outcome[]> OUTCOMES_CODEC = Codec.of(Outcome[].class);

    /** The request {@code sequence} committed at {@code index}. */
    public record Outcome(long sequence, long index, byte[] requestRecord) {
        public @Nullable List<StatementResult> decodeResults() {
            return RequestRecord.decodeResults(requestRecord);
        }
    }

    /** Clients by their last commit, each with at least one outcome. */
    private final Long2ObjectLinkedOpenHashMap<OutcomeQueue> clients = new Long2ObjectLinkedOpenHashMap<>();

    private final LongSet changedClientIds = new LongOpenHashSet();
    private long forgottenThroughIndex;
    private long sizeBytes;

    static RequestHistory load(StateReader store, int shardId, long forgottenThroughIndex) {
        List<List<Outcome>> stored = new ArrayList<>();
        byte[] prefix = StorageKeys.forClients(shardId);
        store.scan(
                prefix,
                KeyCodec.prefixEnd(prefix),
                false,
                (_, value) -> stored.add(List.of(OUTCOMES_CODEC.decode(value))));
        stored.sort(Comparator.comparingLong(outcomes -> outcomes.getLast().index()));
        RequestHistory history = new RequestHistory();
        history.forgottenThroughIndex = forgottenThroughIndex;
        for (List<Outcome> outcomes : stored) {
            OutcomeQueue queue = new OutcomeQueue();
            for (Outcome outcome : outcomes) {
                history.sizeBytes += queue.addLast(
                        outcome.sequence(), outcome.index(), new ByteSlice().wrap(outcome.requestRecord()));
            }
            history.clients.put(
                    RequestRecord.read(new ByteReader(outcomes.getLast().requestRecord()))
                            .clientId(),
                    queue);
        }
        return history;
    }

    public @Nullable Outcome find(long clientId, long sequence) {
        OutcomeQueue outcomes = clients.get(clientId);
        return outcomes == null
                ? null
                : Iterables.getFirst(outcomes.listOutcomes(candidate -> candidate == sequence), null);
    }

    /** Returns the highest index whose outcome was dropped although its client had not finished with it. */
    public long forgottenThroughIndex() {
        return forgottenThroughIndex;
    }

    void add(long index, ByteSlice requestRecord) {
        RequestRecord request = RequestRecord.read(
                new ByteReader(requestRecord.array(), requestRecord.offset(), requestRecord.length()));
        OutcomeQueue outcomes = clients.getAndMoveToLast(request.clientId());
        if (outcomes == null) {
            outcomes = new OutcomeQueue();
            clients.put(request.clientId(), outcomes);
        }
        sizeBytes -= outcomes.removeBelow(request.lowestPendingSequence());
        sizeBytes += outcomes.addLast(request.sequence(), index, requestRecord);
        if (!outcomes.isChanged) {
            outcomes.isChanged = true;
            changedClientIds.add(request.clientId());
        }
        while (sizeBytes > MAX_BYTES) {
            forgetOldestOutcome();
        }
    }

    private void forgetOldestOutcome() {
        long clientId = clients.firstLongKey();
        OutcomeQueue outcomes = clients.get(clientId);
        forgottenThroughIndex = Math.max(forgottenThroughIndex, outcomes.getFirstIndex());
        sizeBytes -= outcomes.removeFirst();
        changedClientIds.add(clientId);
        if (outcomes.isEmpty()) {
            clients.remove(clientId);
        }
    }

    /** Adds the values, null for a deletion, that bring the store up to date with the changes since the previous call. */
    void drainChanges(int shardId, NavigableMap<byte[], byte @Nullable []> valuesByKey) {
        changedClientIds.forEach((long clientId) -> {
            OutcomeQueue outcomes = clients.get(clientId);
            byte[] value = null;
            if (outcomes != null) {
                outcomes.isChanged = false;
                value = OUTCOMES_CODEC.encode(outcomes.listOutcomes(_ -> true).toArray(Outcome[]::new));
            }
            valuesByKey.put(StorageKeys.forClient(shardId, clientId), value);
        });
        changedClientIds.clear();
    }
}
