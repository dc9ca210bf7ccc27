package io.lockstep.protocol.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.shard.ShardMessage.LeaderQuery;
import io.lockstep.protocol.shard.ShardMessage.LeaderStatus;
import io.lockstep.protocol.shard.ShardMessage.UnknownPlan;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.PeerHealth;
import io.lockstep.runtime.PeerState;
import io.lockstep.runtime.async.CoalescingTask;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private static final long TICK_NANOS = MILLISECONDS.toNanos(25);

    /** A leader that has not been used for this long is confirmed before the next request. */
    private static final long ROUTE_VALIDITY_NANOS = SECONDS.toNanos(1);

    private static final long RETRANSMIT_NANOS = MILLISECONDS.toNanos(500);
    private static final long MAX_RETRANSMIT_NANOS = SECONDS.toNanos(4);
    /** Longer than an election, so that requests for a leader that has failed are not relayed. */
    private static final long RELAY_AFTER_NANOS = SECONDS.toNanos(2);

    private static final long UNAVAILABLE_AFTER_NANOS = SECONDS.toNanos(10);
    /** Applies once a shard has been found unavailable, so that its requests do not occupy all connections of a pool. */
    private static final long STILL_UNAVAILABLE_AFTER_NANOS = MILLISECONDS.toNanos(100);

    /** Of the statements for a shard that has lost its majority while most others have not, only this many wait for it. */
    private static final int MAX_STATEMENTS_AWAITING_MAJORITY = 2;

    private static final long STALLED_AFTER_NANOS = SECONDS.toNanos(60);

    private final ClusterView cluster;
    private final IntToLongFunction voterTerms;
    private final PeerHealth peerHealth;
    private final RelayingEndpoint endpoint;
    private final EventLoop loop;
    /** Indexed by shard id. */
    private final List<Route> routes = new ArrayList<>();

    private final Map<Address, RequestBatchWriter> writers = new HashMap<>();
    private final CoalescingTask tickTask;
    private long clientId;

    RequestDispatcher(NodeRuntime runtime, int lane, ClusterView cluster, IntToLongFunction voterTerms) {
        this.cluster = cluster;
        this.voterTerms = voterTerms;
        this.loop = runtime.loop(lane);
        this.peerHealth = runtime.network().getPeerHealth();
        this.endpoint = new RelayingEndpoint(runtime.network().bindEphemeral(lane, this::onMessage));
        this.tickTask = CoalescingTask.withDelay(loop, TICK_NANOS, this::checkTimeouts);
    }

    void submit(int shardId, Operation operation, Consumer<ShardResult> callback) {
        submit(shardId, new PendingRequest.Control(operation, callback));
    }

    /** Sends {@code request}, which must not change until it completes. */
    void submit(int shardId, PendingRequest request) {
        if (clientId == 0) {
            clientId = loop.random().nextLong();
        }
        while (routes.size() <= shardId) {
            routes.add(new Route(routes.size()));
        }
        routes.get(shardId).add(request);
        tickTask.schedule();
    }

    /** Returns the id that the requests carry. The first request assigns it. */
    long clientId() {
        return clientId;
    }

    private void onMessage(Address sender, Message message) {
        if (message instanceof ShardMessage.Relayed relayed) {
            if (endpoint.hasRelay(relayed.origin())) {
                // Of several replicas that were tried, this one reaches the leader.
                endpoint.setRelay(relayed.origin(), sender);
            }
            handleMessage(relayed.origin(), relayed.body());
        } else {
            endpoint.removeRelay(sender);
            handleMessage(sender, message);
        }
    }

    private void handleMessage(Address sender, Message message) {
        switch (message) {
            case ShardMessage.ResponseBatch batch -> new ResponseBatchReader(batch).forEachResponse(this::onResponse);
            case LeaderStatus status -> routes.get(status.shardId()).onLeaderStatus(sender, status);
            case UnknownPlan(int shardId, long sequence) -> routes.get(shardId).onUnknownPlan(sequence);
            default -> throw new IllegalArgumentException("unexpected message " + message.getClass());
        }
    }

    private void onResponse(long term, long sequence, ShardResult result) {
        routes.get(result.shardId()).onResponse(term, sequence, result);
    }

    private void checkTimeouts() {
        long now = loop.nowNanos();
        // The callback of a failed request may add routes.
        for (int shardId = 0; shardId < routes.size(); shardId++) {
            routes.get(shardId).checkTimeouts(now);
        }
    }

    /** Returns whether {@code shardId} lacks a majority, and half of the shards do not. Its connections then have a better use. */
    private boolean isAmongFewLostShards(int shardId) {
        ClusterMetadata metadata = cluster.metadata();
        return cluster.isConnected()
                && lacksMajority(metadata, metadata.shards().get(shardId))
                && 2
                                * metadata.shards().stream()
                                        .filter(shard -> lacksMajority(metadata, shard))
                                        .count()
                        <= metadata.shardCount();
    }

    private boolean lacksMajority(ClusterMetadata metadata, GroupPlacement shard) {
        long runningCount = shard.voters().stream()
                .filter(nodeId -> metadata.isLive(nodeId) && !peerHealth.isStopped(nodeId))
                .count();
        return 2 * runningCount <= shard.voters().size();
    }

    /** Returns how long to wait for a leader that is reachable but cannot commit, as when disks stall. */
    private static long computeTimeoutNanos(PendingRequest request) {
        if (request instanceof PendingRequest.Execute execute) {
            return STALLED_AFTER_NANOS
                    + MILLISECONDS.toNanos(execute.getOptions().waitTimeoutMillis());
        }
        return STALLED_AFTER_NANOS;
    }

    /** The leader of one shard and the requests that await its answer. */
    private final class Route extends PendingRequestList {
        private final int shardId;
        private @Nullable RequestBatchWriter leader;

        /**
         * Whether the last leader has reported that it dropped the pending requests. It may lead again in the same
         * term.
         */
        private boolean areRequestsDropped;

        private long term;
        private long lastSequence;
        private long knownIndex;
        private long lastContactNanos = loop.nowNanos();
        private long nextQueryNanos = lastContactNanos;

        /** Until then, unless a leader responds, the shard is presumed to have none. */
        private long outageEndNanos = lastContactNanos;

        Route(int shardId) {
            this.shardId = shardId;
        }

        void add(PendingRequest request) {
            long now = loop.nowNanos();
            knownIndex = Math.max(knownIndex, cluster.latestCut().index(shardId));
            request.sequence = ++lastSequence;
            request.knownIndex = knownIndex;
            request.createdNanos = now;
            request.sendCount = 0;
            request.isCancelled = false;
            if ((now - lastContactNanos > ROUTE_VALIDITY_NANOS && getOldest() == null)
                    || assessLeader(0).isSilent()) {
                // Sending to a node that died meanwhile would turn a certain failure into an unknown outcome.
                leader = null;
            }
            append(request);
            if (leader != null) {
                send(request, now);
            }
            if (leader == null || isLinkProbeDue(now)) {
                queryLeader(now);
            }
        }

        /** A leader that is reached through a relay may refuse only this node. */
        private PeerState assessLeader(long silenceNanos) {
            if (leader == null) {
                return PeerState.SILENT;
            }
            return endpoint.hasRelay(leader.destination)
                    ? PeerState.ofSilence(silenceNanos)
                    : peerHealth.assessPeer(leader.destination.nodeId(), silenceNanos);
        }

        private void queryLeader(long now) {
            if (now - nextQueryNanos >= 0) {
                nextQueryNanos = now + TICK_NANOS;
                for (Address replica : ReplicaLocator.listAddresses(cluster, shardId)) {
                    endpoint.sendOnAllPaths(replica, new LeaderQuery(shardId));
                }
            }
        }

        private void send(PendingRequest request, long now) {
            request.sendCount++;
            request.retransmitNanos = now + Math.min(RETRANSMIT_NANOS * request.sendCount, MAX_RETRANSMIT_NANOS);
            requireNonNull(leader)
                    .writeRequest(
                            request,
                            shardId,
                            term,
                            requireNonNull(getOldest()).sequence,
                            voterTerms.applyAsLong(shardId));
        }

        void onResponse(long responseTerm, long sequence, ShardResult result) {
            PendingRequest request = responseTerm == term ? find(sequence) : null;
            if (request != null) {
                lastContactNanos = loop.nowNanos();
                knownIndex = Math.max(knownIndex, result.index());
                remove(request);
                request.onResult(result);
            }
        }

        void onUnknownPlan(long sequence) {
            PendingRequest request = find(sequence);
            if (request != null && leader != null) {
                send(request, loop.nowNanos());
            }
        }

        void onLeaderStatus(Address sender, LeaderStatus status) {
            long now = loop.nowNanos();
            if (status.leaderId() != sender.nodeId()) {
                if (leader != null && sender.equals(leader.destination)) {
                    leader = null;
                    areRequestsDropped = true;
                    queryLeader(now);
                }
                if (shouldRelayThrough(sender, status, now)) {
                    Address leaderAddress = ReplicaLocator.getAddress(cluster, shardId, status.leaderId());
                    endpoint.setRelay(leaderAddress, sender);
                    endpoint.sendOnAllPaths(leaderAddress, new LeaderQuery(shardId));
                }
            } else if (status.term() >= term) {
                boolean resendsAll = status.term() > term || areRequestsDropped;
                areRequestsDropped = false;
                leader =
                        writers.computeIfAbsent(sender, address -> new RequestBatchWriter(endpoint, address, clientId));
                term = status.term();
                lastContactNanos = now;
                outageEndNanos = now;
                for (PendingRequest request : copyRequests()) {
                    if (resendsAll || request.sendCount == 0) {
                        send(request, now);
                    }
                }
            }
        }

        /** Returns whether {@code follower} knows a leader from which this client has long had no answer. */
        private boolean shouldRelayThrough(Address follower, LeaderStatus status, long now) {
            PendingRequest oldest = getOldest();
            int nodeId = endpoint.address().nodeId();
            return oldest != null
                    && Math.min(now - oldest.createdNanos, now - lastContactNanos) > RELAY_AFTER_NANOS
                    && status.term() >= term
                    && follower.nodeId() != nodeId
                    && status.leaderId() != nodeId
                    && ReplicaLocator.listReplicas(cluster, shardId).contains(status.leaderId())
                    && !peerHealth.isReceivingSlowly(status.leaderId());
        }

        /** Returns whether it is time to find out if the link to a leader that is reached through a relay has returned. */
        private boolean isLinkProbeDue(long now) {
            return now - nextQueryNanos > ROUTE_VALIDITY_NANOS
                    && leader != null
                    && endpoint.hasRelay(leader.destination);
        }

        void checkTimeouts(long now) {
            PendingRequest oldest = getOldest();
            if (oldest == null) {
                return;
            }
            tickTask.schedule();
            long oldestAgeNanos = now - oldest.createdNanos;
            long silenceNanos = Math.min(oldestAgeNanos, now - lastContactNanos);
            PeerState leaderState = assessLeader(silenceNanos);
            if (leaderState.isSilent()) {
                leader = null;
            }
            if (leaderState.isLate()) {
                queryLeader(now);
            }
            if (hasCancellations && leader != null && oldestAgeNanos >= TICK_NANOS) {
                sendCancellations(leader.destination);
            }
            if (leader == null && PeerState.ofSilence(silenceNanos).isLate() && isAmongFewLostShards(shardId)) {
                failExcessStatements();
            }
            if (oldestAgeNanos >= RETRANSMIT_NANOS || now - outageEndNanos < 0) {
                copyRequests().forEach(request -> retransmitOrFail(request, now));
            }
        }

        private void failExcessStatements() {
            copyRequests().stream()
                    .filter(PendingRequest.Execute.class::isInstance)
                    .skip(MAX_STATEMENTS_AWAITING_MAJORITY)
                    .toList()
                    .forEach(this::failRequest);
        }

        private void failRequest(PendingRequest request) {
            remove(request);
            request.onResult(ShardResult.ofError(shardId, createUnavailableError(request)));
        }

        /** They are repeated, because one may be lost, or arrive before the evaluation starts. */
        private void sendCancellations(Address leaderAddress) {
            hasCancellations = false;
            for (PendingRequest request : copyRequests()) {
                if (request.isCancelled) {
                    hasCancellations = true;
                    endpoint.send(leaderAddress, new ShardMessage.CancelRequest(shardId, clientId, request.sequence));
                }
            }
        }

        private void retransmitOrFail(PendingRequest request, long now) {
            // A request that has been sent may have an outcome, so it keeps its full timeout.
            long timeoutNanos = request.sendCount == 0 && now - outageEndNanos < 0
                    ? STILL_UNAVAILABLE_AFTER_NANOS
                    : UNAVAILABLE_AFTER_NANOS;
            boolean isUnavailable = Math.min(now - request.createdNanos, now - lastContactNanos) > timeoutNanos;
            if (isUnavailable) {
                outageEndNanos = now + UNAVAILABLE_AFTER_NANOS;
            }
            if (isUnavailable || now - request.createdNanos > computeTimeoutNanos(request)) {
                failRequest(request);
            } else if (leader != null && now - request.retransmitNanos >= 0) {
                send(request, now);
            }
        }

        private SqlError createUnavailableError(PendingRequest request) {
            if (request.sendCount > 0
                    && request instanceof PendingRequest.Execute execute
                    && execute.mode == Operation.Mode.COMMIT) {
                return new SqlError(
                        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                        "shard " + shardId + " did not answer; the transaction may or may not have committed");
            }
            return new SqlError(SqlState.CANNOT_CONNECT_NOW, "shard " + shardId + " has no responsive leader");
        }
    }
}
