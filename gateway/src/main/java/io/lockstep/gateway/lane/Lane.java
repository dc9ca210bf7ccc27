package io.lockstep.gateway.lane;

import io.lockstep.gateway.activity.CoarseClock;
import io.lockstep.gateway.activity.StatementStatistics;
import io.lockstep.protocol.activity.ActivityClient;
import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.protocol.view.ViewClient;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;

/** What the sessions of one event loop share. Only {@code cluster} and {@code resources} are thread-safe. */
public record Lane(
        NodeRuntime runtime,
        int number,
        EventLoop loop,
        ClusterView cluster,
        ControllerClient controller,
        ShardClient shards,
        ShardScanner scanner,
        ExportPins exportPins,
        ViewClient views,
        AuditClient audits,
        ActivityClient activities,
        StatementStatistics statementStatistics,
        CoarseClock coarseClock,
        CutWaiters cutWaiters,
        LeaseWaiters leaseWaiters,
        ConfirmationWaiters confirmationWaiters,
        TurnQueue pageTurns,
        TokenReporter tokenReporter,
        WritePacer transactionPacer,
        WritePacer bulkWritePacer,
        NodeResources resources) {}
