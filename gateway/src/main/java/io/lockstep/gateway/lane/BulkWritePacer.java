package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.async.PageCallback;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.protocol.view.ViewClient;
import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the bulk writes of one event loop from outrunning the views, which would make every reader stale. It sends each
 * view of the table an empty read at the latest cut, and holds further batches while those reads are overdue. They time
 * out, so a stuck view slows a load but cannot stop it. See journal/bulk-writes.md.
 */
public final class BulkWritePacer {
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long TOLERATED_LAG_NANOS = MILLISECONDS.toNanos(400);
    private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(5);
    private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(60);
    /** No key sorts before this one. */
    private static final byte[] LOWEST_KEY = {0};

    private record Probe(long startNanos, CompletableFuture<Void> completion) {}

    private final EventLoop loop;
    private final ClusterView cluster;
    private final ViewClient views;
    private final Map<Integer, Probe> probesByTableId = new HashMap<>();

    public BulkWritePacer(EventLoop loop, ClusterView cluster, ViewClient views) {
        this.loop = loop;
        this.cluster = cluster;
        this.views = views;
    }

    /** Completes when the next batch for {@code tableId} may be written. Never fails. */
    public CompletableFuture<Void> awaitViews(int tableId) {
        long nowNanos = loop.nowNanos();
        probesByTableId
                .values()
                .removeIf(probe -> probe.completion.isDone() && nowNanos - probe.startNanos > PROBE_INTERVAL_NANOS);
        Probe probe = probesByTableId.computeIfAbsent(tableId, _ -> new Probe(nowNanos, probeViews(tableId)));
        return nowNanos - probe.startNanos > TOLERATED_LAG_NANOS ? probe.completion : Futures.DONE;
    }

    private CompletableFuture<Void> probeViews(int tableId) {
        long cutNumber = cluster.latestCut().number();
        return CompletableFuture.allOf(cluster.metadata().dataflows().values().stream()
                .filter(dataflow -> dataflow.isReadableAt(cutNumber)
                        && !dataflow.definition().isChangeFeed())
                .map(Dataflow::definition)
                .filter(definition -> Plans.getScans(definition.plan()).stream()
                        .anyMatch(scan -> scan instanceof Plan.TableScan table
                                && table.table().id() == tableId))
                .map(definition -> probeView(definition, cutNumber))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> probeView(DataflowDefinition definition, long cutNumber) {
        int partition = loop.random().nextInt(definition.viewPartitions());
        ReadRequest request = new ReadRequest(partition, new byte[0], LOWEST_KEY, false, 0, 1, cutNumber, false);
        CompletableFuture<Void> completion = new CompletableFuture<>();
        PreparedRead read = views.prepare(new ReadShape(definition.id(), List.of(), new RowEncoding.StoredRows()));
        sendProbe(read, request, loop.nowNanos() + PROBE_TIMEOUT_NANOS, completion);
        return completion;
    }

    /** A lagging replica may refuse the read, so only a result, a retired dataflow or the deadline ends a probe. */
    private void sendProbe(
            PreparedRead read, ReadRequest request, long deadlineNanos, CompletableFuture<Void> completion) {
        read.read(request, ATTEMPT_TIMEOUT_NANOS, new PageCallback(_ -> completion.complete(null), error -> {
            if (error.equals(ShardResult.STALE_PLAN) || loop.nowNanos() - deadlineNanos >= 0) {
                completion.complete(null);
            } else {
                loop.schedule(PROBE_INTERVAL_NANOS, () -> sendProbe(read, request, deadlineNanos, completion));
            }
        }));
    }
}
