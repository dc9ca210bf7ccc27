package io.lockstep.gateway.query;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the normal forms and the chosen indexes of the scans of one plan, which cost more to derive than a short query
 * takes to run. Plans that an execution creates, as for correlated subqueries, are not kept. It belongs to one event loop.
 */
final class ScanCache {
    private final IdentityHashMap<Plan, @Nullable ScanQuery> queriesByNode = new IdentityHashMap<>(4);
    private final IdentityHashMap<ScanQuery, Choice> choicesByQuery = new IdentityHashMap<>(4);

    private record Choice(long metadataVersion, @Nullable IndexAccess index) {
        static final Choice NONE = new Choice(-1, null);

        boolean isValid(ClusterMetadata metadata, long cutNumber) {
            return metadataVersion == metadata.version()
                    && (index == null || index.dataflow().isReadableAt(cutNumber));
        }
    }

    ScanCache(Plan root) {
        Plans.forEachNode(root, node -> {
            ScanQuery query = ScanQuery.match(node);
            queriesByNode.put(node, query);
            if (query != null) {
                choicesByQuery.put(query, Choice.NONE);
            }
        });
    }

    @Nullable
    ScanQuery matchScan(Plan node) {
        return queriesByNode.containsKey(node) ? queriesByNode.get(node) : ScanQuery.match(node);
    }

    /** See {@link ClusterScans#chooseIndex}. */
    @Nullable
    IndexAccess chooseIndex(ClusterMetadata metadata, ScanQuery query, long cutNumber) {
        Choice choice = choicesByQuery.getOrDefault(query, Choice.NONE);
        if (!choice.isValid(metadata, cutNumber)) {
            choice = new Choice(metadata.version(), ClusterScans.chooseIndex(metadata, query, cutNumber));
            choicesByQuery.replace(query, choice);
        }
        return choice.index();
    }
}
