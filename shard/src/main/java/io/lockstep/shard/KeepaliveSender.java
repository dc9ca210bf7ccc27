package io.lockstep.shard;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Connects a shard lane to all others, a few at a time. A reference check may need any of them, and opening hundreds of
 * connections at the first such write, or after an election, takes longer than the write may wait.
 */
final class KeepaliveSender {
    private static final int TICKS_PER_CYCLE = 20;

    private final Endpoint endpoint;
    private final Queue<Address> remainingPeers = new ArrayDeque<>();
    private int remainingTicks;

    KeepaliveSender(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    void onTick(ClusterMetadata metadata) {
        if (remainingTicks == 0) {
            remainingTicks = TICKS_PER_CYCLE;
            remainingPeers.addAll(listPeers(metadata));
        }
        for (int count = Math.ceilDiv(remainingPeers.size(), remainingTicks--); count > 0; count--) {
            endpoint.send(remainingPeers.remove(), new ShardMessage.Keepalive());
        }
    }

    /** The order is random, so that the nodes of a new cluster do not all dial the same peer. */
    private List<Address> listPeers(ClusterMetadata metadata) {
        Set<Address> peers = new LinkedHashSet<>();
        for (GroupPlacement shard : metadata.shards()) {
            for (int nodeId : shard.hostNodeIds()) {
                if (nodeId != endpoint.address().nodeId() && metadata.isLive(nodeId)) {
                    peers.add(Service.SHARD.addressOn(nodeId, metadata.getShardLane(nodeId, shard.groupId())));
                }
            }
        }
        List<Address> shuffled = new ArrayList<>(peers);
        Collections.shuffle(shuffled, endpoint.loop().random());
        return shuffled;
    }
}
