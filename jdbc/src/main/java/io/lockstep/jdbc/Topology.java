package io.lockstep.jdbc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.lockstep.jdbc.balancing.NodeLatency;
import io.lockstep.jdbc.balancing.ReplicaCandidates;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The node addresses, node health and statement routes of one cluster, as learned through SQL. Thread-safe. */
final class Topology {
    private static final Duration MAX_AGE = Duration.ofSeconds(5);

    /** A busy client follows leaders sooner. The statement count bounds the share of its statements that wait for a refresh. */
    private static final Duration MIN_AGE = Duration.ofMillis(500);

    private static final int MIN_STATEMENTS_PER_EARLY_REFRESH = 500;
    private static final int MAX_ROUTES = 4096;
    private static final Duration MAX_DEADLOCK_AGE = Duration.ofMinutes(10);

    private final List<HostAndPort> seeds;
    private final Cache<String, Optional<Route>> routesBySql = CacheBuilder.newBuilder()
            .maximumSize(MAX_ROUTES)
            .expireAfterWrite(MAX_AGE)
            .build();
    private final Cache<HostAndPort, Boolean> failedAddresses =
            CacheBuilder.newBuilder().expireAfterWrite(MAX_AGE).build();
    private final Map<HostAndPort, NodeLatency> latencies = new ConcurrentHashMap<>();
    private volatile Map<Integer, HostAndPort> addressesByNodeId = Map.of();
    private volatile List<Integer> leaderIds = List.of();
    private final AtomicInteger statementsSinceFetch = new AtomicInteger();
    private volatile long nodesFetchedNanos = System.nanoTime() - MAX_AGE.toNanos();

    private volatile long batchDeadlockNanos = System.nanoTime() - MAX_DEADLOCK_AGE.toNanos();

    private @Nullable Long clusterId;
    private volatile boolean isReplaced;

    Topology(List<HostAndPort> seeds) {
        this.seeds = seeds;
    }

    void recordBatchDeadlock() {
        batchDeadlockNanos = System.nanoTime();
    }

    boolean hasRecentBatchDeadlock() {
        return System.nanoTime() - batchDeadlockNanos < MAX_DEADLOCK_AGE.toNanos();
    }

    /** Returns whether the node at {@code address}, which reports {@code reportedId}, belongs to this cluster. */
    synchronized boolean confirmCluster(HostAndPort address, long reportedId) {
        clusterId = Objects.requireNonNullElse(clusterId, reportedId);
        if (clusterId != reportedId && seeds.contains(address)) {
            isReplaced = true;
        }
        return clusterId == reportedId;
    }

    /** Returns whether a seed has led to another cluster, as after a restore, so that this one must get no more statements. */
    boolean isReplaced() {
        return isReplaced;
    }

    /** Returns all known addresses in random order, with those that have failed recently at the end. */
    List<HostAndPort> listAddresses() {
        List<HostAndPort> addresses =
                new ArrayList<>(ImmutableSet.copyOf(Iterables.concat(seeds, addressesByNodeId.values())));
        Collections.shuffle(addresses);
        Set<HostAndPort> failed = ImmutableSet.copyOf(failedAddresses.asMap().keySet());
        // A discovered address may be unreachable from this client, so the configured ones come first.
        addresses.sort(Comparator.<HostAndPort, Boolean>comparing(failed::contains)
                .thenComparing(address -> !seeds.contains(address)));
        return addresses;
    }

    /** Returns one of {@code nodeIds} that is up and responsive: {@code preferred}, or else the first from {@code offset}. */
    Optional<HostAndPort> chooseAddress(List<Integer> nodeIds, HostAndPort preferred, int offset) {
        Map<Integer, HostAndPort> upAddresses = addressesByNodeId;
        List<Optional<HostAndPort>> addresses =
                Lists.transform(nodeIds, nodeId -> Optional.ofNullable(upAddresses.get(nodeId)));
        int preferredIndex = addresses.indexOf(Optional.of(preferred));
        List<HostAndPort> candidates = Lists.transform(
                ReplicaCandidates.selectCandidates(
                        addresses,
                        preferredIndex >= 0 ? preferredIndex : offset,
                        address -> address.isPresent() && failedAddresses.getIfPresent(address.get()) == null),
                Optional::orElseThrow);
        long nowNanos = System.nanoTime();
        return NodeLatency.listResponsive(candidates, this::getLatency, nowNanos).stream()
                .findFirst();
    }

    NodeLatency getLatency(HostAndPort address) {
        return latencies.computeIfAbsent(address, absent -> new NodeLatency());
    }

    void markFailed(HostAndPort address) {
        failedAddresses.put(address, true);
    }

    Optional<Route> findRoute(String sql) {
        return routesBySql.asMap().getOrDefault(sql, Optional.empty());
    }

    /** Fetches an outdated route, through the connection whose last statement was {@code sql}. */
    void refreshRoute(String sql, Connection connection) throws SQLException {
        if (routesBySql.asMap().containsKey(sql)) {
            return;
        }
        try (Statement statement = connection.createStatement();
                ResultSet route = statement.executeQuery("SHOW lockstep.route")) {
            routesBySql.put(sql, route.next() ? Route.parse(route.getString(1)) : Optional.empty());
        }
    }

    /** Fetches outdated addresses and leaders, through a connection that is not in a transaction, and starts none. */
    void refreshAddresses(Connection connection) throws SQLException {
        Duration maxAge = statementsSinceFetch.incrementAndGet() < MIN_STATEMENTS_PER_EARLY_REFRESH ? MAX_AGE : MIN_AGE;
        if (System.nanoTime() - nodesFetchedNanos < maxAge.toNanos()) {
            return;
        }
        statementsSinceFetch.set(0);
        nodesFetchedNanos = System.nanoTime();
        boolean wasAutoCommit = connection.getAutoCommit();
        connection.setAutoCommit(true);
        try (Statement statement = connection.createStatement()) {
            addressesByNodeId = fetchAddresses(statement);
            latencies.keySet().retainAll(new HashSet<>(addressesByNodeId.values()));
            discardRoutesIfLeadersChanged(statement);
        } finally {
            connection.setAutoCommit(wasAutoCommit);
        }
    }

    private void discardRoutesIfLeadersChanged(Statement statement) throws SQLException {
        List<Integer> fetchedIds = new ArrayList<>();
        try (ResultSet shards =
                statement.executeQuery("SELECT coalesce(leader_node_id, -1) FROM lockstep.shards ORDER BY shard_id")) {
            while (shards.next()) {
                fetchedIds.add(shards.getInt(1));
            }
        }
        if (!leaderIds.isEmpty() && !leaderIds.equals(fetchedIds)) {
            routesBySql
                    .asMap()
                    .values()
                    .removeIf(route -> route.isPresent() && !route.get().readsView());
        }
        leaderIds = fetchedIds;
    }

    private Map<Integer, HostAndPort> fetchAddresses(Statement statement) throws SQLException {
        Map<Integer, HostAndPort> addresses = new HashMap<>();
        try (ResultSet nodes = statement.executeQuery(
                "SELECT node_id, sql_host, sql_port, slow FROM lockstep.nodes WHERE state IN ('up', 'unknown') AND sql_port > 0")) {
            while (nodes.next()) {
                HostAndPort address = HostAndPort.fromParts(nodes.getString(2), nodes.getInt(3));
                addresses.put(nodes.getInt(1), address);
                getLatency(address).setSlow(nodes.getBoolean(4));
            }
        }
        return addresses;
    }
}
