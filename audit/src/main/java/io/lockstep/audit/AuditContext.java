package io.lockstep.audit;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.view.ViewClient;
import io.lockstep.protocol.view.client.ViewAuditClient;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.sql.executor.MemoryPool;

/** The collaborators of the audits on one event loop. */
record AuditContext(
        NodeRuntime runtime,
        EventLoop loop,
        ClusterView cluster,
        ControllerClient controller,
        ShardScanner scanner,
        ViewClient views,
        ViewAuditClient replicas,
        MemoryPool memory) {}
