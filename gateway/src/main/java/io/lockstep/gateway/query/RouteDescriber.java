package io.lockstep.gateway.query;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The value of {@code SHOW lockstep.route}, from which a routing driver learns where to send a statement: {@code view}
 * or {@code shard}, the 1-based index of the parameter that is its key, and the nodes of each partition or shard, as in
 * {@code view 1 0,1;1,2}. It is empty for a statement whose key is not a parameter.
 */
public final class RouteDescriber {
    private RouteDescriber() {}

    public static String describeRoute(ClusterMetadata metadata, @Nullable Command command) {
        if (command instanceof Command.Write write
                && write.source() == null
                && write.computedParameters().isEmpty()) {
            return describeShardRoute(metadata, write.plan().shardKey());
        }
        ScanQuery query = command instanceof Command.Query select ? findOnlyScan(select.plan()) : null;
        if (query == null || query.scan() instanceof Plan.SystemScan) {
            return "";
        }
        if (query.scan() instanceof Plan.TableScan scan) {
            return describeShardRoute(
                    metadata,
                    query.getAccessPath(scan.table().getPrimaryKeyOrder()).getPartitionKey());
        }
        IndexAccess access = IndexAccess.choose(metadata, query, IndexAccess.CURRENT_CUT);
        return access == null
                ? ""
                : formatRoute(
                        "view",
                        access.path().getPartitionKey(),
                        access.dataflow().viewNodeIds());
    }

    private static @Nullable ScanQuery findOnlyScan(Plan plan) {
        ScanQuery query = ScanQuery.match(plan);
        List<Plan> inputs = Plans.getInputs(plan);
        return query == null && inputs.size() == 1 ? findOnlyScan(inputs.getFirst()) : query;
    }

    private static String describeShardRoute(ClusterMetadata metadata, @Nullable Expression key) {
        return formatRoute("shard", key, Lists.transform(metadata.shards(), shard -> List.of(shard.leaderId())));
    }

    private static String formatRoute(String kind, @Nullable Expression key, List<List<Integer>> nodeIds) {
        boolean changesOnlyWidth = key instanceof Expression.Cast cast
                && cast.type().isInteger()
                && cast.operand().type().isInteger();
        Expression value = changesOnlyWidth && key instanceof Expression.Cast cast ? cast.operand() : key;
        if (!(value instanceof Expression.Parameter parameter)) {
            return "";
        }
        return kind + " " + (parameter.index() + 1) + " "
                + nodeIds.stream().map(Joiner.on(',')::join).collect(Collectors.joining(";"));
    }
}
