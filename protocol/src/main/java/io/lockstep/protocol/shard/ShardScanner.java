package io.lockstep.protocol.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ShardMessage.GroupScanPage;
import io.lockstep.protocol.shard.ShardMessage.GroupScanRequest;
import io.lockstep.protocol.shard.ShardMessage.PinPositions;
import io.lockstep.protocol.shard.ShardMessage.ScanFailure;
import io.lockstep.protocol.shard.ShardMessage.ScanRefusal;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.protocol.shard.ShardMessage.SizeEstimates;
import io.lockstep.protocol.shard.ShardMessage.SizeRequest;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads tables as of a cut from any replica, with failover. Equal arguments give equal pages on every replica. Use it
 * on the loop of its lane.
 */
public final class ShardScanner {
    public static final int DEFAULT_PAGE_BYTES = 256 << 10;

    /** The next replica is asked after this long, doubled with each round. A late response still counts. */
    private static final long FAILOVER_DELAY_NANOS = SECONDS.toNanos(2);

    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);
    private static final long UNAVAILABLE_AFTER_NANOS = SECONDS.toNanos(20);
    private static final long SIZE_TIMEOUT_NANOS = SECONDS.toNanos(5);

    private final ClusterView cluster;
    private final RpcEndpoint rpc;
    private final EventLoop loop;
    /** The replica that served each shard last, and so probably has the position pinned. */
    private final Int2IntMap preferredNodeIds = new Int2IntOpenHashMap();

    public ShardScanner(NodeRuntime runtime, int lane, ClusterView cluster) {
        this.cluster = cluster;
        this.rpc = RpcEndpoint.bindClient(runtime.network(), lane);
        this.loop = runtime.loop(lane);
        preferredNodeIds.defaultReturnValue(runtime.nodeId());
    }

    /**
     * Reads one page.
     *
     * @param onError receives 72000 if no replica can reconstruct the position any more, 57P03 if none is available, or
     *     the error of an expression in the request's fragment
     */
    public Cancellable scan(ScanRequest request, Consumer<ScanPage> onPage, Consumer<SqlError> onError) {
        return fetchPage(request, onPage, failure -> onError.accept(failure.error()));
    }

    /** Like {@link #scan}, with the details of a failure. */
    Cancellable fetchPage(ScanRequest request, Consumer<ScanPage> onPage, Consumer<ScanFailure> onError) {
        PageFetch fetch = new PageFetch(request, onPage, onError);
        fetch.send();
        return fetch::cancel;
    }

    /** Returns the shard lane that a scan of {@code shardId} asks first. */
    Address locateShard(int shardId) {
        return ReplicaLocator.getAddress(cluster, shardId, chooseReplica(shardId));
    }

    /** Asks only the lane at {@code address}. If it does not answer, all shards stay unread, and their next requests go elsewhere. */
    Cancellable fetchGroupPage(
            Address address, GroupScanRequest request, Consumer<GroupScanPage> onPage, Consumer<SqlError> onError) {
        Runnable onNoPage = () -> onPage.accept(GroupScanPage.ofUnreadShards(request.shardIds()));
        Consumer<Message> onResponse = response -> {
            switch (response) {
                case GroupScanPage page -> onPage.accept(page);
                case ScanFailure failure -> onError.accept(failure.error());
                default -> onNoPage.run();
            }
        };
        return rpc.call(address, request, FAILOVER_DELAY_NANOS, onResponse, () -> {
            for (int shardId : request.shardIds()) {
                preferredNodeIds.put(shardId, ReplicaLocator.chooseNextReplica(cluster, shardId, address.nodeId()));
            }
            onNoPage.run();
        });
    }

    private int chooseReplica(int shardId) {
        return ReplicaLocator.chooseReplica(cluster, shardId, preferredNodeIds.get(shardId));
    }

    /** Returns the estimates of the first replica that answers, or fails with 57P03 if none does. */
    public LoopFuture<long[]> fetchSizes(SizeRequest request) {
        LoopFuture<long[]> result = new LoopFuture<>();
        requestSizes(request, ReplicaLocator.listAddresses(cluster, request.shardId()), result);
        return result;
    }

    private void requestSizes(SizeRequest request, List<Address> replicas, LoopFuture<long[]> result) {
        if (replicas.isEmpty()) {
            result.completeExceptionally(new SqlException(
                    SqlState.CANNOT_CONNECT_NOW, "shard " + request.shardId() + " has no reachable replica"));
            return;
        }
        Runnable failOver = () -> requestSizes(request, replicas.subList(1, replicas.size()), result);
        Consumer<Message> onResponse = response -> {
            if (response instanceof SizeEstimates(long[] byteCounts)) {
                result.complete(byteCounts);
            } else {
                failOver.run();
            }
        };
        rpc.call(replicas.getFirst(), request, SIZE_TIMEOUT_NANOS, onResponse, failOver);
    }

    /** Keeps {@code cut} scannable on every replica until cancelled. Without it a busy shard keeps a cut for seconds. */
    public Cancellable pin(Cut cut) {
        PinRenewal renewal = new PinRenewal(cut);
        renewal.renew();
        return renewal::release;
    }

    private final class PinRenewal {
        private final long holderId = loop.random().nextLong();
        private final Cut cut;
        private Cancellable timer = Cancellable.NONE;

        PinRenewal(Cut cut) {
            this.cut = cut;
        }

        void renew() {
            broadcast(false);
            timer = loop.schedule(PinPositions.LEASE_NANOS / 4, this::renew);
        }

        void release() {
            timer.cancel();
            broadcast(true);
        }

        private void broadcast(boolean released) {
            Set<Address> replicas = new LinkedHashSet<>();
            for (int shardId = 0; shardId < cut.shardCount(); shardId++) {
                replicas.addAll(ReplicaLocator.listAddresses(cluster, shardId));
            }
            PinPositions message = new PinPositions(holderId, cut, released);
            replicas.forEach(replica -> rpc.endpoint().send(replica, message));
        }
    }

    private final class PageFetch {
        private final ScanRequest request;
        private final Consumer<ScanPage> onPage;
        private final Consumer<ScanFailure> onError;
        private final long startNanos = loop.nowNanos();
        private final Set<Integer> expiredNodeIds = new HashSet<>();
        private final List<Cancellable> calls = new ArrayList<>(1);
        private Cancellable timer = Cancellable.NONE;
        private int timeoutCount;
        private int nodeId;

        PageFetch(ScanRequest request, Consumer<ScanPage> onPage, Consumer<ScanFailure> onError) {
            this.request = request;
            this.onPage = onPage;
            this.onError = onError;
            this.nodeId = chooseReplica(request.shardId());
        }

        void send() {
            int replicaId = nodeId;
            int callIndex = calls.size();
            calls.add(rpc.call(
                    ReplicaLocator.getAddress(cluster, request.shardId(), replicaId),
                    request,
                    UNAVAILABLE_AFTER_NANOS,
                    response -> onResponse(callIndex, replicaId, response),
                    () -> {}));
            int replicaCount = Math.max(
                    1, ReplicaLocator.listReplicas(cluster, request.shardId()).size());
            long remainingNanos = Math.max(0, startNanos + UNAVAILABLE_AFTER_NANOS - loop.nowNanos());
            long delayNanos = FAILOVER_DELAY_NANOS << (timeoutCount / replicaCount);
            timer = loop.schedule(Math.min(delayNanos, remainingNanos + FAILOVER_DELAY_NANOS), () -> {
                timeoutCount++;
                failOver();
            });
        }

        void cancel() {
            timer.cancel();
            calls.forEach(Cancellable::cancel);
        }

        private void onResponse(int callIndex, int replicaId, Message response) {
            if (response instanceof ScanPage page) {
                cancel();
                preferredNodeIds.put(request.shardId(), replicaId);
                onPage.accept(page);
                return;
            }
            if (response instanceof ScanFailure failure) {
                cancel();
                onError.accept(failure);
                return;
            }
            if (((ScanRefusal) response).expired()) {
                expiredNodeIds.add(replicaId);
            }
            if (callIndex == calls.size() - 1 && replicaId == nodeId) {
                timer.cancel();
                failOver();
            }
        }

        private void fail(SqlError error) {
            cancel();
            onError.accept(new ScanFailure(error));
        }

        private void failOver() {
            int shardId = request.shardId();
            boolean timedOut = loop.nowNanos() - startNanos > UNAVAILABLE_AFTER_NANOS;
            if (expiredNodeIds.containsAll(ReplicaLocator.listReplicas(cluster, shardId))
                    || (timedOut && !expiredNodeIds.isEmpty())) {
                fail(new SqlError(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "snapshot too old: shard " + shardId + " no longer has its state at index " + request.index()));
            } else if (timedOut) {
                fail(new SqlError(
                        SqlState.CANNOT_CONNECT_NOW,
                        "shard " + shardId + " has no reachable replica at index " + request.index()));
            } else {
                nodeId = ReplicaLocator.chooseNextReplica(cluster, shardId, nodeId);
                timer = loop.schedule(RETRY_DELAY_NANOS, this::send);
            }
        }
    }
}
