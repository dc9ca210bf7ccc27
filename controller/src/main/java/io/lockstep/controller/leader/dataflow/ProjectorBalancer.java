package io.lockstep.controller.leader.dataflow;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.IntMath;
import com.google.common.primitives.Doubles;
import io.lockstep.controller.leader.dataflow.ProjectorLoadMonitor.PartitionLoad;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.RebalancingGate;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.ProjectorSpan;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.ViewBacklog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the {@link ProjectorSpan} of each dataflow. On one replica set, its exchanges cross no network and wait for no
 * other machine. So it <em>spreads</em> over all sets only for a large build or an overload, and then <em>contracts</em> to
 * the fewest that carry its load. See journal/design/projector-spans.md.
 */
final class ProjectorBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(ProjectorBalancer.class);

    // Loads count only the operators. The same event loops also receive entries, send frames and serve clients.
    private static final double SATURATED_LOAD = 0.5;
    private static final double MAX_CONTRACTED_LOAD = 0.2;

    /** Below this load, something else causes a set's lag or keeps its loops busy. */
    private static final double MIN_STRAINED_LOAD = 0.15;

    /** Gateways slow bulk writes from this lag on. */
    private static final long MIN_THROTTLING_LAG_MILLIS = 300;

    /** A dataflow with less would fit one set even at several times the current write rate. */
    private static final double MIN_THROTTLED_LOAD = 0.05;

    /** Moving a dataflow with less of a set's load would not relieve the set. */
    private static final double MIN_MOVED_SHARE = 0.02;

    /** About a second of work. Spreading repeats it. */
    private static final long MIN_SPREAD_SCAN_ROWS = 1_000_000;

    /** Doubles with each overload of a dataflow, so that a periodic load does not keep moving it. */
    private static final long MIN_CONTRACTION_DELAY_NANOS = MINUTES.toNanos(1);

    private static final int MAX_DELAY_DOUBLINGS = 10;

    /** A set sends each cut to every view replica of its partitions. */
    private static final int MAX_VIEW_REPLICAS_PER_SET = 32;

    private final MetadataEditor metadata;
    private final NodeTracker nodes;
    private final RebalancingGate rebalancing;
    private final ProjectorLoadMonitor monitor;
    private final ConditionTimer contractionTimer;
    private final Map<Long, Integer> overloadCounts = new HashMap<>();
    private BitSet previousOverloadedSets = new BitSet();
    private boolean isThrottling;

    ProjectorBalancer(UncommittedState uncommitted, NodeTracker nodes, RebalancingGate rebalancing) {
        this.metadata = uncommitted.metadata();
        this.nodes = nodes;
        this.rebalancing = rebalancing;
        monitor = new ProjectorLoadMonitor(uncommitted, nodes);
        contractionTimer = new ConditionTimer(uncommitted);
    }

    /** Returns the span of a new dataflow. Few sets are homes, because each home receives every log entry. */
    ProjectorSpan chooseInitialSpan(DataflowDefinition definition, int viewReplicaCount) {
        if (!isAutomatic()) {
            return ProjectorSpan.createFull(definition);
        }
        List<Integer> homes = listHomeSets();
        Multiset<Integer> weights = HashMultiset.create();
        for (Dataflow other :
                homes.size() == 1 ? List.<Dataflow>of() : metadata.dataflows().values()) {
            boolean isReplaced = other.indexId() == definition.indexId() || other.indexId() == definition.relationId();
            if (other.state() != Dataflow.State.RETIRED
                    && (!isReplaced || other.definition().isChangeFeed())) {
                weights.add(other.projectorSpan().homeSet(), estimateWeight(other.definition()));
            }
        }
        return new ProjectorSpan(
                Collections.min(homes, Comparator.comparingInt(weights::count)), computeMinSetCount(viewReplicaCount));
    }

    /** Returns three sets in eight. They lie apart, so that a span doubles into an unused set. */
    private List<Integer> listHomeSets() {
        int homeCount = Math.ceilDiv(3 * getSetCount(), 8);
        return IntStream.range(0, homeCount)
                .mapToObj(index -> index * getSetCount() / homeCount / 2 * 2)
                .toList();
    }

    /** Returns the replica set of {@code layout} for each partition of a dataflow. */
    List<List<Integer>> mapPartitions(ProjectorSpan span, int partitionCount, List<List<Integer>> layout) {
        ProjectorSpan effective = isAutomatic() ? span : span.withSetCount(layout.size());
        List<List<Integer>> nodeIds = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            nodeIds.add(layout.get(effective.computeSetIndex(partition, layout.size())));
        }
        return nodeIds;
    }

    /** Returns whether the initial scan of {@code dataflow} is worth starting again on all sets. */
    boolean shouldSpreadScan(Dataflow dataflow) {
        if (!canSpread(dataflow) || hasExpiredStartCut(dataflow)) {
            return false;
        }
        long rowCount = 0;
        for (int partition = 0; partition < dataflow.projectorNodeIds().size(); partition++) {
            long partitionRowCount = 0;
            for (int nodeId : dataflow.projectorNodeIds().get(partition)) {
                ReplicaProgress progress = nodes.findProgress(nodeId, dataflow.id(), Role.PROJECTOR, partition);
                if (progress != null && progress.appliedCut() == ReplicaProgress.NO_CUT) {
                    partitionRowCount = Math.max(partitionRowCount, progress.rowsTotal());
                }
            }
            rowCount += partitionRowCount;
        }
        return rowCount >= MIN_SPREAD_SCAN_ROWS;
    }

    /** Stores the span over all sets, and returns the changed dataflow. */
    Dataflow spreadDataflow(Dataflow dataflow, String cause) {
        return resizeSpan(dataflow, getSetCount(), cause);
    }

    /** Changes the spans whose loads call for it. The replicas then move toward them. */
    void balanceLoads(ViewBacklog backlog) {
        Map<Long, List<PartitionLoad>> loads = isAutomatic() && getSetCount() > 1 ? monitor.pollLoads() : null;
        if (loads == null) {
            return;
        }
        overloadCounts.keySet().retainAll(metadata.dataflows().keySet());
        double[] setLoads = new double[getSetCount()];
        loads.forEach((id, partitionLoads) -> addLoads(setLoads, getSpan(id), partitionLoads, 1));
        boolean wasThrottling = isThrottling;
        isThrottling = backlog.entries().stream()
                .anyMatch(entry -> entry.lagMillis() >= MIN_THROTTLING_LAG_MILLIS
                        && !entry.hasFanOut()
                        && usesLoadedSet(entry.dataflowId(), setLoads));
        if (wasThrottling && isThrottling) {
            spreadLoadedDataflows(loads);
            return;
        }
        BitSet overloadedSets = findOverloadedSets(loads, setLoads);
        BitSet lastingSets = previousOverloadedSets;
        lastingSets.and(overloadedSets);
        previousOverloadedSets = overloadedSets;
        Set<Long> grownIds = new HashSet<>();
        for (int set : lastingSets.stream().filter(set -> set < setLoads.length).toArray()) {
            relieveSet(set, loads, setLoads[set], grownIds);
        }
        boolean mayContract = rebalancing.isOpen()
                && grownIds.isEmpty()
                && metadata.dataflows().values().stream().noneMatch(this::isMoving);
        for (Dataflow dataflow : List.copyOf(metadata.dataflows().values())) {
            mayContract &= !contractIfDue(dataflow, loads.get(dataflow.id()), setLoads, mayContract);
        }
    }

    private boolean usesLoadedSet(long dataflowId, double[] setLoads) {
        Dataflow dataflow = metadata.dataflows().get(dataflowId);
        return dataflow != null
                && IntStream.range(0, dataflow.projectorNodeIds().size())
                        .map(partition -> dataflow.projectorSpan().computeSetIndex(partition, setLoads.length))
                        .anyMatch(set -> setLoads[set] > MIN_STRAINED_LOAD);
    }

    /** Writes wait for the slowest dataflow, so the loads of the others do not show what they will need after it has spread. */
    private void spreadLoadedDataflows(Map<Long, List<PartitionLoad>> loads) {
        previousOverloadedSets.clear();
        loads.forEach((id, partitionLoads) -> {
            Dataflow dataflow = metadata.getDataflow(id);
            contractionTimer.reset(id);
            if (canSpread(dataflow) && sumLoads(partitionLoads) >= MIN_THROTTLED_LOAD) {
                overloadCounts.merge(id, 1, Integer::sum);
                spreadDataflow(dataflow, "writes wait for busy projectors");
            }
        });
    }

    private static double sumLoads(List<PartitionLoad> loads) {
        return loads.stream().mapToDouble(PartitionLoad::load).sum();
    }

    private BitSet findOverloadedSets(Map<Long, List<PartitionLoad>> loads, double[] setLoads) {
        BitSet sets = new BitSet();
        loads.forEach((id, partitionLoads) -> {
            for (int partition = 0; partition < partitionLoads.size(); partition++) {
                int set = getSpan(id).computeSetIndex(partition, setLoads.length);
                if (setLoads[set] > (partitionLoads.get(partition).isStrained() ? MIN_STRAINED_LOAD : SATURATED_LOAD)) {
                    sets.set(set);
                }
            }
        });
        return sets;
    }

    /** Gives the heaviest dataflow of {@code set} more sets. The load of a saturated one does not show how many it needs. */
    private void relieveSet(int set, Map<Long, List<PartitionLoad>> loads, double setLoad, Set<Long> grownIds) {
        ToDoubleFunction<Dataflow> loadOnSet = dataflow -> {
            double[] ownLoads = new double[getSetCount()];
            addLoads(ownLoads, dataflow.projectorSpan(), requireNonNull(loads.get(dataflow.id())), 1);
            return ownLoads[set];
        };
        List<Dataflow> users = loads.keySet().stream()
                .map(metadata::getDataflow)
                .filter(dataflow -> loadOnSet.applyAsDouble(dataflow) >= MIN_MOVED_SHARE * setLoad)
                .toList();
        // The load shows the effect of a move only once the old replicas have left.
        if (users.stream().anyMatch(dataflow -> grownIds.contains(dataflow.id()) || isMoving(dataflow))) {
            return;
        }
        users.stream()
                .filter(this::canSpread)
                .max(Comparator.comparingDouble(loadOnSet))
                .ifPresent(dataflow -> {
                    grownIds.add(dataflow.id());
                    overloadCounts.merge(dataflow.id(), 1, Integer::sum);
                    previousOverloadedSets.clear(set);
                    resizeSpan(
                            dataflow,
                            setLoad > SATURATED_LOAD
                                    ? getSetCount()
                                    : Math.min(getSetCount(), 2 * getCurrentSetCount(dataflow)),
                            "its projectors are overloaded, and compute for %.0f%% of the time"
                                    .formatted(100 * setLoad));
                });
    }

    /** Returns whether it has contracted {@code dataflow}. */
    private boolean contractIfDue(
            Dataflow dataflow, @Nullable List<PartitionLoad> loads, double[] setLoads, boolean mayContract) {
        int setCount = loads == null || loads.stream().anyMatch(PartitionLoad::isStrained)
                ? Integer.MAX_VALUE
                : findFewestSets(dataflow, loads, setLoads);
        int doublingCount = Math.clamp(overloadCounts.getOrDefault(dataflow.id(), 0) - 1, 0, MAX_DELAY_DOUBLINGS);
        boolean isDue = contractionTimer.hasHeld(
                dataflow.id(), setCount < getCurrentSetCount(dataflow), MIN_CONTRACTION_DELAY_NANOS << doublingCount);
        // Until the start cut has expired, a new replica repeats the build instead of copying its result.
        if (isDue && loads != null && mayContract && hasExpiredStartCut(dataflow)) {
            contractionTimer.reset(dataflow.id());
            double load = sumLoads(loads);

            resizeSpan(dataflow, setCount, "it needs %.0f%% of one node's projectors".formatted(100 * load));
            return true;
        }
        return false;
    }

    /** Returns the smallest span whose sets can take the {@code loads} of {@code dataflow} besides those of the others. */
    private int findFewestSets(Dataflow dataflow, List<PartitionLoad> loads, double[] setLoads) {
        int setCount = computeMinSetCount(
                dataflow.viewNodeIds().stream().mapToInt(List::size).sum());
        for (; setCount < getCurrentSetCount(dataflow); setCount *= 2) {
            ProjectorSpan span = dataflow.projectorSpan().withSetCount(setCount);
            double[] predictedLoads = setLoads.clone();
            addLoads(predictedLoads, dataflow.projectorSpan(), loads, -1);
            addLoads(predictedLoads, span, loads, 1);
            double[] usedLoads = new double[setCount];
            Arrays.setAll(usedLoads, partition -> predictedLoads[span.computeSetIndex(partition, setLoads.length)]);
            if (Doubles.max(usedLoads) <= MAX_CONTRACTED_LOAD) {
                break;
            }
        }
        return setCount;
    }

    private Dataflow resizeSpan(Dataflow dataflow, int setCount, String cause) {
        LOG.info(
                "Running dataflow {} of {} on {} of {} projector replica sets, because {}",
                dataflow.id(),
                dataflow.definition().relationName(),
                setCount,
                getSetCount(),
                cause);
        Dataflow resized = dataflow.withProjectorSpan(dataflow.projectorSpan().withSetCount(setCount));
        metadata.putDataflow(resized);
        return resized;
    }

    private static void addLoads(double[] setLoads, ProjectorSpan span, List<PartitionLoad> loads, int sign) {
        for (int partition = 0; partition < loads.size(); partition++) {
            setLoads[span.computeSetIndex(partition, setLoads.length)] +=
                    sign * loads.get(partition).load();
        }
    }

    private boolean isMoving(Dataflow dataflow) {
        int replicaCount = metadata.current().settings().projectorReplicas();
        return dataflow.projectorNodeIds().stream().anyMatch(nodeIds -> nodeIds.size() > replicaCount);
    }

    private static int estimateWeight(DataflowDefinition definition) {
        return 1
                + (definition.layout() == null
                        ? 0
                        : definition.layout().lookups().size());
    }

    private int computeMinSetCount(int viewReplicaCount) {
        return Math.min(
                getSetCount(),
                IntMath.ceilingPowerOfTwo(Math.max(1, Math.ceilDiv(viewReplicaCount, MAX_VIEW_REPLICAS_PER_SET))));
    }

    private boolean canSpread(Dataflow dataflow) {
        return isAutomatic()
                && dataflow.state() != Dataflow.State.RETIRED
                && getCurrentSetCount(dataflow)
                        < Math.min(getSetCount(), dataflow.projectorNodeIds().size());
    }

    private boolean hasExpiredStartCut(Dataflow dataflow) {
        return dataflow.definition().startCut().number()
                < metadata.current().retainedCut().number();
    }

    private ProjectorSpan getSpan(long dataflowId) {
        return metadata.getDataflow(dataflowId).projectorSpan();
    }

    private int getCurrentSetCount(Dataflow dataflow) {
        return Math.min(dataflow.projectorSpan().setCount(), getSetCount());
    }

    private int getSetCount() {
        return metadata.current().settings().chosenProjectorPartitions();
    }

    private boolean isAutomatic() {
        return metadata.current().settings().projectorPartitions() == ClusterSettings.AUTOMATIC;
    }
}
