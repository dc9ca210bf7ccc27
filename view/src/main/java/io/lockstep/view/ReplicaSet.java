package io.lockstep.view;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.SqlError;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.replica.ReplicaContext;
import io.lockstep.view.replica.ViewReplica;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the replicas of this node equal to the controller's placement. */
final class ReplicaSet {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSet.class);

    private final Map<PartitionKey, ViewReplica> replicas = new LinkedHashMap<>();
    private final ReplicaContext context;
    private final ReplicaAdmission admission;
    private final Consumer<PartitionKey> requestStep;
    /** While set, no replica starts, because obsolete state is being deleted. */
    private boolean isSuspended = true;

    private boolean hasBeenUp;

    /** Starts by deleting the stored state of the replicas that are no longer placed on this node. */
    ReplicaSet(EventLoop loop, ReplicaContext context, ReplicaAdmission admission, Consumer<PartitionKey> requestStep) {
        this.context = context;
        this.admission = admission;
        this.requestStep = requestStep;
        Set<PartitionKey> placedKeys = listPlacedPartitions().keySet();
        loop.runBlocking(
                () -> deleteUnplacedState(context.runtime().disk(), placedKeys), _ -> startReplicas(), failure -> {
                    LOG.warn("Cannot delete the state of removed view replicas", failure);
                    startReplicas();
                });
    }

    Map<PartitionKey, ViewReplica> getReplicas() {
        return replicas;
    }

    private void startReplicas() {
        isSuspended = false;
        reconcile();
    }

    void reconcile() {
        Map<PartitionKey, Dataflow> placed = isSuspended ? Map.of() : listPlacedPartitions();
        replicas.values().removeIf(ViewReplica::isRemoved);
        replicas.forEach((key, replica) -> {
            if (!placed.containsKey(key)) {
                replica.remove();
            }
        });
        placed.forEach((key, dataflow) -> replicas.computeIfAbsent(key, _ -> createReplica(key, dataflow))
                .setAdmission(admission.getDecision(dataflow.definition())));
        context.requestPass().run();
    }

    /** Returns whether every active dataflow that is placed on this node has a replica that answers reads, or is not awaited. */
    boolean isCaughtUp() {
        ClusterMetadata metadata = context.cluster().metadata();
        ClusterNode self = metadata.nodes().get(context.runtime().nodeId());
        hasBeenUp |= self != null && self.isUp();
        return !isSuspended
                && replicas.entrySet().stream().allMatch(entry -> {
                    Dataflow dataflow = metadata.dataflows().get(entry.getKey().dataflowId());
                    return dataflow == null
                            || dataflow.state() != Dataflow.State.ACTIVE
                            || entry.getValue().isServingOrAbandoned()
                            || !isAwaited(metadata, dataflow, entry.getKey().partition());
                });
    }

    /** A partition that no node can serve delays only the start of a whole cluster, and only if a rebuild should succeed. */
    private boolean isAwaited(ClusterMetadata metadata, Dataflow dataflow, int partition) {
        SqlError failure = context.cluster().viewBacklog().failures().get(dataflow.id());
        if (failure != null && (ReplicaFailures.isLimitExceeded(failure) || ReplicaFailures.isSlowStep(failure))) {
            return false;
        }
        boolean isUnavailable = failure != null
                || context.cluster().viewBacklog().farBehindIds().contains(dataflow.id())
                || metadata.dataflows().findRestoreSource(dataflow.definition(), partition) != null
                || dataflow.projectorNodeIds().stream()
                        .anyMatch(nodeIds -> nodeIds.stream().noneMatch(metadata::isLive));
        return !isUnavailable
                || !(hasBeenUp
                        || metadata.nodes().values().stream().anyMatch(node -> node.hasRole(Role.VIEW) && node.isUp()));
    }

    private ViewReplica createReplica(PartitionKey key, Dataflow dataflow) {
        return new ViewReplica(
                context.withRequestStep(() -> requestStep.accept(key)),
                dataflow.definition(),
                key.partition(),
                replicas::get);
    }

    private Map<PartitionKey, Dataflow> listPlacedPartitions() {
        Map<PartitionKey, Dataflow> placed = new LinkedHashMap<>();
        for (Dataflow dataflow : context.cluster().metadata().dataflows().values()) {
            for (int partition = 0; partition < dataflow.viewNodeIds().size(); partition++) {
                if (dataflow.viewNodeIds()
                        .get(partition)
                        .contains(context.runtime().nodeId())) {
                    placed.put(new PartitionKey(dataflow.id(), partition), dataflow);
                }
            }
        }
        return placed;
    }

    private static boolean deleteUnplacedState(Disk disk, Set<PartitionKey> placedKeys) throws IOException {

        for (PartitionKey key : ReplicaStore.listPartitions(disk)) {
            if (!placedKeys.contains(key)) {
                new ReplicaStore(disk, key).delete();
            }
        }
        return true;
    }
}
