package io.lockstep.controller.state;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowMap;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MergedCuts;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogDelta;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The difference between metadata {@code version - 1} and {@code version}. A null component is unchanged.
 *
 * @param completeCatalog replaces the catalog; only the log entries of release 0.3.0 have one
 * @param dataflows the new dataflows; in the log entries of release 0.3.0, also the changed ones
 */
public record MetadataDelta(
        long version,
        @Nullable ClusterSettings settings,
        @Nullable Catalog completeCatalog,
        List<ClusterNode> nodes,
        List<Integer> removedNodeIds,
        List<GroupPlacement> groups,
        List<Dataflow> dataflows,
        List<Long> removedDataflowIds,
        @Nullable Cut retainedCut,
        @Nullable CatalogDelta catalogDelta,
        List<DataflowChange> dataflowChanges) {
    /** The mutable part of an existing {@link Dataflow}, whose definition is neither sent nor copied again. */
    public record DataflowChange(
            long id,
            List<List<Integer>> projectorNodeIds,
            List<List<Integer>> viewNodeIds,
            long activeFromCut,
            long retiredAtCut,
            MergedCuts mergedCuts) {
        public static DataflowChange of(Dataflow dataflow) {
            return new DataflowChange(
                    dataflow.id(),
                    dataflow.projectorNodeIds(),
                    dataflow.viewNodeIds(),
                    dataflow.activeFromCut(),
                    dataflow.retiredAtCut(),
                    dataflow.mergedCuts());
        }

        Dataflow applyTo(Dataflow base) {
            return new Dataflow(
                    base.definition(), projectorNodeIds, viewNodeIds, activeFromCut, retiredAtCut, mergedCuts);
        }
    }

    public MetadataDelta {
        // The log entries of release 0.3.0 lack this component.
        dataflowChanges = Objects.requireNonNullElse(dataflowChanges, List.of());
    }

    /** Returns a measure of the memory that this delta takes, which is at least 1. */
    public int countEntries() {
        return 1
                + nodes.size()
                + groups.size()
                + dataflows.size()
                + dataflowChanges.size()
                + (catalogDelta == null
                        ? 0
                        : catalogDelta.changed().listDefinitions().size());
    }

    public ClusterMetadata applyTo(ClusterMetadata base) {
        checkArgument(base.version() + 1 == version, "delta %s applied to metadata %s", version, base.version());
        GroupPlacement controller = base.controller();
        List<GroupPlacement> shards = new ArrayList<>(base.shards());
        for (GroupPlacement group : groups) {
            if (group.groupId() == GroupPlacement.CONTROLLER_GROUP_ID) {
                controller = group;
            } else {
                shards.set(group.groupId(), group);
            }
        }
        return new ClusterMetadata(
                base.clusterId(),
                version,
                Objects.requireNonNullElse(settings, base.settings()),
                catalogDelta != null
                        ? catalogDelta.applyTo(base.catalog())
                        : Objects.requireNonNullElse(completeCatalog, base.catalog()),
                updateNodes(base.nodes()),
                controller,
                List.copyOf(shards),
                updateDataflows(base.dataflows()),
                Objects.requireNonNullElse(retainedCut, base.retainedCut()));
    }

    private Map<Integer, ClusterNode> updateNodes(Map<Integer, ClusterNode> base) {
        if (nodes.isEmpty() && removedNodeIds.isEmpty()) {
            return base;
        }
        Map<Integer, ClusterNode> result = new TreeMap<>(base);
        nodes.forEach(node -> result.put(node.nodeId(), node));
        removedNodeIds.forEach(result::remove);
        return ImmutableMap.copyOf(result);
    }

    private DataflowMap updateDataflows(DataflowMap base) {
        DataflowMap result = base;
        for (Dataflow dataflow : dataflows) {
            result = result.plus(dataflow);
        }
        for (DataflowChange change : dataflowChanges) {
            result = result.plus(change.applyTo(requireNonNull(base.get(change.id()))));
        }
        for (long dataflowId : removedDataflowIds) {
            result = result.minus(dataflowId);
        }
        return result;
    }
}
