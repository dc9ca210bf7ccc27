package io.lockstep.controller.leader.dataflow;

import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.placement.PartitionPlanner;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Places new dataflows on the target layout, and moves running ones to it without losing redundancy. */
public final class DataflowPlacer {
    private final UncommittedState uncommitted;
    private final DataflowHealth health;
    private final ReadLoadMonitor readLoads;
    private final PinRetention pins;
    private @Nullable LayoutInputs plannedInputs;

    private record LayoutInputs(
            ClusterSettings settings, Map<Integer, ClusterNode> nodes, List<ControllerRecord.Layout> layouts) {}

    public DataflowPlacer(UncommittedState uncommitted, NodeTracker nodes, DataflowHealth health) {
        this.uncommitted = uncommitted;
        this.health = health;
        this.pins = new PinRetention(uncommitted, health);
        this.readLoads = new ReadLoadMonitor(uncommitted, nodes);
    }

    /** Adds a hidden dataflow and returns its id. Throws 57P03, and changes nothing, if a role has no live node. */
    public long startDataflow(DataflowSpec spec, Cut startCut) {
        updateLayouts();
        List<List<Integer>> projectors = getLiveLayout(Role.PROJECTOR);
        List<List<Integer>> views = spec.indexId() == DataflowDefinition.CHANGE_FEED_INDEX_ID
                ? List.of(List.of())
                : getLiveLayout(Role.VIEW);
        long id = uncommitted.allocateRange(ControllerRecord.Counter.DATAFLOW_IDS, 1, 1);
        DataflowDefinition definition = spec.createDefinition(
                id,
                startCut,
                projectors.size(),
                views.size(),
                uncommitted.metadata().current().settings().resolveFanOutBudgetRows());
        uncommitted.metadata().putDataflow(new Dataflow(definition, projectors, views, Dataflow.NEVER, Dataflow.NEVER));
        return id;
    }

    void updateTargetLayouts() {
        updateLayouts();
        balanceReadLoad();
    }

    /** Takes one step toward the target layout with an active dataflow, and returns whether further ones are needed. */
    boolean moveDataflow(Dataflow dataflow) {
        Dataflow moved = dataflow.withPlacement(
                planStep(dataflow, Role.PROJECTOR, getLayout(Role.PROJECTOR)),
                pins.addPinnedReplicas(dataflow, planStep(dataflow, Role.VIEW, getLayout(Role.VIEW))));
        uncommitted.metadata().putDataflow(moved);
        return DataflowHealth.ROLES.stream()
                .anyMatch(role -> !moved.getNodeIds(role).equals(getLayout(role)));
    }

    /** Like {@link #moveDataflow}. A feed is never rebuilt, so it may have another number of partitions than the layout. */
    void moveChangeFeed(Dataflow feed) {
        List<List<Integer>> layout = getLayout(Role.PROJECTOR);
        List<List<Integer>> targets = IntStream.range(0, feed.projectorNodeIds().size())
                .mapToObj(partition -> layout.get(partition % layout.size()))
                .toList();
        uncommitted
                .metadata()
                .putDataflow(feed.withPlacement(planStep(feed, Role.PROJECTOR, targets), feed.viewNodeIds()));
    }

    private void updateLayouts() {
        ClusterMetadata metadata = uncommitted.metadata().current();
        LayoutInputs inputs = new LayoutInputs(
                metadata.settings(), metadata.nodes(), uncommitted.recordStore().list(ControllerRecord.Layout.class));
        if (inputs.equals(plannedInputs)) {
            return;
        }
        plannedInputs = inputs;
        for (Role role : DataflowHealth.ROLES) {
            setLayout(role, PartitionPlanner.planLayout(metadata, role, getLayout(role)));
        }
    }

    private void balanceReadLoad() {
        long[] loads = readLoads.pollLoads();
        if (loads != null) {
            setLayout(
                    Role.VIEW,
                    PartitionPlanner.moveViewReplica(uncommitted.metadata().current(), getLayout(Role.VIEW), loads));
        }
    }

    private void setLayout(Role role, List<List<Integer>> layout) {
        if (!layout.equals(getLayout(role))) {
            uncommitted.put(new ControllerRecord.Layout(role, layout));
        }
    }

    private List<List<Integer>> getLayout(Role role) {
        ControllerRecord.Layout layout = uncommitted.recordStore().find(ControllerRecord.Layout.class, role);
        return layout == null ? List.of() : layout.nodeIds();
    }

    private List<List<Integer>> getLiveLayout(Role role) {
        ClusterMetadata metadata = uncommitted.metadata().current();
        List<List<Integer>> layout = getLayout(role).stream()
                .map(nodeIds -> nodeIds.stream().filter(metadata::isLive).toList())
                .toList();
        if (layout.stream().anyMatch(List::isEmpty)) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "no live node has the role " + role);
        }
        return layout;
    }

    /** Adds the target replicas at once, and removes the others when the targets have caught up. */
    private List<List<Integer>> planStep(Dataflow dataflow, Role role, List<List<Integer>> layout) {
        List<List<Integer>> current = dataflow.getNodeIds(role);
        if (layout.size() != current.size() || layout.equals(current)) {
            return current;
        }
        List<List<Integer>> result = new ArrayList<>();
        for (int partition = 0; partition < layout.size(); partition++) {
            List<Integer> target = layout.get(partition);
            DataflowHealth.Partition state =
                    health.assessReplicas(dataflow.id(), role, partition, target, DataflowHealth.TOLERATED_LAG_CUTS);
            Set<Integer> nodeIds = new TreeSet<>(target);
            if (!state.isCaughtUp() || !state.failures().isEmpty()) {
                nodeIds.addAll(current.get(partition));
            }
            result.add(List.copyOf(nodeIds));
        }
        return result;
    }
}
