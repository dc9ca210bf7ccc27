package io.lockstep.protocol.cluster;

/**
 * A registered node.
 *
 * @param incarnation a random number that identifies the node's current process
 * @param draining whether an operator has asked to move all replicas off the node
 * @param slow whether the node responds much later than its peers, so that work which others can do should avoid it
 */
public record ClusterNode(
        NodeDescriptor descriptor, long incarnation, Liveness liveness, boolean draining, boolean slow) {
    /** The failure detector's result. It is a routing hint on which safety never depends. */
    public enum Liveness {
        /** Sends heartbeats, and all its replicas have caught up. */
        UP,
        /** Sends heartbeats, but some replica is still catching up. */
        RECOVERING,
        /** Has missed its heartbeats. */
        DOWN,
        /** Has been down for the dead-node timeout, so its replicas are replaced. */
        DEAD
    }

    public ClusterNode(NodeDescriptor descriptor, long incarnation, Liveness liveness, boolean draining) {
        this(descriptor, incarnation, liveness, draining, false);
    }

    public int nodeId() {
        return descriptor.nodeId();
    }

    public boolean hasRole(Role role) {
        return descriptor.roles().contains(role);
    }

    public boolean isLive() {
        return liveness == Liveness.UP || liveness == Liveness.RECOVERING;
    }

    public boolean isUp() {
        return liveness == Liveness.UP;
    }

    /** Returns whether the node is up and not slow. */
    public boolean isResponsive() {
        return isUp() && !slow;
    }

    public ClusterNode withLiveness(Liveness value) {
        return new ClusterNode(descriptor, incarnation, value, draining, slow);
    }

    public ClusterNode withDraining(boolean value) {
        return new ClusterNode(descriptor, incarnation, liveness, value, slow);
    }

    public ClusterNode withSlow(boolean value) {
        return new ClusterNode(descriptor, incarnation, liveness, draining, value);
    }
}
