package io.lockstep.bench.driver;

import com.google.common.collect.Lists;
import io.lockstep.storage.KeyCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sends each request to a node that owns its key, as the routing JDBC driver does. */
final class RoutedPool implements RequestPool {
    private final List<SessionPool> poolsByPartition = new ArrayList<>();
    private final Set<SessionPool> poolsWithBacklog = new LinkedHashSet<>();
    private int nextFallbackIndex;

    /** Connects to one owner of each partition; {@code clientIndex} spreads the clients over the owners. */
    RoutedPool(
            ClientContext context,
            List<List<Integer>> hostIndexesByPartition,
            int clientIndex,
            int connectionCount,
            int depth)
            throws IOException {
        List<Integer> hostIndexes =
                Lists.transform(hostIndexesByPartition, owners -> owners.get(clientIndex % owners.size()));
        Set<Integer> distinctIndexes = new LinkedHashSet<>(hostIndexes);
        int connectionsPerHost = Math.ceilDiv(connectionCount, distinctIndexes.size());
        Map<Integer, SessionPool> poolsByHost = new HashMap<>();
        for (int hostIndex : distinctIndexes) {
            poolsByHost.put(
                    hostIndex, new SessionPool(context, Collections.nCopies(connectionsPerHost, hostIndex), depth));
        }
        hostIndexes.forEach(hostIndex -> poolsByPartition.add(poolsByHost.get(hostIndex)));
    }

    @Override
    public void submit(Request request) {
        SessionPool pool = poolsByPartition.get(
                KeyCodec.partitionOfValue(request.operation().routingKey(), poolsByPartition.size()));
        // Any node can forward a request whose owner is down.
        for (int i = 0; i < poolsByPartition.size() && !pool.isConnected(); i++) {
            nextFallbackIndex = (nextFallbackIndex + 1) % poolsByPartition.size();
            pool = poolsByPartition.get(nextFallbackIndex);
        }
        pool.submit(request);
        poolsWithBacklog.add(pool);
    }

    @Override
    public void dispatch(long nowNanos) {
        for (SessionPool pool : List.copyOf(poolsWithBacklog)) {
            pool.dispatch(nowNanos);
            if (!pool.hasBacklog()) {
                poolsWithBacklog.remove(pool);
            }
        }
    }

    @Override
    public boolean hasBacklog() {
        return !poolsWithBacklog.isEmpty();
    }
}
