package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.ShardMessage.Request;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.Address;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests that one leader has seen in its term, with their results. Unlike {@link RequestHistory} it includes
 * failures, so that a duplicate cannot succeed after the client was told that nothing was written.
 */
public final class ResponseCache {
    static final int MAX_CLIENT_COUNT = 16_384;

    /** The requests that one client has not finished with. */
    static final class ClientRequests {
        /** A null value marks a running request. */
        private final Long2ObjectLinkedOpenHashMap<@Nullable ShardResult> results =
                new Long2ObjectLinkedOpenHashMap<>(4);

        private long lowestPendingSequence;

        @Nullable
        Address address;

        /** Marks {@code request} as running, or returns false if it is a duplicate. */
        boolean start(Request request) {
            lowestPendingSequence = Math.max(lowestPendingSequence, request.lowestPendingSequence());
            while (!results.isEmpty() && results.firstLongKey() < lowestPendingSequence) {
                results.removeFirst();
            }
            if (request.sequence() < lowestPendingSequence || results.containsKey(request.sequence())) {
                return false;
            }
            results.put(request.sequence(), null);
            return true;
        }

        @Nullable
        ShardResult findResult(long sequence) {
            return results.get(sequence);
        }

        void finish(long sequence, ShardResult result) {
            results.replace(sequence, result);
        }

        /** Lets a duplicate of the request run. */
        void forget(long sequence) {
            results.remove(sequence);
        }
    }

    private final Long2ObjectLinkedOpenHashMap<ClientRequests> clients = new Long2ObjectLinkedOpenHashMap<>();
    private long term;
    private long completeAfterIndex;

    /** Starts a period of leadership at {@code lastIndex}. Requests that an earlier period left running may run again. */
    void resume(long newTerm, long lastIndex) {
        if (newTerm != term) {
            term = newTerm;
            clients.clear();
        }
        completeAfterIndex = lastIndex;
        clients.values().forEach(client -> client.results.values().removeIf(Objects::isNull));
    }

    /** Returns the index after which every entry's request is known to this cache. */
    long completeAfterIndex() {
        return completeAfterIndex;
    }

    ClientRequests getClient(long clientId, LongSupplier lastIndex) {
        ClientRequests client = clients.getAndMoveToLast(clientId);
        if (client == null) {
            if (clients.size() >= MAX_CLIENT_COUNT) {
                evictOldestIdleClient();
                completeAfterIndex = lastIndex.getAsLong();
            }
            client = new ClientRequests();
            clients.put(clientId, client);
        }
        return client;
    }

    List<Address> listWaitingClients() {
        return clients.values().stream()
                .filter(client -> client.results.containsValue(null))
                .map(client -> requireNonNull(client.address))
                .toList();
    }

    /** A running request is not in the replicated history yet, so forgetting it would let its duplicate run too. */
    private void evictOldestIdleClient() {
        for (Iterator<ClientRequests> candidates = clients.values().iterator(); candidates.hasNext(); ) {
            if (!candidates.next().results.containsValue(null)) {
                candidates.remove();
                return;
            }
        }
    }
}
