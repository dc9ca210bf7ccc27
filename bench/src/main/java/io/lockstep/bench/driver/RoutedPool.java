package io.lockstep.bench.driver;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.lockstep.jdbc.balancing.NodeLatency;
import io.lockstep.jdbc.balancing.ReplicaCandidates;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends each request to a responsive node that owns its key, as the routing JDBC driver does. */
final class RoutedPool implements RequestPool {
    private static final long CONNECT_TIMEOUT_NANOS = SECONDS.toNanos(20);

    /** A client that reaches all owners alternates among them. Other clients each prefer a different one. */
    private record Partition(Queue<Request> backlog, List<HostPool> candidates, boolean reachesAllOwners) {}

    private final ClientContext context;
    private final RouteTracker tracker;
    private final Function<Routes, List<List<HostAndPort>>> getOwners;
    private final int clientIndex;
    private final int connectionCount;
    private final int depth;
    private final Map<HostAndPort, HostPool> poolsByHost = new LinkedHashMap<>();

    /** Pools of former owners. They stay open until their requests have ended. */
    private final List<HostPool> retiredPools = new ArrayList<>();

    private @Nullable Routes routes;
    private List<Partition> partitions = List.of();
    private int rotation;

    /** @param getOwners returns the owners of each partition */
    RoutedPool(
            ClientContext context,
            RouteTracker tracker,
            Function<Routes, List<List<HostAndPort>>> getOwners,
            int clientIndex,
            int connectionCount,
            int depth) {
        this.context = context;
        this.tracker = tracker;
        this.getOwners = getOwners;
        this.clientIndex = clientIndex;
        this.connectionCount = connectionCount;
        this.depth = depth;
        followPlacement();
        awaitConnections();
    }

    @Override
    public void submit(Request request) {
        int index = KeyCodec.partitionOfValue(request.operation().routingKey(), partitions.size());
        partitions.get(index).backlog().add(request);
    }

    @Override
    public void dispatch(long nowNanos) {
        followPlacement();
        retiredPools.removeIf(pool -> pool.sessions.closeIfIdle());
        for (Partition partition : partitions) {
            SessionPool.failExpiredRequests(partition.backlog(), nowNanos);
            if (!partition.backlog().isEmpty()) {
                sendBacklog(partition, nowNanos);
            }
        }
    }

    @Override
    public boolean hasBacklog() {
        return Iterables.any(partitions, partition -> !partition.backlog().isEmpty());
    }

    /** As much of the backlog as fits goes to one node, so that it shares a packet. */
    private void sendBacklog(Partition partition, long nowNanos) {
        if (partition.reachesAllOwners()) {
            Collections.rotate(partition.candidates(), 1);
        }
        List<HostPool> pools = listConnected(partition.candidates());
        if (pools.isEmpty()) {
            // Any node can forward a request whose owners are down.
            pools = listConnected(poolsByHost.values());
            Collections.rotate(pools, rotation++);
        }
        for (HostPool pool : NodeLatency.listResponsive(pools, candidate -> candidate.latency, nowNanos)) {
            pool.sendRequests(partition.backlog(), nowNanos);
        }
    }

    private static List<HostPool> listConnected(Collection<HostPool> pools) {
        List<HostPool> connected = new ArrayList<>(pools);
        connected.removeIf(pool -> !pool.sessions.isConnected());
        return connected;
    }

    private void followPlacement() {
        Routes previous = routes;
        routes = tracker.getRoutes();
        if (routes.equals(previous)) {
            return;
        }
        List<List<HostAndPort>> placement = getOwners.apply(routes);
        Set<HostAndPort> hosts =
                ImmutableSet.copyOf(Iterables.concat(Lists.transform(placement, this::selectCandidates)));
        Map<HostAndPort, HostPool> unused = Maps.filterKeys(poolsByHost, host -> !hosts.contains(host));
        retiredPools.addAll(unused.values());
        unused.clear();
        for (HostAndPort host : hosts) {
            poolsByHost
                    .computeIfAbsent(
                            host, _ -> new HostPool(context, host, Math.ceilDiv(connectionCount, hosts.size()), depth))
                    .latency
                    .setSlow(routes.slowHosts().contains(host));
        }
        List<Partition> replaced = partitions;
        partitions = placement.stream().map(this::createPartition).toList();
        replaced.forEach(partition -> partition.backlog().forEach(this::submit));
    }

    private Partition createPartition(List<HostAndPort> owners) {
        List<HostPool> candidates = new ArrayList<>(
                Lists.transform(selectCandidates(owners), host -> requireNonNull(poolsByHost.get(host))));
        return new Partition(new ArrayDeque<>(), candidates, candidates.size() == owners.size());
    }

    private List<HostAndPort> selectCandidates(List<HostAndPort> owners) {
        return ReplicaCandidates.selectCandidates(
                owners, clientIndex, requireNonNull(routes).upHosts()::contains);
    }

    private void awaitConnections() {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < CONNECT_TIMEOUT_NANOS
                && !Iterables.all(poolsByHost.values(), pool -> pool.sessions.isFullyConnected())) {
            LockSupport.parkNanos(MILLISECONDS.toNanos(10));
            context.runTasks();
        }
    }
}
