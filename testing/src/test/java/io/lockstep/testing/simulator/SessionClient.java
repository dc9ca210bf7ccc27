package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Lists;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.ClientHistory.CutRead;
import io.lockstep.testing.simulator.ClientHistory.KeyedTableRead;
import io.lockstep.testing.simulator.ClientHistory.SessionState;
import io.lockstep.testing.simulator.ClientHistory.WriteRecord;
import io.lockstep.testing.simulator.LogObserver.ShardPosition;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One application session: it writes, reads, and carries its token from node to node. */
final class SessionClient {
    private static final Logger LOG = LoggerFactory.getLogger(SessionClient.class);
    private static final Statement SHOW_POSITIONS = new Statement("SHOW lockstep.read_positions");

    private final ShopWorkload workload;
    private final Simulation simulation;
    private final Duration responseTimeout;
    private final double writeProbability;
    private SessionState session;
    private SqlClient client;
    private ShopWrite followUpOrder;
    private int nodeId;
    private boolean readsLatest;
    private boolean finished;

    SessionClient(ShopWorkload workload, double writeProbability) {
        this.workload = workload;
        this.simulation = workload.cluster.simulation();
        // A client without an effective timeout turns a request that is never answered into a liveness failure.
        this.responseTimeout = simulation.drawElement(List.of(Duration.ofSeconds(1), SqlClient.NO_TIMEOUT));
        this.writeProbability = writeProbability;
        this.session = workload.createEmptySession();
        scheduleNextOperation();
    }

    boolean isFinished() {
        return finished;
    }

    private void scheduleNextOperation() {
        long maxDelayNanos =
                MILLISECONDS.toNanos(simulation.drawBoolean(0.25) ? 600L * workload.faults.getTimeScale() : 1);
        simulation.schedule(simulation.random().nextLong(maxDelayNanos), this::startOperation);
    }

    private void startOperation() {
        if (workload.stopped) {
            finished = true;
        } else if (client == null || client.isClosed() || simulation.drawBoolean(0.12)) {
            reconnectToRandomNode();
        } else if (followUpOrder != null) {
            executeFollowUpOrder();
        } else if (simulation.drawBoolean(writeProbability)) {
            executeWrite(workload.drawWrite());
        } else {
            switch (simulation.random().nextInt(10)) {
                case 0 -> mergeSession(workload.lastWriterSession);
                case 1 -> readTableByKey(workload.drawKeyedQuery(ShopRelation.TABLES));
                case 2 ->
                    readAtOneCut(List.of(
                            workload.drawQuery(simulation.drawBoolean(0.5) ? ShopRelation.TABLES : workload.views),
                            workload.drawQuery(workload.views)));
                default -> readAtOneCut(List.of(workload.drawQuery(workload.views)));
            }
        }
    }

    private void reconnectToRandomNode() {
        if (client != null) {
            client.close();
        }
        nodeId = simulation.drawElement(workload.cluster.nodeIds());
        if (!workload.cluster.acceptsClients(nodeId)) {
            scheduleNextOperation();
            return;
        }
        client = new SqlClient(workload.cluster, nodeId);
        session = simulation.drawBoolean(0.2) ? workload.createEmptySession() : session;
        readsLatest = simulation.drawBoolean(0.15);
        executeStatements(
                List.of(
                        new Statement("SET lockstep.session = '" + session.token() + "'"),
                        new Statement("SET lockstep.read_consistency = " + (readsLatest ? "'latest'" : "'session'"))),
                response -> ShopWorkload.checkSuccessOrTransientError(response, "SET"));
    }

    private void mergeSession(SessionState other) {
        if (other.token().isEmpty()) {
            scheduleNextOperation();
            return;
        }
        executeStatements(List.of(new Statement("SET lockstep.token = '" + other.token() + "'")), response -> {
            ShopWorkload.checkSuccessOrTransientError(response, "SET lockstep.token");
            if (response.isSuccess()) {
                session = new SessionState(
                        client.token(),
                        session.written().merge(other.written()),
                        session.read().merge(other.read()));
            }
        });
    }

    /** Orders a product right after its creation, without a token, so only the reference orders the two writes. */
    private void executeFollowUpOrder() {
        if (session.token().isEmpty()) {
            executeWrite(followUpOrder);
            followUpOrder = null;
        } else {
            session = workload.createEmptySession();
            executeStatements(
                    List.of(new Statement("SET lockstep.session = ''")),
                    response -> ShopWorkload.checkSuccessOrTransientError(response, "SET"));
        }
    }

