package io.lockstep.bench.driver;

import io.lockstep.bench.report.Measure;
import io.lockstep.bench.workload.Operation;
import io.lockstep.jdbc.balancing.HotKeys;
import java.util.EnumMap;
import java.util.Map;

/** Sends the reads of hot keys to any view node instead of their owners, as the routing JDBC driver does. */
final class HotKeyPool implements RequestPool {
    private final RouteTracker tracker;
    private final RequestPool owners;
    private final RequestPool anyNodes;
    private final Map<Measure, HotKeys> hotKeysByPage = new EnumMap<>(Measure.class);

    HotKeyPool(RouteTracker tracker, RequestPool owners, RequestPool anyNodes) {
        this.tracker = tracker;
        this.owners = owners;
        this.anyNodes = anyNodes;
    }

    @Override
    public void submit(Request request) {
        Operation read = request.operation();
        boolean isHot = tracker.getRoutes().viewHosts().size() > 1
                && hotKeysByPage
                        .computeIfAbsent(read.measure(), _ -> new HotKeys())
                        .recordRead(read.routingKey());
        (isHot ? anyNodes : owners).submit(request);
    }

    @Override
    public void dispatch(long nowNanos) {
        owners.dispatch(nowNanos);
        anyNodes.dispatch(nowNanos);
    }

    @Override
    public boolean hasBacklog() {
        return owners.hasBacklog() || anyNodes.hasBacklog();
    }
}
