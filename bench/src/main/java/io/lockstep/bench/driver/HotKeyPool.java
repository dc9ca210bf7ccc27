package io.lockstep.bench.driver;

import com.google.common.net.HostAndPort;
import io.lockstep.bench.report.Measure;
import io.lockstep.bench.workload.Operation;
import io.lockstep.jdbc.balancing.HotKeys;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Sends the reads of hot keys to any view node instead of their owners, as the routing JDBC driver does. */
final class HotKeyPool implements RequestPool {
    private final Supplier<List<List<HostAndPort>>> placement;
    private final RequestPool owners;
    private final RequestPool anyNodes;
    private final Map<Measure, HotKeys> hotKeysByPage = new EnumMap<>(Measure.class);

    HotKeyPool(Supplier<List<List<HostAndPort>>> placement, RequestPool owners, RequestPool anyNodes) {
        this.placement = placement;
        this.owners = owners;
        this.anyNodes = anyNodes;
    }

    @Override
    public void submit(Request request) {
        Operation read = request.operation();
        boolean isHot = placement.get().size() > 1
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
