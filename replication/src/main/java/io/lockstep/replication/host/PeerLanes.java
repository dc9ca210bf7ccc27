package io.lockstep.replication.host;

/** Locates the {@link RaftHost} that runs a group on another node. A wrong answer only loses messages. */
@FunctionalInterface
public interface PeerLanes {
    int getLane(int nodeId, int groupId);
}
