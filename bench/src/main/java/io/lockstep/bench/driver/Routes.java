package io.lockstep.bench.driver;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import io.lockstep.bench.data.Scale;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The owners of the keys. The list of a shard is empty while it has no leader.
 *
 * @param viewHosts the replicas of each view partition
 * @param shardHosts the leader of each shard
 * @param hotKeyHosts all view replicas, as one partition
 * @param upHosts the nodes that are up, or may be
 * @param slowHosts the nodes that the cluster reports as slow
 */
record Routes(
        List<List<HostAndPort>> viewHosts,
        List<List<HostAndPort>> shardHosts,
        List<List<HostAndPort>> hotKeyHosts,
        Set<HostAndPort> upHosts,
        Set<HostAndPort> slowHosts) {
    private static final String NODE_QUERY =
            "SELECT node_id, sql_address, state IN ('up', 'unknown'), slow FROM lockstep.nodes";
    private static final String SHARD_QUERY = "SELECT leader_node_id FROM lockstep.shards ORDER BY shard_id";
    private static final String PAGE_QUERY = "SELECT * FROM product_page WHERE product_id = ?";

    static Routes fetch(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                PreparedStatement page = connection.prepareStatement(PAGE_QUERY)) {
            Map<String, HostAndPort> hostsByNodeId = new HashMap<>();
            Set<HostAndPort> upHosts = new HashSet<>();
            Set<HostAndPort> slowHosts = new HashSet<>();
            for (ResultSet rows = statement.executeQuery(NODE_QUERY); rows.next(); ) {
                HostAndPort host = HostAndPort.fromString(rows.getString(2));
                hostsByNodeId.put(rows.getString(1), host);
                if (rows.getBoolean(3)) {
                    upHosts.add(host);
                }
                if (rows.getBoolean(4)) {
                    slowHosts.add(host);
                }
            }
            List<String> leaderIds = new ArrayList<>();
            for (ResultSet rows = statement.executeQuery(SHARD_QUERY); rows.next(); ) {
                leaderIds.add(Strings.nullToEmpty(rows.getString(1)));
            }
            page.setLong(1, Scale.BEST_SELLER_ID);
            page.execute();
            ResultSet route = statement.executeQuery("SHOW lockstep.route");
            checkState(route.next(), "SHOW lockstep.route returned no row");
            String replicaIds = Splitter.on(' ').splitToList(route.getString(1)).getLast();
            List<List<HostAndPort>> viewHosts = resolveHosts(Splitter.on(';').splitToList(replicaIds), hostsByNodeId);
            return new Routes(
                    viewHosts,
                    resolveHosts(leaderIds, hostsByNodeId),
                    List.of(ImmutableSet.copyOf(Iterables.concat(viewHosts)).asList()),
                    upHosts,
                    slowHosts);
        }
    }

    private static List<List<HostAndPort>> resolveHosts(
            List<String> nodeIdLists, Map<String, HostAndPort> hostsByNodeId) {
        return nodeIdLists.stream()
                .map(nodeIds -> Splitter.on(',')
                        .splitToStream(nodeIds)
                        .map(hostsByNodeId::get)
                        .filter(Objects::nonNull)
                        .toList())
                .toList();
    }
}
