package io.lockstep.bench.driver;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;

/** Queues requests for a set of connections, and fills one connection to its depth before it uses the next. */
final class SessionPool implements RequestPool {
    static final String CONNECTION_FAILURE = "08006";
    /** A node that is being stopped ends a session between transactions, so the requests in flight have not run. */
    static final String SHUTDOWN = "57P01";

    static final String TIMEOUT = "57014 the client gave up waiting";
    static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final List<ClientSession> sessions = new ArrayList<>();
    private final Queue<Request> backlog = new ArrayDeque<>();
    private final int depth;
    private int nextIndex;

    SessionPool(ClientContext context, int firstHostIndex, int connectionCount, int depth) throws IOException {
        this(List.of(), depth);
        for (int i = 0; i < connectionCount; i++) {
            sessions.add(ClientSession.connect(
                    context, (firstHostIndex + i) % context.url().hosts().size()));
        }
    }

    SessionPool(List<ClientSession> sessions, int depth) {
        this.sessions.addAll(sessions);
        this.depth = depth;
    }

    static void failExpiredRequests(Queue<Request> requests, long nowNanos) {
        while (!requests.isEmpty() && nowNanos - requests.element().scheduledNanos() > TIMEOUT_NANOS) {
            requests.remove().finish(TIMEOUT, null, 0);
        }
    }

    /** Closes the connections and returns true, unless a request is in flight. */
    boolean closeIfIdle() {
        boolean isIdle = Iterables.all(sessions, ClientSession::isIdle);
        if (isIdle) {
            sessions.forEach(ClientSession::close);
        }
        return isIdle;
    }

    boolean isFullyConnected() {
        return Iterables.all(sessions, ClientSession::isConnected);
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
        failExpiredRequests(backlog, nowNanos);
        sendRequests(backlog, UnaryOperator.identity());
    }

    /** Removes as many {@code requests} as the connections have capacity for, and sends each through {@code decorator}. */
    void sendRequests(Queue<Request> requests, UnaryOperator<Request> decorator) {
        for (int visited = 0; visited < sessions.size() && !requests.isEmpty(); visited++) {
            ClientSession session = sessions.get(nextIndex);
            nextIndex = (nextIndex + 1) % sessions.size();
            while (!requests.isEmpty() && session.hasCapacity(depth)) {
                session.send(decorator.apply(requests.remove()));
            }
            session.flush();
        }
    }
}
