package io.lockstep.bench.driver;

import static java.util.Objects.requireNonNull;

import io.lockstep.bench.wire.PipelinedConnection;
import io.lockstep.bench.wire.ResponseListener;
import io.lockstep.bench.wire.ResultRow;
import io.lockstep.bench.workload.Query;
import io.lockstep.bench.workload.SessionChecker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One connection of a {@link SessionPool}, with its requests in flight. It reconnects after a failure. */
final class ClientSession implements ResponseListener {
    private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

    private final ClientContext context;
    private final int hostIndex;
    private final Queue<Request> inFlight = new ArrayDeque<>();
    private SessionChecker checker;
    private @Nullable PipelinedConnection connection;
    private SharedSession.@Nullable Member sharedSession;
    private @Nullable String error;
    private long progressNanos;
    private boolean hasUnsentBytes;
    private boolean isRollingBack;

    private volatile boolean isClosed;

    private ClientSession(ClientContext context, int hostIndex) {
        this.context = context;
        this.hostIndex = hostIndex;
        this.checker = new SessionChecker(context.violations());
    }

    static ClientSession connect(ClientContext context, int hostIndex) throws IOException {
        var session = new ClientSession(context, hostIndex);
        session.attach(session.openConnection());
        return session;
    }

    static ClientSession connectInBackground(ClientContext context, int hostIndex) {
        var session = new ClientSession(context, hostIndex);
        Thread.startVirtualThread(session::reconnect);
        return session;
    }

    boolean isIdle() {
        return inFlight.isEmpty();
    }

    void close() {
        isClosed = true;
        disconnect();
    }

    int hostIndex() {
        return hostIndex;
    }

    boolean isConnected() {
        return connection != null;
    }

    boolean hasCapacity(int depth) {
        return isConnected() && !isRollingBack && inFlight.size() < depth;
    }

    void send(Request request) {
        requireNonNull(connection);
        if (sharedSession != null) {
            sharedSession.sendMissingToken(connection);
        }
        request.operation().send(connection);
        connection.sync();
        if (inFlight.isEmpty()) {
            progressNanos = System.nanoTime();
        }
        inFlight.add(request);
        hasUnsentBytes = true;
    }

    void flush() {
        try {
            hasUnsentBytes = hasUnsentBytes && connection != null && !connection.flush();
        } catch (IOException e) {
            onFailure(e);
        }
    }

    /** A server that has lost power does not close its connections. */
    void failIfSilent(long nowNanos) {
        if (!inFlight.isEmpty() && nowNanos - progressNanos > SessionPool.TIMEOUT_NANOS) {
            onFailure(new SocketTimeoutException("the server did not respond"));
        }
    }

    void receive() {
        progressNanos = System.nanoTime();
        try {
            requireNonNull(connection).receive(this);
            flush();
        } catch (IOException e) {
            onFailure(e);
        }
    }

    @Override
    public void onRow(ResultRow row) {
        if (sharedSession == null || !sharedSession.consumeTokenRow()) {
            inFlight.element().operation().onRow(row, checker);
        }
    }

    @Override
    public void onError(String sqlState, String message) {
        error = sqlState + " " + message;
    }

    @Override
    public void onReady() {
        if (!isRollingBack) {
            Request request = inFlight.remove();
            if (sharedSession != null) {
                sharedSession.finishRequest(requireNonNull(connection).token(), error == null);
            }
            if (error == null) {
                request.operation().onSuccess(checker);
            }
            request.finish(error, requireNonNull(connection).token(), hostIndex);
        }
        error = null;
        // After an error the server skips the pipelined COMMIT.
        isRollingBack = requireNonNull(connection).isInTransaction();
        if (isRollingBack) {
            Query.ROLLBACK.send(connection);
            connection.sync();
            hasUnsentBytes = true;
        }
    }

    private void onFailure(IOException cause) {
        disconnect();
        String failure = error != null && error.startsWith(SessionPool.SHUTDOWN)
                ? error
                : SessionPool.CONNECTION_FAILURE + " " + cause.getMessage();
        while (!inFlight.isEmpty()) {
            inFlight.remove().finish(failure, null, hostIndex);
        }
        Thread.startVirtualThread(this::reconnect);
    }

    private void disconnect() {
        try (var _ = connection) {
            connection = null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void reconnect() {
        while (!isClosed && context.selector().isOpen()) {
            try {
                PipelinedConnection opened = openConnection();
                context.tasks().add(() -> attach(opened));
                return;
            } catch (IOException _) {
                LockSupport.parkNanos(RECONNECT_DELAY.toNanos());
            }
        }
    }

    private PipelinedConnection openConnection() throws IOException {
        return PipelinedConnection.open(context.url(), hostIndex, Query.listStatements());
    }

    private void attach(PipelinedConnection opened) {
        try {
            opened.register(context.selector(), this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        connection = opened;
        SharedSession shared = context.sharedSession();
        sharedSession = shared == null || opened.token() == null ? null : shared.createMember();
        checker = new SessionChecker(context.violations());
        error = null;
        isRollingBack = false;
        if (isClosed) {
            disconnect();
        }
    }
}
