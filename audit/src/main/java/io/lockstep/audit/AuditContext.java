package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.audit.worker.AuditMemory;
import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.view.ViewClient;
import io.lockstep.protocol.view.client.ViewAuditClient;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;

/** The collaborators of a node's coordinator. */
record AuditContext(
        NodeRuntime runtime,
        EventLoop loop,
        ClusterView cluster,
        ControllerClient controller,
        ShardScanner scanner,
        ViewClient views,
        ViewAuditClient replicas,
        AuditClient workers,
        AuditMemory memory) {

    boolean isCoordinator() {
        Address coordinator = AuditPlacement.findCoordinator(cluster.metadata());
        return cluster.isConnected() && coordinator != null && coordinator.nodeId() == runtime.nodeId();
    }

    long getTargetPassNanos() {
        return SECONDS.toNanos(cluster.metadata().settings().auditPassSeconds());
    }
}
