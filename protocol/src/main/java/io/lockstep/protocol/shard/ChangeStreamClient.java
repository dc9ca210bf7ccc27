package io.lockstep.protocol.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.shard.ShardMessage.StreamDemand;
import io.lockstep.protocol.shard.ShardMessage.StreamDemands;
import io.lockstep.protocol.shard.ShardMessage.StreamRanges;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.PeerHealth;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Subscribes to the committed transactions of shards. Use it and its subscriptions on the loop of its lane. */
public final class ChangeStreamClient {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

    private final ClusterView cluster;
    private final Endpoint endpoint;
    private final EventLoop loop;
    private final PeerHealth peerHealth;
    private final Runnable onProgress;
    private final Long2ObjectMap<ChangeSubscription> subscriptions = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Address, List<StreamDemand>> unsentDemands = new LinkedHashMap<>();
    private long lastSubscriptionId;
    private boolean tickScheduled;

    /** @param onProgress runs after each message that advanced some subscriptions or found one truncated */
    public ChangeStreamClient(NodeRuntime runtime, int lane, ClusterView cluster, Runnable onProgress) {
        this.cluster = cluster;
        this.loop = runtime.loop(lane);
        this.peerHealth = runtime.network().getPeerHealth();
        this.onProgress = onProgress;
        this.endpoint = runtime.network().bindEphemeral(lane, this::onMessage);
    }

    /** Streams the entries after {@code afterIndex}, of which about {@code windowBytes} are buffered until polled. */
    public ChangeSubscription subscribe(int shardId, long afterIndex, int windowBytes) {
        long subscriptionId = ++lastSubscriptionId;
        ChangeSubscription subscription =
                new ChangeSubscription(this, cluster, subscriptionId, shardId, afterIndex, windowBytes);
        subscriptions.put(subscriptionId, subscription);
        subscription.connect(
                ReplicaLocator.chooseReplica(
                        cluster, shardId, endpoint.address().nodeId()),
                loop.nowNanos());
        scheduleTick();
        return subscription;
    }

    PeerHealth getPeerHealth() {
        return peerHealth;
    }

    void remove(long subscriptionId) {
        subscriptions.remove(subscriptionId);
    }

    void send(int nodeId, StreamDemand demand) {
        if (unsentDemands.isEmpty()) {
            loop.executeAfterEvents(() -> {
                unsentDemands.forEach((target, demands) -> endpoint.send(target, new StreamDemands(demands)));
                unsentDemands.clear();
            });
        }
        unsentDemands
                .computeIfAbsent(ReplicaLocator.getAddress(cluster, demand.shardId(), nodeId), _ -> new ArrayList<>())
                .add(demand);
    }

    private void onMessage(Address sender, Message message) {
        long now = loop.nowNanos();
        boolean progressed = false;
        StreamRangeCursor range = new StreamRangeCursor((StreamRanges) message);
        while (range.next()) {
            ChangeSubscription subscription = subscriptions.get(range.subscriptionId());
            progressed |= subscription != null && subscription.accept(range, now);
        }
        if (progressed) {
            onProgress.run();
        }
    }

    private void scheduleTick() {
        if (tickScheduled || subscriptions.isEmpty()) {
            return;
        }
        tickScheduled = true;
        loop.schedule(TICK_NANOS, () -> {
            tickScheduled = false;
            long now = loop.nowNanos();
            subscriptions.values().forEach(subscription -> subscription.checkTimeouts(now));
            scheduleTick();
        });
    }
}
