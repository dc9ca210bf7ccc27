package io.lockstep.controller.leader.dataflow;

import com.google.common.collect.Streams;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.RebalancingGate;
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
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Places new dataflows on the target layout, and moves running ones to it without losing redundancy. */
public final class DataflowPlacer {
    private static final Logger LOG = LoggerFactory.getLogger(DataflowPlacer.class);

    /** Every reader would feel the lag of the fastest projector, so a new one takes over only this close to the old ones. */
    private static final int HANDOVER_LAG_CUTS = 2;

    private final UncommittedState uncommitted;
    private final DataflowHealth health;
    private final ReadLoadMonitor readLoads;
    private final PinRetention pins;
    private final SharedLookups sharedLookups;
    private final RebalancingGate rebalancing;
    private final PartitionCountUpdater partitionCounts;
    private final SlowSetMonitor slowProjectors;
    private @Nullable LayoutInputs plannedInputs;

    private record LayoutInputs(
            ClusterSettings settings,
            Map<Integer, ClusterNode> nodes,
            List<ControllerRecord.Layout> layouts,
            boolean mayRebalance) {}

    public DataflowPlacer(
            UncommittedState uncommitted, NodeTracker nodes, DataflowHealth health, RebalancingGate rebalancing) {
        this.uncommitted = uncommitted;
        this.rebalancing = rebalancing;
        this.health = health;
        this.pins = new PinRetention(uncommitted, health);
        this.sharedLookups = new SharedLookups(uncommitted, health);
        this.readLoads = new ReadLoadMonitor(uncommitted, nodes);
        this.partitionCounts = new PartitionCountUpdater(uncommitted, rebalancing);
        this.slowProjectors = new SlowSetMonitor(uncommitted, nodes);
    }

    /** Adds a hidden dataflow and returns its id. Throws 57P03, and changes nothing, if a role has no live node. */
    public long startDataflow(DataflowSpec spec, Cut startCut) {
        updateLayouts(/* mayRebalance= */ false);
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
        IndexLayout layout =
                sharedLookups.shareTables(new Dataflow(definition, projectors, views, Dataflow.NEVER, Dataflow.NEVER));
        uncommitted
                .metadata()
                .putDataflow(
                        new Dataflow(definition.withLayout(layout), projectors, views, Dataflow.NEVER, Dataflow.NEVER));
        return id;
    }

    /** Adds the restore source for {@code partitions} of {@code target}, and gives substitutes to those whose nodes are all down. */
    void startRestoreSource(Dataflow target, List<Integer> partitions, Cut startCut) {
        ClusterMetadata metadata = uncommitted.metadata().current();
        List<List<Integer>> liveViews = PartitionPlanner.selectLiveNodes(metadata, Role.VIEW, target.viewNodeIds());
        List<List<Integer>> views = Streams.zip(
                        target.viewNodeIds().stream(),
                        liveViews.stream(),
                        (currentIds, liveIds) -> Stream.concat(currentIds.stream(), liveIds.stream())
                                .distinct()
                                .sorted()
                                .toList())
                .toList();
        uncommitted.metadata().putDataflow(target.withPlacement(target.projectorNodeIds(), views));
        long id = uncommitted.allocateRange(ControllerRecord.Counter.DATAFLOW_IDS, 1, 1);
        uncommitted
                .metadata()
                .putDataflow(new Dataflow(
                        target.definition().createRestoreSource(id, startCut, partitions),
                        PartitionPlanner.selectLiveNodes(metadata, Role.PROJECTOR, target.projectorNodeIds()),
                        Collections.nCopies(views.size(), List.of()),
                        Dataflow.NEVER,
                        Dataflow.NEVER));
    }

    void updateTargetLayouts() {
        updateLayouts(rebalancing.isOpen());
        balanceReadLoad();
        replaceSlowProjectors();
    }

