package io.lockstep.audit;

import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.view.ViewClient;
import io.lockstep.protocol.view.client.ViewAuditClient;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;

/**
 * The collaborators of the audits on one event loop.
 *
 * @param backgroundExecutor runs the slices of all background audits on {@code loop}
 * @param detailedExecutor the same for detailed audits
 */
record AuditContext(
        NodeRuntime runtime,
        Address address,
        EventLoop loop,
        ThrottledExecutor backgroundExecutor,
        ThrottledExecutor detailedExecutor,
        ClusterView cluster,
        ControllerClient controller,
        ShardScanner scanner,
        ViewClient views,
        ViewAuditClient replicas,
        AuditClient workers,
        AuditMemory memory) {

    ThrottledExecutor getExecutor(boolean isBackground) {
        return isBackground ? backgroundExecutor : detailedExecutor;
    }
}
