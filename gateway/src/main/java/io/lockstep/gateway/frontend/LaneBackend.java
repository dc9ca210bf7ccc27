package io.lockstep.gateway.frontend;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.statement.StatementCache;
import io.lockstep.pgwire.Backend;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.BufferPool;
import io.lockstep.pgwire.DispatchQueue;
import io.lockstep.pgwire.FrontendHandler;
import io.lockstep.pgwire.PgConnection;
import io.lockstep.pgwire.ScramVerifier;
import io.lockstep.protocol.activity.ActivityMessage;
import io.lockstep.protocol.activity.SessionStatus;
import io.lockstep.protocol.activity.StatementTotals;
import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.User;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Authenticates the clients of one event loop and opens their sessions. */
public final class LaneBackend implements Backend {
    private static final long LEASE_TIMEOUT_NANOS = SECONDS.toNanos(5);

    private final Lane lane;
    private final ClientRegistry clients;
    private final BufferPool buffers;
    private final DispatchQueue queue;
    private final StatementCache statements;
    private final Map<Integer, ClientHandler> handlersByProcessId = new LinkedHashMap<>();
    private long checkedCatalogVersion = -1;

    public LaneBackend(Lane lane, ClientRegistry clients, BufferPool buffers, StatementCache statements) {
        this.statements = statements;
        this.lane = lane;
        this.clients = clients;
        this.buffers = buffers;
        this.queue = new DispatchQueue(lane.loop());
        lane.cluster().addMetadataListener(lane.loop(), this::terminateSessionsOfDroppedUsers);
    }

    public ConnectionHandler accept(Connection connection) {
        return new PgConnection(connection, lane.loop(), queue, buffers, this);
    }

    @Override
    public LoopFuture<Void> awaitCurrentUsers() {
        return lane.leaseWaiters().awaitLease(LEASE_TIMEOUT_NANOS);
    }

    @Override
    public @Nullable ScramVerifier findVerifier(String user, boolean isLoopback) {
        Catalog catalog = lane.cluster().metadata().catalog();
        if (catalog.users().isEmpty()) {
            if (!isLoopback) {
                throw new SqlException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                        "a cluster without users accepts only loopback connections");
            }
            return null;
        }
        User entry = catalog.findUser(user);
        return entry == null
                ? decodeVerifier(catalog.users().getFirst()).deriveMockVerifier(user)
                : decodeVerifier(entry);
    }

    @Override
    public RandomGenerator secretRandom() {
        return lane.runtime().secretRandom();
    }

    @Override
    public FrontendHandler openSession(PgConnection connection, Map<String, String> startupParameters) {
        String database = startupParameters.getOrDefault("database", Session.DATABASE_NAME);
        if (!database.equals(Session.DATABASE_NAME)) {
            throw new SqlException(SqlState.INVALID_CATALOG_NAME, "database \"" + database + "\" does not exist")
                    .withHint("The only database is \"" + Session.DATABASE_NAME + "\".");
        }
        int sessionId = clients.allocateSessionId();
        int processId = clients.getProcessId(sessionId);
        int secretKey = secretRandom().nextInt();
        Session session =
                new Session(lane, connection, sessionId, processId, requireNonNull(startupParameters.get("user")));
        session.parameters().initialize(startupParameters);
        ClientHandler handler = new ClientHandler(session, statements, () -> {
            clients.remove(processId);
            handlersByProcessId.remove(processId);
        });
        handlersByProcessId.put(processId, handler);
        clients.add(processId, secretKey, handler);
        session.parameters().reportChanges(session.output());
        BackendMessages.writeBackendKeyData(session.output(), processId, secretKey);
        handler.sendReadyForQuery();
        return handler;
    }

    @Override
    public void cancelStatement(int processId, int secretKey) {
        ActivityMessage.Signal signal = new ActivityMessage.Signal(processId, /* terminates= */ false, null, secretKey);
        if (!clients.deliverSignal(signal).isFound()) {
            // A load balancer may have sent the request to another node than the session's.
            var _ = lane.activities().sendSignal(signal, _ -> {});
        }
    }

    List<SessionStatus> listSessions() {
        return handlersByProcessId.values().stream()
                .map(ClientHandler::describeSession)
                .toList();
    }

    List<StatementTotals> listStatements(boolean resetsCounters) {
        if (resetsCounters) {
            lane.statementStatistics().reset();
        }
        return lane.statementStatistics().listTotals();
    }

    private void terminateSessionsOfDroppedUsers() {
        long catalogVersion = lane.cluster().metadata().catalog().version();
        if (catalogVersion != checkedCatalogVersion) {
            checkedCatalogVersion = catalogVersion;
            List.copyOf(handlersByProcessId.values()).forEach(ClientHandler::terminateIfUserDropped);
        }
    }

    private static ScramVerifier decodeVerifier(User user) {
        return requireNonNull(ScramVerifier.tryDecode(user.scramVerifier()), user.name());
    }
}
