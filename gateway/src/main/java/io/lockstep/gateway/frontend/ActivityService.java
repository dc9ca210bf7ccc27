package io.lockstep.gateway.frontend;

import io.lockstep.gateway.lane.GatewayMetrics;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.activity.ActivityMessage;
import io.lockstep.protocol.activity.StatementTotals;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Answers the {@link ActivityMessage}s of all gateways from the sessions of this node. */
public final class ActivityService {
    /** Keeps the response of a node with many loops small. */
    private static final int MAX_STATEMENT_COUNT = 2000;

    private final NodeRuntime runtime;
    private final ClientRegistry clients;
    private final GatewayMetrics metrics;
    private final IntFunction<@Nullable LaneBackend> backends;
    private final EventLoop loop;

    private ActivityService(
            NodeRuntime runtime,
            ClientRegistry clients,
            GatewayMetrics metrics,
            IntFunction<@Nullable LaneBackend> backends) {
        this.runtime = runtime;
        this.clients = clients;
        this.metrics = metrics;
        this.backends = backends;
        this.loop = runtime.loop(Service.GATEWAY.lane());
    }

    /** Starts the service. {@code backends} is called on the loop with the given index. */
    public static void start(
            NodeRuntime runtime,
            ClientRegistry clients,
            GatewayMetrics metrics,
            IntFunction<@Nullable LaneBackend> backends) {
        ActivityService service = new ActivityService(runtime, clients, metrics, backends);
        service.loop.execute(() -> {
            var _ = RpcEndpoint.bind(
                    runtime.network(), Service.GATEWAY.addressOn(runtime.nodeId()), service::onRequest);
        });
    }

    private void onRequest(Address sender, Message request, Consumer<Message> responder) {
        switch (request) {
            case ActivityMessage.Signal signal -> responder.accept(clients.deliverSignal(signal));
            case ActivityMessage.GetTraffic _ ->
                responder.accept(new ActivityMessage.Traffic(
                        runtime.nodeId(),
                        metrics.reads().getTotals(),
                        metrics.writes().getTotals()));
            case ActivityMessage.ListSessions _ ->
                collectFromLoops(
                        0,
                        LaneBackend::listSessions,
                        new ArrayList<>(),
                        sessions -> responder.accept(new ActivityMessage.Sessions(sessions)));
            case ActivityMessage.ListStatements(boolean resetsCounters) ->
                collectFromLoops(
                        0,
                        backend -> backend.listStatements(resetsCounters),
                        new ArrayList<>(),
                        totals -> responder.accept(sumStatements(totals)));
            default -> throw new IllegalArgumentException("unexpected request " + request + " from " + sender);
        }
    }

    private static Message sumStatements(List<StatementTotals> totals) {
        Map<List<String>, StatementTotals> sums = new LinkedHashMap<>();
        StatementTotals.addAll(sums, totals);
        return new ActivityMessage.Statements(sums.values().stream()
                .sorted(Comparator.comparingLong(StatementTotals::totalNanos).reversed())
                .limit(MAX_STATEMENT_COUNT)
                .toList());
    }

    /** Passes {@code results} through the loops from {@code loopIndex} on, and then to {@code onDone} on this service's loop. */
    private <T> void collectFromLoops(
            int loopIndex, Function<LaneBackend, List<T>> reader, List<T> results, Consumer<List<T>> onDone) {
        if (loopIndex == runtime.loopCount()) {
            loop.execute(() -> onDone.accept(results));
            return;
        }
        runtime.loop(loopIndex).execute(() -> {
            LaneBackend backend = backends.apply(loopIndex);
            if (backend != null) {
                results.addAll(reader.apply(backend));
            }
            collectFromLoops(loopIndex + 1, reader, results, onDone);
        });
    }
}
