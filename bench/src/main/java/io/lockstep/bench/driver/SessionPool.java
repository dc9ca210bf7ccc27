package io.lockstep.bench.driver;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/** Queues requests for a set of connections, and fills one connection to its depth before it uses the next. */
final class SessionPool implements RequestPool {
    static final String CONNECTION_FAILURE = "08006";
    static final String TIMEOUT = "57014 the client gave up waiting";
    static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final List<ClientSession> sessions = new ArrayList<>();
    private final Queue<Request> backlog = new ArrayDeque<>();
    private final int depth;
    private int nextIndex;

    SessionPool(ClientContext context, int firstHostIndex, int connectionCount, int depth) throws IOException {
        this(
                context,
                IntStream.range(0, connectionCount)
                        .mapToObj(i ->
                                (firstHostIndex + i) % context.url().hosts().size())
                        .toList(),
                depth);
    }

    /** Opens one connection for each element of {@code hostIndexes}. */
    SessionPool(ClientContext context, List<Integer> hostIndexes, int depth) throws IOException {
        this.depth = depth;
        for (int hostIndex : hostIndexes) {
            sessions.add(new ClientSession(context, hostIndex));
        }
    }

    boolean isConnected() {
        return Iterables.any(sessions, ClientSession::isConnected);
    }

    boolean isConnectedElsewhere(int hostIndex) {
        return sessions.stream().anyMatch(session -> session.isConnected() && session.hostIndex() != hostIndex);
    }

    @Override
    public boolean hasBacklog() {
        return !backlog.isEmpty();
    }

    @Override
    public void submit(Request request) {
        backlog.add(request);
    }

    @Override
    public void dispatch(long nowNanos) {
        while (hasBacklog() && nowNanos - backlog.element().scheduledNanos() > TIMEOUT_NANOS) {
            backlog.remove().finish(TIMEOUT, null, 0);
        }
        for (int visited = 0; visited < sessions.size() && hasBacklog(); visited++) {
            ClientSession session = sessions.get(nextIndex);
            nextIndex = (nextIndex + 1) % sessions.size();
            while (hasBacklog() && session.hasCapacity(depth)) {
                session.send(backlog.remove());
            }
            session.flush();
        }
    }
}
