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
import io.lockstep.sql.executor.MemoryPool;
import java.util.concurrent.Executor;

/**
 * The collaborators of the audits on one event loop.
 *
 * @param throttledExecutor runs the slices of all background audits on {@code loop}
 */
record AuditContext(
        NodeRuntime runtime,
        Address address,
        EventLoop loop,
        Executor throttledExecutor,
        ClusterView cluster,
        ControllerClient controller,
        ShardScanner scanner,
        ViewClient views,
        ViewAuditClient replicas,
        AuditClient workers,
        MemoryPool memory) {}
