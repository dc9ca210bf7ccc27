package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.Address;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The requests that one leader has seen in its term, with their results. Unlike {@link RequestHistory} it includes
 * failures, so that a duplicate cannot succeed after the client was told that nothing was written.
 */
public final class ResponseCache {
    static final int MAX_CLIENT_COUNT = 16_384;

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
        clients.values().forEach(ClientRequests::removeRunningRequests);
    }

    /** Returns the index after which every entry's request is known to this cache. */
    long completeAfterIndex() {
        return completeAfterIndex;
    }

    ClientRequests getClient(long clientId, RetainedResults retainedResults, LongSupplier lastIndex) {
        ClientRequests client = clients.getAndMoveToLast(clientId);
        if (client == null) {
            if (clients.size() >= MAX_CLIENT_COUNT) {
                evictOldestIdleClient();
                completeAfterIndex = lastIndex.getAsLong();
            }
            client = new ClientRequests(retainedResults);
            clients.put(clientId, client);
        }
        return client;
    }

    List<Address> listWaitingClients() {
        return clients.values().stream()
                .filter(ClientRequests::hasRunningRequest)
                .map(client -> requireNonNull(client.address))
                .toList();
    }

    /** A running request is not in the replicated history yet, so forgetting it would let its duplicate run too. */
    private void evictOldestIdleClient() {
        for (Iterator<ClientRequests> candidates = clients.values().iterator(); candidates.hasNext(); ) {
            if (!candidates.next().hasRunningRequest()) {
                candidates.remove();
                return;
            }
        }
    }
}
