package io.lockstep.bench.driver;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import io.lockstep.client.DatabaseUrl;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * The placement at the start of a run.
 *
 * @param url names every node
 * @param viewHosts the indexes in {@code url} of the replicas of each view partition
 * @param shardHosts the index in {@code url} of the leader of each shard
 */
record Routes(DatabaseUrl url, List<List<Integer>> viewHosts, List<List<Integer>> shardHosts) {
    private static final String NODE_QUERY = "SELECT node_id, sql_address FROM lockstep.nodes ORDER BY 1";
    private static final String SHARD_QUERY = "SELECT shard_id, leader_node_id FROM lockstep.shards ORDER BY 1";
    private static final String VIEW_QUERY =
            "SELECT DISTINCT partition_id, node_id FROM lockstep.view_positions WHERE view_name = 'product_page' AND shard_id = 0 ORDER BY 1, 2";

    static Routes fetch(DatabaseUrl url) throws SQLException {
        try (Connection connection = url.connect();
                Statement statement = connection.createStatement()) {
            List<Integer> nodeIds = new ArrayList<>();
            List<HostAndPort> hosts = new ArrayList<>();
            for (ResultSet rows = statement.executeQuery(NODE_QUERY); rows.next(); ) {
                nodeIds.add(rows.getInt(1));
                hosts.add(HostAndPort.fromString(rows.getString(2)));
            }
            return new Routes(
                    new DatabaseUrl(hosts, url.user(), url.password(), url.database(), url.parameters()),
                    groupHosts(statement.executeQuery(VIEW_QUERY), nodeIds),
                    groupHosts(statement.executeQuery(SHARD_QUERY), nodeIds));
        }
    }

    private static List<List<Integer>> groupHosts(ResultSet rows, List<Integer> nodeIds) throws SQLException {
        List<List<Integer>> hostIndexes = new ArrayList<>();
        while (rows.next()) {
            int partition = rows.getInt(1);
            int hostIndex = nodeIds.indexOf(rows.getInt(2));
            checkState(
                    !rows.wasNull() && hostIndex >= 0 && partition <= hostIndexes.size(),
                    "--route needs a live owner of every shard and view partition");
            if (partition == hostIndexes.size()) {
                hostIndexes.add(new ArrayList<>());
            }
            hostIndexes.get(partition).add(hostIndex);
        }
        return hostIndexes;
    }
}
