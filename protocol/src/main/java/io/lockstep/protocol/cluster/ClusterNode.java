package io.lockstep.protocol.cluster;

import java.util.Locale;
import java.util.Objects;

/**
 * A registered node.
 *
 * @param incarnation a random number that identifies the node's current process
 * @param draining whether an operator has asked to move all replicas off the node
 * @param lostCapacityPercent the share of its leaderships that the node cannot carry, because it responds much later than its peers
 * @param isStopped whether the process will never hold or grant a lease again: it has shut down, or an operator declared it lost
 */
public record ClusterNode(
        NodeDescriptor descriptor,
        long incarnation,
        Liveness liveness,
        boolean draining,
        int lostCapacityPercent,
        boolean isStopped,
        LeaseState lease) {
    public static final String UNKNOWN_STATE = "unknown";

    /** The failure detector's result. A wrong one costs only time: a node that is not live gets no lease. */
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

    public ClusterNode {
        // Earlier releases stored other fields, which describe processes that the upgrade has stopped.
        lease = Objects.requireNonNullElse(lease, LeaseState.INITIAL);
    }

    public ClusterNode(NodeDescriptor descriptor, long incarnation, Liveness liveness, boolean draining) {
        this(descriptor, incarnation, liveness, draining, 0, false, LeaseState.INITIAL);
    }

    public int nodeId() {
        return descriptor.nodeId();
    }

    public boolean hasRole(Role role) {
        return descriptor.roles().contains(role);
    }

    /** Returns whether the node may keep replicas of {@code role}. One that is only down may, because it usually returns. */
    public boolean mayHost(Role role) {
        return hasRole(role) && !draining && liveness != Liveness.DEAD;
    }

    public boolean isLive() {
        return liveness == Liveness.UP || liveness == Liveness.RECOVERING;
    }

    public boolean isUp() {
        return liveness == Liveness.UP;
    }

    public int capacityPercent() {
        return 100 - lostCapacityPercent;
    }

    /** Returns whether work that other nodes can do at no cost, such as a read, should avoid this one. */
    public boolean isSlow() {
        return capacityPercent() <= 50;
    }

    /** Returns whether the node is up and not slow. */
    public boolean isResponsive() {
        return isUp() && !isSlow();
    }

    /** Returns the state to report. A node that has lost the controller cannot tell whether any node is still live. */
    public String formatState(boolean isStatusConfirmed) {
        return isStatusConfirmed || !isLive() ? liveness.name().toLowerCase(Locale.ROOT) : UNKNOWN_STATE;
    }

    public ClusterNode withLiveness(Liveness value) {
        boolean isExpired = lease.isExpired() && (value == Liveness.DOWN || value == Liveness.DEAD);
        return new ClusterNode(
                descriptor, incarnation, value, draining, lostCapacityPercent, isStopped, lease.withExpired(isExpired));
    }

    public ClusterNode withDraining(boolean value) {
        return new ClusterNode(descriptor, incarnation, liveness, value, lostCapacityPercent, isStopped, lease);
    }

    public ClusterNode withCapacityPercent(int percent) {
        return new ClusterNode(descriptor, incarnation, liveness, draining, 100 - percent, isStopped, lease);
    }

    public ClusterNode withStopped(boolean value) {
        return new ClusterNode(descriptor, incarnation, liveness, draining, lostCapacityPercent, value, lease);
    }

    public ClusterNode withLease(LeaseState value) {
        return new ClusterNode(descriptor, incarnation, liveness, draining, lostCapacityPercent, isStopped, value);
    }
}
