package io.lockstep.jdbc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The node addresses, node health and statement routes of one cluster, as learned through SQL. Thread-safe. */
final class Topology {
    private static final Duration MAX_AGE = Duration.ofSeconds(5);
    private static final int MAX_ROUTES = 4096;

    private final List<HostAndPort> seeds;
    private final Cache<String, Optional<Route>> routesBySql = CacheBuilder.newBuilder()
            .maximumSize(MAX_ROUTES)
            .expireAfterWrite(MAX_AGE)
            .build();
    private final Cache<HostAndPort, Boolean> failedAddresses =
            CacheBuilder.newBuilder().expireAfterWrite(MAX_AGE).build();
    private volatile Map<Integer, HostAndPort> addressesByNodeId = Map.of();
    private volatile long nodesFetchedNanos = System.nanoTime() - MAX_AGE.toNanos();

    Topology(List<HostAndPort> seeds) {
        this.seeds = seeds;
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

    /** Returns the addresses of those {@code nodeIds} that are up. */
    List<HostAndPort> findHealthyAddresses(List<Integer> nodeIds) {
        return nodeIds.stream()
                .map(addressesByNodeId::get)
                .filter(address -> address != null && failedAddresses.getIfPresent(address) == null)
                .toList();
    }

    void markFailed(HostAndPort address) {
        failedAddresses.put(address, true);
    }

    Optional<Route> findRoute(String sql) {
        return routesBySql.asMap().getOrDefault(sql, Optional.empty());
    }

    /** Fetches what is outdated, through the connection whose last statement was {@code sql}. */
    void refresh(String sql, Connection connection) throws SQLException {
        if (routesBySql.asMap().containsKey(sql)) {
            return;
        }
        try (Statement statement = connection.createStatement()) {
            try (ResultSet route = statement.executeQuery("SHOW lockstep.route")) {
                routesBySql.put(sql, route.next() ? Route.parse(route.getString(1)) : Optional.empty());
            }
            if (System.nanoTime() - nodesFetchedNanos >= MAX_AGE.toNanos()) {
                nodesFetchedNanos = System.nanoTime();
                addressesByNodeId = fetchAddresses(statement);
            }
        }
    }

    private static Map<Integer, HostAndPort> fetchAddresses(Statement statement) throws SQLException {
        Map<Integer, HostAndPort> addresses = new HashMap<>();
        try (ResultSet nodes = statement.executeQuery(
                "SELECT node_id, sql_host, sql_port FROM lockstep.nodes WHERE state = 'up' AND sql_port > 0")) {
            while (nodes.next()) {
                addresses.put(nodes.getInt(1), HostAndPort.fromParts(nodes.getString(2), nodes.getInt(3)));
            }
        }
        return addresses;
    }
}
