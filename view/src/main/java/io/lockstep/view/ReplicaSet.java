package io.lockstep.view;

import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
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

    /** Returns whether every readable dataflow that is placed on this node has a replica that answers reads. */
    boolean isCaughtUp() {
        Map<Long, Dataflow> dataflows = context.cluster().metadata().dataflows();
        return !isSuspended
                && replicas.entrySet().stream().allMatch(entry -> {
                    Dataflow dataflow = dataflows.get(entry.getKey().dataflowId());

                    return dataflow == null
                            || dataflow.state() != Dataflow.State.ACTIVE
                            || entry.getValue().isServingOrAbandoned()
                            || isBlockedByData(dataflow);
                });
    }

    /** After any other failure the rebuild is expected to succeed, and the node waits for it. */
    private boolean isBlockedByData(Dataflow dataflow) {
        SqlError failure = context.cluster().viewBacklog().failures().get(dataflow.id());
        return failure != null && (ReplicaFailures.isLimitExceeded(failure) || ReplicaFailures.isSlowStep(failure));
    }

    private ViewReplica createReplica(PartitionKey key, Dataflow dataflow) {
        return new ViewReplica(
                context.withRequestStep(() -> requestStep.accept(key)), dataflow.definition(), key.partition());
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
