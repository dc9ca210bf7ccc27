package io.lockstep.bench.driver;

import com.google.common.net.HostAndPort;
import io.lockstep.jdbc.balancing.NodeLatency;
import java.util.Queue;
import java.util.stream.Stream;

/** The connections of a {@link RoutedPool} to one node, and the latency of their requests. */
final class HostPool {
    final SessionPool sessions;
    final NodeLatency latency = new NodeLatency();

    /** Connects in the background, because a node may join or fail during the run. */
    HostPool(ClientContext context, HostAndPort host, int connectionCount, int depth) {
        ClientContext hostContext = context.withHost(host);
        sessions = new SessionPool(
                Stream.generate(() -> ClientSession.connectInBackground(hostContext, 0))
                        .limit(connectionCount)
                        .toList(),
                depth);
    }

    /** Sends as many requests of {@code backlog} as the connections have capacity for. */
    void sendRequests(Queue<Request> backlog, long nowNanos) {
        sessions.sendRequests(backlog, request -> {
            latency.recordStart(nowNanos);
            return new Request(request.operation(), request.scheduledNanos(), outcome -> {
                latency.recordEnd(nowNanos, System.nanoTime());
                request.finish(outcome.error(), outcome.token(), outcome.hostIndex());
            });
        });
    }
}
