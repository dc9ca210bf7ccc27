package io.lockstep.shard.state;

import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed requests that their clients may still retry. It is a function of the log, so every leader knows them.
 * Past its size limit it forgets the oldest outcomes of the least recent client, and remembers that it did.
 */
public final class RequestHistory {
    private static final int MAX_BYTES = 1 << 20;
    private static final int OUTCOME_OVERHEAD_BYTES = 64;
    private static final Codec<Outcome[]> OUTCOMES_CODEC = Codec.of(Outcome[].class);

    /** The request {@code sequence} committed at {@code index}. */
    public record Outcome(long sequence, long index, byte[] requestRecord) {
        public @Nullable List<StatementResult> decodeResults() {
            return RequestRecord.decodeResults(requestRecord);
        }

        int sizeBytes() {
            return OUTCOME_OVERHEAD_BYTES + requestRecord.length;
        }
    }

    /** Clients by their last commit, each with at least one outcome, in log order. */
    private final Long2ObjectLinkedOpenHashMap<ArrayDeque<Outcome>> clients = new Long2ObjectLinkedOpenHashMap<>();

    private final LongSet changedClientIds = new LongOpenHashSet();
    private long forgottenThroughIndex;
    private long sizeBytes;

    static RequestHistory load(StateReader store, int shardId, long forgottenThroughIndex) {
        List<ArrayDeque<Outcome>> stored = new ArrayList<>();
        byte[] prefix = StorageKeys.forClients(shardId);
        store.scan(
                prefix,
                KeyCodec.prefixEnd(prefix),
                false,
                (_, value) -> stored.add(new ArrayDeque<>(List.of(OUTCOMES_CODEC.decode(value)))));
        stored.sort(Comparator.comparingLong(outcomes -> outcomes.getLast().index()));
        RequestHistory history = new RequestHistory();
        history.forgottenThroughIndex = forgottenThroughIndex;
        for (ArrayDeque<Outcome> outcomes : stored) {
            history.clients.put(
                    RequestRecord.readWithoutResults(
                                    new ByteReader(outcomes.getLast().requestRecord()))
                            .clientId(),
                    outcomes);
            history.sizeBytes += outcomes.stream().mapToLong(Outcome::sizeBytes).sum();
        }
        return history;
    }

    public @Nullable Outcome find(long clientId, long sequence) {
        ArrayDeque<Outcome> outcomes = clients.get(clientId);
        return outcomes == null
                ? null
                : outcomes.stream()
                        .filter(outcome -> outcome.sequence() == sequence)
                        .findFirst()
                        .orElse(null);
    }

    /** Returns the highest index whose outcome was dropped although its client had not finished with it. */
    public long forgottenThroughIndex() {
        return forgottenThroughIndex;
    }

    void add(long index, byte[] encodedRecord) {
        RequestRecord request = RequestRecord.readWithoutResults(new ByteReader(encodedRecord));
        ArrayDeque<Outcome> outcomes = clients.getAndMoveToLast(request.clientId());
        if (outcomes == null) {
            outcomes = new ArrayDeque<>(2);
            clients.put(request.clientId(), outcomes);
        }
        while (!outcomes.isEmpty() && outcomes.getFirst().sequence() < request.lowestPendingSequence()) {
            sizeBytes -= outcomes.removeFirst().sizeBytes();
        }
        outcomes.addLast(new Outcome(request.sequence(), index, encodedRecord));
        sizeBytes += outcomes.getLast().sizeBytes();
        changedClientIds.add(request.clientId());
        while (sizeBytes > MAX_BYTES) {
            forgetOldestOutcome();
        }
    }

    private void forgetOldestOutcome() {
        long clientId = clients.firstLongKey();
        ArrayDeque<Outcome> outcomes = clients.get(clientId);
        Outcome outcome = outcomes.removeFirst();
        sizeBytes -= outcome.sizeBytes();
        forgottenThroughIndex = Math.max(forgottenThroughIndex, outcome.index());
        changedClientIds.add(clientId);
        if (outcomes.isEmpty()) {
            clients.remove(clientId);
        }
    }

    /** Appends the writes that bring the store up to date with the changes since the previous call. */
    void drainChanges(int shardId, List<KeyValue> writes) {
        changedClientIds.forEach((long clientId) -> {
            ArrayDeque<Outcome> outcomes = clients.get(clientId);
            writes.add(new KeyValue(
                    StorageKeys.forClient(shardId, clientId),
                    outcomes == null ? null : OUTCOMES_CODEC.encode(outcomes.toArray(Outcome[]::new))));
        });
        changedClientIds.clear();
    }
}