    /** Takes one step toward the target layout with an active dataflow, and returns whether further ones are needed. */
    boolean moveDataflow(Dataflow dataflow) {
        List<List<Integer>> projectors = getLayout(Role.PROJECTOR);
        Dataflow moved = dataflow.withPlacement(
                planStep(dataflow, Role.PROJECTOR, projectors),
                sharedLookups.addNodesOfUsers(
                        dataflow,
                        pins.addPinnedReplicas(dataflow, planStep(dataflow, Role.VIEW, getLayout(Role.VIEW)))));
        uncommitted.metadata().putDataflow(moved);
        return !moved.projectorNodeIds().equals(projectors)
                || !moved.viewNodeIds().equals(getLayout(Role.VIEW));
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

    private void updateLayouts(boolean mayRebalance) {
        partitionCounts.updateCounts();
        ClusterMetadata metadata = uncommitted.metadata().current();
        LayoutInputs inputs = new LayoutInputs(
                metadata.settings(),
                metadata.nodes(),
                uncommitted.recordStore().list(ControllerRecord.Layout.class),
                mayRebalance);
        if (inputs.equals(plannedInputs)) {
            return;
        }
        plannedInputs = inputs;
        for (Role role : DataflowHealth.ROLES) {
            setLayout(
                    role,
                    PartitionPlanner.planLayout(metadata, role, getLayout(role), mayRebalance),
                    "the nodes or the settings have changed");
        }
    }

    private void balanceReadLoad() {
        ClusterMetadata metadata = uncommitted.metadata().current();
        List<List<Integer>> layout = getLayout(Role.VIEW);
        long[] loads = readLoads.pollImbalancedLoads(sample -> PartitionPlanner.areReadsImbalanced(layout, sample));
        if (loads != null
                && rebalancing.isOpen()
                && metadata.settings().viewReplicas() == ClusterSettings.AUTOMATIC
                && layout.stream()
                        .flatMap(List::stream)
                        .map(metadata.nodes()::get)
                        .allMatch(node -> node != null && node.isUp())) {
            setLayout(
                    Role.VIEW,
                    PartitionPlanner.balanceReads(metadata, layout, loads),
                    "their rows read per second are " + Arrays.toString(loads));
        }
    }

    /** One fast replica is enough, because consumers take each frame from the first that sends it. */
    private void replaceSlowProjectors() {
        ClusterMetadata metadata = uncommitted.metadata().current();
        List<List<Integer>> layout = getLayout(Role.PROJECTOR);
        List<List<Integer>> slowSets = slowProjectors.pollSlowSets(layout);
        if (!slowSets.isEmpty()) {
            setLayout(
                    Role.PROJECTOR,
                    PartitionPlanner.replaceSlowProjectors(metadata, layout, slowSets),
                    "the nodes " + slowSets + " are slow");
        }
    }

    private void setLayout(Role role, List<List<Integer>> layout, String cause) {
        if (!layout.equals(getLayout(role))) {
            LOG.info("Placing the {} partitions on the nodes {}, because {}", role, layout, cause);
            uncommitted.put(new ControllerRecord.Layout(role, layout));
        }
    }

    private List<List<Integer>> getLayout(Role role) {
        ControllerRecord.Layout layout = uncommitted.recordStore().find(ControllerRecord.Layout.class, role);
        return layout == null ? List.of() : layout.nodeIds();
    }

    private List<List<Integer>> getLiveLayout(Role role) {
        List<List<Integer>> layout =
                PartitionPlanner.selectLiveNodes(uncommitted.metadata().current(), role, getLayout(role));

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
            Set<Integer> nodeIds = new TreeSet<>(layout.get(partition));
            if (!canTakeOver(dataflow, role, partition, layout.get(partition))) {
                nodeIds.addAll(current.get(partition));
            }
            result.add(List.copyOf(nodeIds));
        }
        return result;
    }

    private boolean canTakeOver(Dataflow dataflow, Role role, int partition, List<Integer> targetIds) {
        // If all projectors lag, the targets need only be as current as the old ones.
        long baseLagCuts = role == Role.PROJECTOR ? health.findLeastLagCuts(dataflow, partition) : 0;
        DataflowHealth.Partition state = health.assessReplicas(
                dataflow.id(), role, partition, targetIds, baseLagCuts + DataflowHealth.TOLERATED_LAG_CUTS);
        return state.isCaughtUp()
                && state.failures().isEmpty()
                && (role != Role.PROJECTOR || preservesCurrentProjectors(dataflow, partition, targetIds, baseLagCuts));
    }

    /**
     * Returns whether {@code targetIds} have as many current replicas as the present placement, up to their number. So the loss
     * of a node costs no more after a move than before it. See journal/design/projector-moves.md.
     */
    private boolean preservesCurrentProjectors(
            Dataflow dataflow, int partition, List<Integer> targetIds, long baseLagCuts) {
        ToIntBiFunction<List<Integer>, Integer> countWithinLag = (nodeIds, lagCuts) -> health.assessReplicas(
                        dataflow.id(), Role.PROJECTOR, partition, nodeIds, baseLagCuts + lagCuts)
                .caughtUpCount();
        int currentCount = countWithinLag.applyAsInt(
                dataflow.projectorNodeIds().get(partition), DataflowHealth.CAUGHT_UP_LAG_CUTS);
        return countWithinLag.applyAsInt(targetIds, HANDOVER_LAG_CUTS) > 0
                && countWithinLag.applyAsInt(targetIds, DataflowHealth.CAUGHT_UP_LAG_CUTS)
                        >= Math.min(currentCount, targetIds.size());
    }
}