    private void executeWrite(ShopWrite write) {
        long startNanos = simulation.nowNanos();
        Consumer<Response> recordOutcome = response -> {
            if (!"23503".equals(response.sqlState())) {
                ShopWorkload.checkSuccessOrTransientError(
                        response, write.changes().getLast().sql());
            }
            workload.history.writes.add(new WriteRecord(write, session, startNanos, simulation.nowNanos(), response));
            if (response.isSuccess()) {
                ShardPosition position = workload.log.findPosition(write.writeId());
                checkState(position != null, "P1: write %s was acknowledged before it was replicated", write.writeId());
                session = new SessionState(client.token(), session.written().merge(position), session.read());
                workload.lastWriterSession = session;
                followUpOrder = workload.createFollowUpOrder(write);
                workload.acknowledgedPositions = workload.acknowledgedPositions.merge(position);
            }
        };
        workload.faults.recordTargetRequest();
        executeStatements(write.toTransaction(), recordOutcome);
    }

    private void readTableByKey(ShopQuery query) {
        long startNanos = simulation.nowNanos();
        executeStatements(List.of(query.toStatement()), response -> {
            ShopWorkload.checkSuccessOrTransientError(response, query);
            if (response.isSuccess()) {
                session = session.withToken(client.token());
                workload.history.keyedTableReads.add(new KeyedTableRead(
                        query,
                        startNanos,
                        simulation.nowNanos(),
                        response.results().getFirst()));
            }
        });
    }

    private void readAtOneCut(List<ShopQuery> queries) {
        List<Statement> statements = new ArrayList<>(Lists.transform(queries, ShopQuery::toStatement));
        statements.add(SHOW_POSITIONS);
        int firstQueryIndex = queries.size() > 1 ? 1 : 0;
        if (queries.size() > 1) {
            statements.addFirst(new Statement("BEGIN READ ONLY"));
            statements.add(new Statement("COMMIT"));
        }
        SessionState required = readsLatest
                ? new SessionState(session.token(), workload.acknowledgedPositions, session.read())
                : session;
        boolean existedAtStart = areViewsKnownToExist(queries);
        executeStatements(statements, response -> {
            if (response.isSuccess()) {
                recordReads(queries, required, response.results().subList(firstQueryIndex, statements.size()));
            } else if (!"42P01".equals(response.sqlState()) || (existedAtStart && areViewsKnownToExist(queries))) {
                ShopWorkload.checkSuccessOrTransientError(response, queries);
            }
        });
    }

    /** DDL does not wait for a node that a fault has cut off, so that node may not know a new view yet. */
    private boolean areViewsKnownToExist(List<ShopQuery> queries) {
        return queries.stream()
                .map(ShopQuery::relation)
                .allMatch(relation -> relation.query() == null
                        || ShopRelation.VIEWS.contains(relation)
                        || (!workload.faults.hasInjectedFault()
                                && workload.existingViewNames.contains(relation.name())));
    }

    private void recordReads(List<ShopQuery> queries, SessionState required, List<List<String>> results) {
        PositionVector positions =
                PositionVector.parse(results.get(queries.size()).getFirst());
        for (int i = 0; i < queries.size(); i++) {
            workload.history.cutReads.add(new CutRead(
                    queries.get(i),
                    required,
                    nodeId,
                    simulation.nowNanos(),
                    workload.buildStarted,
                    positions,
                    results.get(i)));
        }
        session = new SessionState(
                client.token(), session.written(), session.read().merge(positions));
    }

    /** Sends the statements together or one per round trip. An error ends the connection, and so the transaction. */
    private void executeStatements(List<Statement> statements, Consumer<Response> onResponse) {
        sendRemaining(statements, simulation.drawBoolean(0.3) ? 1 : statements.size(), new ArrayList<>(), response -> {
            if (LOG.isDebugEnabled()) {
                LOG.debug(
                        "At {} ms, node {}: {} returned {}",
                        NANOSECONDS.toMillis(simulation.nowNanos()),
                        nodeId,
                        Lists.transform(statements, Statement::inlineParameters),
                        response);
            }
            onResponse.accept(response);
            if (!response.isSuccess()) {
                client.close();
            }
            scheduleNextOperation();
        });
    }

    private void sendRemaining(
            List<Statement> statements, int batchSize, List<List<String>> results, Consumer<Response> onResponse) {
        client.execute(statements.subList(results.size(), results.size() + batchSize), responseTimeout, response -> {
            results.addAll(response.results());
            if (response.isSuccess() && results.size() < statements.size()) {
                sendRemaining(statements, batchSize, results, onResponse);
            } else {
                onResponse.accept(new Response(
                        results, response.tags(), response.notices(), response.sqlState(), response.message()));
            }
        });
    }
}
