package io.lockstep.controller.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The difference between metadata {@code version - 1} and {@code version}. A null component is unchanged. */
public record MetadataDelta(
        long version,
        @Nullable ClusterSettings settings,
        @Nullable Catalog catalog,
        List<ClusterNode> nodes,
        List<Integer> removedNodeIds,
        List<GroupPlacement> groups,
        List<Dataflow> dataflows,
        List<Long> removedDataflowIds,
        @Nullable Cut retainedCut) {

    public static MetadataDelta computeDifference(ClusterMetadata before, ClusterMetadata after) {
        return new MetadataDelta(
                after.version(),
                keepIfChanged(before.settings(), after.settings()),
                keepIfChanged(before.catalog(), after.catalog()),
                listChanged(before.nodes().values(), after.nodes().values()),
                List.copyOf(
                        Sets.difference(before.nodes().keySet(), after.nodes().keySet())),
                listChanged(before.listGroups(), after.listGroups()),
                listChanged(before.dataflows().values(), after.dataflows().values()),
                List.copyOf(Sets.difference(
                        before.dataflows().keySet(), after.dataflows().keySet())),
                keepIfChanged(before.retainedCut(), after.retainedCut()));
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
                Objects.requireNonNullElse(catalog, base.catalog()),
                updateMap(base.nodes(), nodes, ClusterNode::nodeId, removedNodeIds),
                controller,
                List.copyOf(shards),
                updateMap(base.dataflows(), dataflows, Dataflow::id, removedDataflowIds),
                Objects.requireNonNullElse(retainedCut, base.retainedCut()));
    }

    private static <T> @Nullable T keepIfChanged(T before, T after) {
        return before.equals(after) ? null : after;
    }

    /** Compares by identity: an unchanged element is the same object. */
    private static <T> List<T> listChanged(Iterable<T> before, Iterable<T> after) {
        Set<T> unchanged = Sets.newIdentityHashSet();
        Iterables.addAll(unchanged, before);
        return ImmutableList.copyOf(Iterables.filter(after, element -> !unchanged.contains(element)));
    }

    private static <K, V> Map<K, V> updateMap(Map<K, V> base, List<V> changed, Function<V, K> getKey, List<K> removed) {
        if (changed.isEmpty() && removed.isEmpty()) {
            return base;
        }
        Map<K, V> result = new TreeMap<>(base);
        changed.forEach(value -> result.put(getKey.apply(value), value));
        removed.forEach(result::remove);
        return ImmutableMap.copyOf(result);
    }
}
