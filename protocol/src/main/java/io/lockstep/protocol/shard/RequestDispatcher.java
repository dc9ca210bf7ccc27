package io.lockstep.protocol.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.shard.ShardMessage.LeaderQuery;
import io.lockstep.protocol.shard.ShardMessage.LeaderStatus;
import io.lockstep.protocol.shard.ShardMessage.Request;
import io.lockstep.protocol.shard.ShardMessage.Response;
import io.lockstep.protocol.shard.ShardMessage.UnknownPlan;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.LruCache;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds leaders and retransmits requests until they are answered.
 *
 * <p>A request is valid in one term only, terms never decrease, and only a response in the current term is accepted.
 * That leader knows whether an attempt in an earlier term committed and remembers its own answers, so a delayed attempt
 * cannot commit after the client has been told that the request failed.
 */
final class RequestDispatcher {
    private static final int MAX_SENT_PLAN_COUNT = 16_384;
    private static final long TICK_NANOS = MILLISECONDS.toNanos(25);
    private static final long PROBE_AFTER_NANOS = MILLISECONDS.toNanos(200);
    private static final long LEADER_TIMEOUT_NANOS = SECONDS.toNanos(1);
    private static final long RETRANSMIT_NANOS = MILLISECONDS.toNanos(500);
    private static final long MAX_RETRANSMIT_NANOS = SECONDS.toNanos(4);
    private static final long UNAVAILABLE_AFTER_NANOS = SECONDS.toNanos(10);
    private static final long STALLED_AFTER_NANOS = SECONDS.toNanos(60);

    private record SentPlan(Address leader, UUID planId) {}

    private final ClusterView cluster;
    private final IntToLongFunction voterTerms;
    private final Endpoint endpoint;
    private final EventLoop loop;
    private final Int2ObjectMap<Route> routes = new Int2ObjectOpenHashMap<>();
    private final LruCache<SentPlan, Boolean> sentPlans = new LruCache<>(MAX_SENT_PLAN_COUNT);

    private long clientId;
    private boolean tickScheduled;

    RequestDispatcher(NodeRuntime runtime, int lane, ClusterView cluster, IntToLongFunction voterTerms) {
        this.cluster = cluster;
        this.voterTerms = voterTerms;
        this.loop = runtime.loop(lane);
        this.endpoint = runtime.network().bindEphemeral(lane, this::onMessage);
    }

    /** Sends a request. Cancelling it stops costly expressions, and {@code callback} still gets the outcome. */
    Cancellable submit(
            int shardId, Operation operation, List<ShardStatement> statements, Consumer<ShardResult> callback) {
        if (clientId == 0) {
            clientId = loop.random().nextLong();
        }
        Route route = routes.get(shardId);
        if (route == null) {
            route = new Route(shardId);
            routes.put(shardId, route);
        }
        PendingRequest request = route.add(operation, statements, callback);
        scheduleTick();
        return request;
    }

    /** Returns the id that the requests carry. The first request assigns it. */
    long clientId() {
        return clientId;
    }

    private void onMessage(Address sender, Message message) {
        switch (message) {
            case Response response -> routes.get(response.result().shardId()).onResponse(response);
            case LeaderStatus status -> routes.get(status.shardId()).onLeaderStatus(sender, status);
            case UnknownPlan(int shardId, long sequence) -> routes.get(shardId).onUnknownPlan(sequence);
            default -> throw new IllegalArgumentException("unexpected message " + message.getClass());
        }
    }

    private void scheduleTick() {
        if (!tickScheduled) {
            tickScheduled = true;
            loop.schedule(TICK_NANOS, () -> {
                tickScheduled = false;
                List.copyOf(routes.values()).forEach(Route::checkTimeouts);
            });
        }
    }

    /** Returns how long to wait for a leader that is reachable but cannot commit, as when disks stall. */
    private static long computeTimeoutNanos(Operation operation) {
        if (operation instanceof Operation.Execute execute) {
            return STALLED_AFTER_NANOS + MILLISECONDS.toNanos(execute.options().waitTimeoutMillis());
        }
        return STALLED_AFTER_NANOS;
    }

    private static final class PendingRequest implements Cancellable {
        final long sequence;
        final long knownIndex;
        final long createdNanos;
        final Operation operation;
        final List<ShardStatement> statements;
        final Consumer<ShardResult> callback;
        int sendCount;
        long retransmitNanos;
        boolean isCancelled;

        PendingRequest(
                long sequence,
                long knownIndex,
                long createdNanos,
                Operation operation,
                List<ShardStatement> statements,
                Consumer<ShardResult> callback) {
            this.sequence = sequence;
            this.knownIndex = knownIndex;
            this.createdNanos = createdNanos;
            this.operation = operation;
            this.statements = List.copyOf(statements);
            this.callback = callback;
        }

        @Override
        public void cancel() {
            isCancelled = true;
        }
    }

    /** The leader of one shard and the requests that await its answer. */
    private final class Route {
        private final int shardId;
        private final Long2ObjectLinkedOpenHashMap<PendingRequest> pending = new Long2ObjectLinkedOpenHashMap<>();
        private @Nullable Address leaderAddress;

        private long term;
        private long lastSequence;
        private long knownIndex;
        private long lastContactNanos = loop.nowNanos();
        private long nextQueryNanos = lastContactNanos;

        Route(int shardId) {
            this.shardId = shardId;
        }

