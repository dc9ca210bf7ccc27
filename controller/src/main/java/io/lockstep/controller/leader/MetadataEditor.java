package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.lockstep.controller.state.MetadataDelta;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The metadata of a {@link Draft}. All edits between two proposals make one version. */
public final class MetadataEditor {
    private final Runnable onChanged;
    private final Map<Integer, ClusterNode> nodes;
    private final NavigableMap<Integer, GroupPlacement> groups = new TreeMap<>();
    private final Map<Long, Dataflow> dataflows;
    private ClusterSettings settings;
    private Catalog catalog;
    private Cut retainedCut;
    private ClusterMetadata proposed;
    private @Nullable ClusterMetadata cachedCurrent;

    MetadataEditor(ClusterMetadata base, Runnable onChanged) {
        this.onChanged = onChanged;
        nodes = new TreeMap<>(base.nodes());
        base.listGroups().forEach(group -> groups.put(group.groupId(), group));
        dataflows = new TreeMap<>(base.dataflows());
        settings = base.settings();
        catalog = base.catalog();
        retainedCut = base.retainedCut();
        proposed = base;
        cachedCurrent = base;
    }

    /** Returns an immutable copy that includes all edits. The first call after an edit takes linear time. */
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
                    ImmutableMap.copyOf(dataflows),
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

    public Dataflow getDataflow(long dataflowId) {
        return requireNonNull(dataflows.get(dataflowId), () -> "dataflow " + dataflowId + " does not exist");
    }

    public List<Dataflow> listDataflows(Dataflow.State state) {
        return dataflows.values().stream()
                .filter(dataflow -> dataflow.state() == state)
                .toList();
    }

    public void setCatalog(Catalog value) {
        catalog = value;
        markChanged();
    }

    public void putDataflow(Dataflow dataflow) {
        putIfDifferent(dataflows, dataflow.id(), dataflow);
    }

    public void removeDataflow(long dataflowId) {
        dataflows.remove(dataflowId);
        markChanged();
    }

    public void setRetainedCut(Cut value) {
        retainedCut = value;
        markChanged();
    }

    GroupPlacement getGroup(int groupId) {
        return requireNonNull(groups.get(groupId));
    }

    void setSettings(ClusterSettings value) {
        settings = value;
        markChanged();
    }

    void putNode(ClusterNode node) {
        putIfDifferent(nodes, node.nodeId(), node);
    }

    void removeNode(int nodeId) {
        nodes.remove(nodeId);
        markChanged();
    }

    void putGroup(GroupPlacement group) {
        putIfDifferent(groups, group.groupId(), group);
    }

    /** Ends the current version and returns its edits, or null if there were none. */
    @Nullable
    MetadataDelta takeDelta() {
        ClusterMetadata previous = proposed;
        proposed = current();
        return proposed.version() == previous.version() ? null : MetadataDelta.computeDifference(previous, proposed);
    }

    private <K, V> void putIfDifferent(Map<K, V> map, K key, V value) {
        if (!value.equals(map.get(key))) {
            map.put(key, value);
            markChanged();
        }
    }

    private void markChanged() {
        cachedCurrent = null;
        onChanged.run();
    }
}
