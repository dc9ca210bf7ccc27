package io.lockstep.controller.leader.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import io.lockstep.controller.state.MetadataDelta;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowMap;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogDelta;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The metadata of a {@link UncommittedState}. All edits between two proposals make one version. */
public final class MetadataEditor {
    private final Runnable onChanged;
    private final Map<Integer, ClusterNode> nodes;
    private final NavigableMap<Integer, GroupPlacement> groups = new TreeMap<>();
    private final Set<Integer> changedNodeIds = new TreeSet<>();
    private final Set<Integer> changedGroupIds = new TreeSet<>();
    private final Set<Long> changedDataflowIds = new TreeSet<>();
    private final Set<Integer> changedRelationIds = new TreeSet<>();
    private DataflowMap dataflows;
    private ClusterSettings settings;
    private Catalog catalog;
    private Cut retainedCut;
    private ClusterMetadata proposed;
    private @Nullable ClusterMetadata cachedCurrent;

    MetadataEditor(ClusterMetadata base, Runnable onChanged) {
        this.onChanged = onChanged;
        nodes = new TreeMap<>(base.nodes());
        base.listGroups().forEach(group -> groups.put(group.groupId(), group));
        dataflows = base.dataflows();
        settings = base.settings();
        catalog = base.catalog();
        retainedCut = base.retainedCut();
        proposed = base;
        cachedCurrent = base;
    }

    /** Returns an immutable copy that includes all edits. The first call after an edit copies the nodes and groups. */
    public ClusterMetadata current() {
        if (cachedCurrent == null) {
            cachedCurrent = new ClusterMetadata(
                    proposed.clusterId(),
                    proposed.version() + 1,
                    settings,
                    catalog,
                    ImmutableMap.copyOf(nodes),
                    getGroup(GroupPlacement.CONTROLLER_GROUP_ID),
                    List.copyOf(groups.tailMap(0).values()),
                    dataflows,
                    retainedCut);
        }
        return cachedCurrent;
    }

    public @Nullable ClusterNode findNode(int nodeId) {
        return nodes.get(nodeId);
    }

    public Catalog catalog() {
        return catalog;
    }

    public DataflowMap dataflows() {
        return dataflows;
    }

    public Dataflow getDataflow(long dataflowId) {
        return requireNonNull(dataflows.get(dataflowId), () -> "dataflow " + dataflowId + " does not exist");
    }

    public List<Dataflow> listDataflows(Dataflow.State state) {
        return dataflows.values().stream()
                .filter(dataflow -> dataflow.state() == state)
                .toList();
    }

    public void setCatalog(Catalog value) {

        changedRelationIds.addAll(value.listChangedIds(catalog));
        catalog = value;
        markChanged();
    }

    /**
     * Records that the process of {@code retired} may keep granting leases to the nodes that do not learn of its removal or
     * replacement. With a successor it counts twice, because the successor's vote for the same node id must not count.
     */
    public void retireProcess(ClusterNode retired, boolean hasSuccessor) {
        if (retired.hasRole(Role.SHARD) && !retired.isStopped()) {
            for (ClusterNode node : List.copyOf(nodes.values())) {
                putNode(node.withLease(
                        node.lease().withRetiredVoteCount(node.lease().retiredVoteCount() + (hasSuccessor ? 2 : 1))));
            }
        }
    }

    public void putDataflow(Dataflow dataflow) {
        if (!dataflow.equals(dataflows.get(dataflow.id()))) {
            dataflows = dataflows.plus(dataflow);
            changedDataflowIds.add(dataflow.id());
            markChanged();
        }
    }

    public void removeDataflow(long dataflowId) {
        dataflows = dataflows.minus(dataflowId);
        changedDataflowIds.add(dataflowId);
        markChanged();
    }

    public void setRetainedCut(Cut value) {
        retainedCut = value;
        markChanged();
    }

    public GroupPlacement getGroup(int groupId) {
        return requireNonNull(groups.get(groupId));
    }

    public ReadFreshness getFreshness() {
        return settings.freshness();
    }

    public void setFreshness(ReadFreshness value) {
        setSettings(settings.withFreshness(value));
    }

    public void setSettings(ClusterSettings value) {
        settings = value;
        markChanged();
    }

    public void putNode(ClusterNode node) {
        putIfDifferent(nodes, node.nodeId(), node, changedNodeIds);
    }

    public void removeNode(int nodeId) {
        nodes.remove(nodeId);
        changedNodeIds.add(nodeId);
        markChanged();
    }

    public void putGroup(GroupPlacement group) {
        putIfDifferent(groups, group.groupId(), group, changedGroupIds);
    }

    /** Ends the current version and returns its edits, or null if there were none. */
    @Nullable
    MetadataDelta takeDelta() {
        ClusterMetadata previous = proposed;
        proposed = current();
        if (proposed.version() == previous.version()) {
            return null;
        }
        Set<Long> existingIds = Sets.filter(changedDataflowIds, previous.dataflows()::containsKey);
        MetadataDelta delta = new MetadataDelta(
                proposed.version(),
                settings.equals(previous.settings()) ? null : settings,
                /* completeCatalog= */ null,
                listPresent(nodes, changedNodeIds),
                listAbsent(nodes, changedNodeIds),
                listPresent(groups, changedGroupIds),
                listPresent(dataflows, Sets.difference(changedDataflowIds, existingIds)),
                listAbsent(dataflows, changedDataflowIds),
                retainedCut.equals(previous.retainedCut()) ? null : retainedCut,
                catalog.equals(previous.catalog())
                        ? null
                        : CatalogDelta.computeDifference(previous.catalog(), catalog, changedRelationIds),
                listPresent(dataflows, existingIds).stream()
                        .map(MetadataDelta.DataflowChange::of)
                        .toList());
        List.of(changedNodeIds, changedGroupIds, changedDataflowIds, changedRelationIds)
                .forEach(Set::clear);
        return delta;
    }

    private static <K, V> List<V> listPresent(Map<K, V> map, Set<K> keys) {
        return keys.stream().map(map::get).filter(Objects::nonNull).toList();
    }

    private static <K> List<K> listAbsent(Map<K, ?> map, Set<K> keys) {
        return keys.stream().filter(key -> !map.containsKey(key)).toList();
    }

    private <K, V> void putIfDifferent(Map<K, V> map, K key, V value, Set<K> changedKeys) {
        if (!value.equals(map.get(key))) {
            map.put(key, value);
            changedKeys.add(key);
            markChanged();
        }
    }

    private void markChanged() {
        cachedCurrent = null;
        onChanged.run();
    }
}
