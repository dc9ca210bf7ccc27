package io.lockstep.view;

import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.view.durability.ReplicaStore;
import io.lockstep.view.replica.ReplicaContext;
import io.lockstep.view.replica.ReplicaWriter;
import io.lockstep.view.replica.ViewReplica;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the replicas of this node equal to the controller's placement. */
final class ReplicaSet {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSet.class);

    private final Map<PartitionKey, ViewReplica> replicas = new LinkedHashMap<>();
    private final ReplicaContext context;
    /** While set, no replica starts, because obsolete state is being deleted. */
    private boolean isSuspended = true;

    /** Starts by deleting the stored state of the replicas that are no longer placed on this node. */
    ReplicaSet(EventLoop loop, ReplicaContext context) {
        this.context = context;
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
        placed.forEach((key, dataflow) ->
                replicas.computeIfAbsent(key, _ -> new ViewReplica(context, dataflow.definition(), key.partition())));
        context.requestStep().run();
    }

    /** Returns whether every readable dataflow that is placed on this node has a replica that answers reads. */
    boolean isCaughtUp() {
        Map<Long, Dataflow> dataflows = context.cluster().metadata().dataflows();
        return !isSuspended
                && replicas.entrySet().stream().allMatch(entry -> {
                    Dataflow dataflow = dataflows.get(entry.getKey().dataflowId());
                    ReplicaWriter writer = entry.getValue().findWriter();
                    return dataflow == null
                            || dataflow.state() != Dataflow.State.ACTIVE
                            || (writer != null
                                    && writer.getTables().getAvailability() != IndexTables.Availability.CATCHING_UP);
                });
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
