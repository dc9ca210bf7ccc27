package io.lockstep.protocol.cluster;

/** The work that the controller may assign to a node. */
public enum Role {
    CONTROLLER,
    SHARD,
    PROJECTOR,
    VIEW,
    GATEWAY
}
