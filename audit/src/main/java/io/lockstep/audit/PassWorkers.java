package io.lockstep.audit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The workers of one pass. They keep its exchanges for as long as this object renews their leases. */
final class PassWorkers {
    /** Bounds the TLS handshakes that the coordinator runs at a time. */
    private static final int MAX_CONCURRENT_PINGS = 32;

    /** A paced job is mostly idle, but holds its memory. */
    private static final int CORES_PER_BACKGROUND_JOB = 4;

    private final AuditContext context;
    private final AuditMode mode;
    private final long passId;
    private final Map<Integer, Integer> coreCountsByNodeId = new HashMap<>();
    private final Multiset<Integer> usedNodeIds = HashMultiset.create();
    private final Set<Address> leaseHolders = new LinkedHashSet<>();
    private Cancellable renewalTimer = Cancellable.NONE;

    PassWorkers(AuditContext context, AuditMode mode) {
        this.context = context;
        this.mode = mode;
        this.passId = context.loop().random().nextLong();
    }

    AuditMode getMode() {
        return mode;
    }

    long getPassId() {
        return passId;
    }

    /** Opens the connections to all nodes with shards or views, and learns their sizes. */
    void connectToNodes(Runnable onConnected) {
        List<Integer> nodeIds = context.cluster().metadata().nodes().values().stream()
                .filter(node -> node.isLive() && (node.hasRole(Role.VIEW) || node.hasRole(Role.SHARD)))
                .map(ClusterNode::nodeId)
                .toList();
        Steps.runBounded(
                nodeIds,
                MAX_CONCURRENT_PINGS,
                (nodeId, onDone) -> context.workers().pingNode(nodeId, coreCount -> {
                    coreCountsByNodeId.put(nodeId, coreCount);
                    onDone.run();
                }),
                onConnected);
    }

    /** Returns how many jobs with fragments {@code nodeId} runs at a time. */
    int getJobLimit(int nodeId) {
        return Math.ceilDiv(
                coreCountsByNodeId.getOrDefault(nodeId, 1), mode.isBackground() ? CORES_PER_BACKGROUND_JOB : 1);
    }

    /** Returns a worker on {@code nodeId} with a lease. All background jobs use the same one, and so share its pace. */
    Address leaseWorker(int nodeId) {
        Address worker = AuditPlacement.getWorker(nodeId, mode.isBackground() ? 0 : usedNodeIds.add(nodeId, 1));
        if (leaseHolders.add(worker)) {
            renewLease(worker);
            if (leaseHolders.size() == 1) {
                scheduleRenewal();
            }
        }
        return worker;
    }

    void releaseWorkers() {
        renewalTimer.cancel();
        leaseHolders.forEach(worker -> context.workers().sendMessage(worker, new AuditMessage.ReleasePass(passId)));
        leaseHolders.clear();
    }

    private void scheduleRenewal() {
        renewalTimer = context.loop().schedule(AuditMessage.POLL_INTERVAL_NANOS, () -> {
            leaseHolders.forEach(this::renewLease);
            scheduleRenewal();
        });
    }

    private void renewLease(Address worker) {
        long rowsPerSecond = mode instanceof AuditMode.Background background
                ? background.rowsPerSecond().getAsLong()
                : 0;
        context.workers().sendMessage(worker, new AuditMessage.RenewPass(passId, rowsPerSecond));
    }
}