        PendingRequest add(Operation operation, List<ShardStatement> statements, Consumer<ShardResult> callback) {
            long now = loop.nowNanos();
            knownIndex = Math.max(knownIndex, cluster.latestCut().indexes()[shardId]);
            PendingRequest request =
                    new PendingRequest(++lastSequence, knownIndex, now, operation, statements, callback);
            pending.put(request.sequence, request);
            if (now - lastContactNanos > LEADER_TIMEOUT_NANOS && pending.size() == 1) {
                // Sending to a node that died meanwhile would turn a certain failure into an unknown outcome.
                leaderAddress = null;
            }
            if (leaderAddress == null) {
                queryLeader(now);
            } else {
                send(request, now);
            }
            return request;
        }

        private void queryLeader(long now) {
            if (now - nextQueryNanos >= 0) {
                nextQueryNanos = now + TICK_NANOS;
                for (Address replica : ReplicaLocator.listAddresses(cluster, shardId)) {
                    endpoint.send(replica, new LeaderQuery(shardId));
                }
            }
        }

        private void send(PendingRequest request, long now) {
            request.sendCount++;
            request.retransmitNanos = now + Math.min(RETRANSMIT_NANOS * request.sendCount, MAX_RETRANSMIT_NANOS);
            Request message = new Request(
                    shardId,
                    term,
                    clientId,
                    request.sequence,
                    pending.firstLongKey(),
                    request.knownIndex,
                    voterTerms.applyAsLong(shardId),
                    attachPlans(request));
            endpoint.send(requireNonNull(leaderAddress), message);
        }

        private Operation attachPlans(PendingRequest request) {

            boolean needsPlans = request.sendCount > 1;
            for (ShardStatement statement : request.statements) {
                SentPlan plan = new SentPlan(
                        requireNonNull(leaderAddress), statement.plan().id());
                if (sentPlans.get(plan) == null) {
                    sentPlans.put(plan, true);
                    needsPlans = true;
                }
            }
            if (needsPlans && request.operation instanceof Operation.Execute execute) {
                return execute.withPlans(request.statements.stream()
                        .map(ShardStatement::plan)
                        .distinct()
                        .map(ShardPlan::encoded)
                        .toList());
            }
            return request.operation;
        }

        void onResponse(Response response) {
            PendingRequest request = response.term() == term ? pending.remove(response.sequence()) : null;
            if (request != null) {
                lastContactNanos = loop.nowNanos();

                knownIndex = Math.max(knownIndex, response.result().index());
                request.callback.accept(response.result());
            }
        }

        void onUnknownPlan(long sequence) {
            PendingRequest request = pending.get(sequence);
            if (request != null && leaderAddress != null) {
                send(request, loop.nowNanos());
            }
        }

        void onLeaderStatus(Address sender, LeaderStatus status) {
            long now = loop.nowNanos();
            if (status.leaderId() != sender.nodeId()) {
                if (sender.equals(leaderAddress)) {
                    leaderAddress = null;
                    queryLeader(now);
                }
            } else if (status.term() >= term) {
                boolean newTerm = status.term() > term;
                leaderAddress = sender;
                term = status.term();
                lastContactNanos = now;
                for (PendingRequest request : pending.values()) {
                    if (newTerm || request.sendCount == 0) {
                        send(request, now);
                    }
                }
            }
        }

        void checkTimeouts() {
            if (pending.isEmpty()) {
                return;
            }
            scheduleTick();
            long now = loop.nowNanos();
            long oldestAgeNanos = now - pending.get(pending.firstLongKey()).createdNanos;
            long silenceNanos = Math.min(oldestAgeNanos, now - lastContactNanos);
            if (silenceNanos > LEADER_TIMEOUT_NANOS) {
                leaderAddress = null;
            }
            if (leaderAddress == null || silenceNanos > PROBE_AFTER_NANOS) {
                queryLeader(now);
            }
            if (leaderAddress != null && oldestAgeNanos >= TICK_NANOS) {
                sendCancellations(leaderAddress);
            }
            if (oldestAgeNanos >= RETRANSMIT_NANOS) {
                List.copyOf(pending.values()).forEach(request -> retransmitOrFail(request, now));
            }
        }

        /** They are repeated, because one may be lost, or arrive before the evaluation starts. */
        private void sendCancellations(Address leader) {
            for (PendingRequest request : pending.values()) {
                if (request.isCancelled) {
                    endpoint.send(leader, new ShardMessage.CancelRequest(shardId, clientId, request.sequence));
                }
            }
        }

        private void retransmitOrFail(PendingRequest request, long now) {
            if (Math.min(now - request.createdNanos, now - lastContactNanos) > UNAVAILABLE_AFTER_NANOS
                    || now - request.createdNanos > computeTimeoutNanos(request.operation)) {
                pending.remove(request.sequence);
                request.callback.accept(ShardResult.ofError(shardId, createUnavailableError(request)));
            } else if (leaderAddress != null && now - request.retransmitNanos >= 0) {
                send(request, now);
            }
        }

        private SqlError createUnavailableError(PendingRequest request) {
            if (request.sendCount > 0
                    && request.operation instanceof Operation.Execute execute
                    && execute.mode() == Operation.Mode.COMMIT) {
                return new SqlError(
                        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                        "shard " + shardId + " did not answer; the transaction may or may not have committed");
            }
            return new SqlError(SqlState.CANNOT_CONNECT_NOW, "shard " + shardId + " has no responsive leader");
        }
    }
}
