package io.lockstep.protocol.cluster;

import java.util.Locale;

/**
 * A registered node.
 *
 * @param incarnation a random number that identifies the node's current process
 * @param draining whether an operator has asked to move all replicas off the node
 * @param slow whether the node responds much later than its peers, so that work which others can do should avoid it
 * @param isNew whether some shard nodes may still grant leases by a majority that omits this shard node
 * @param isLeaseSuspended whether the node must not renew its lease, because it went silent during a schema change
 * @param isStopped whether the process will never hold or grant a lease again: it has shut down, or an operator declared it lost
 * @param isLeaseExempt whether the process may not know of the feature version that requires leases, and so serve without one
 * @param retiredVoteCount the votes that the process may still count toward a lease, because it may not know that their shard
 *     nodes were removed or replaced
 * @param isLeaseExpired whether the node has no lease and cannot get one before it is live again, even from retired votes
 */
public record ClusterNode(
        NodeDescriptor descriptor,
        long incarnation,
        Liveness liveness,
        boolean draining,
        boolean slow,
        boolean isNew,
        boolean isLeaseSuspended,
        boolean isStopped,
        boolean isLeaseExempt,
        int retiredVoteCount,
        boolean isLeaseExpired) {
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

    public ClusterNode(NodeDescriptor descriptor, long incarnation, Liveness liveness, boolean draining) {
        this(descriptor, incarnation, liveness, draining, false, false, false, false, false, 0, false);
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

    /** Returns the state to report. A node that has lost the controller cannot tell whether any node is still live. */
    public String formatState(boolean isStatusConfirmed) {
        return isStatusConfirmed || !isLive() ? liveness.name().toLowerCase(Locale.ROOT) : UNKNOWN_STATE;
    }

    public boolean hasLeaseExceptions() {
        return isLeaseExempt || retiredVoteCount > 0;
    }

    public ClusterNode withLiveness(Liveness value) {
        return new ClusterNode(
                descriptor,
                incarnation,
                value,
                draining,
                slow,
                isNew,
                isLeaseSuspended,
                isStopped,
                isLeaseExempt,
                retiredVoteCount,
                isLeaseExpired && (value == Liveness.DOWN || value == Liveness.DEAD));
    }

    public ClusterNode withDraining(boolean value) {
        return new ClusterNode(
                descriptor,
                incarnation,
                liveness,
                value,
                slow,
                isNew,
                isLeaseSuspended,
                isStopped,
                isLeaseExempt,
                retiredVoteCount,
                isLeaseExpired);
    }

    public ClusterNode withSlow(boolean value) {
        return new ClusterNode(
                descriptor,
                incarnation,
                liveness,
                draining,
                value,
                isNew,
                isLeaseSuspended,
                isStopped,
                isLeaseExempt,
                retiredVoteCount,
                isLeaseExpired);
    }

    public ClusterNode withNew(boolean value) {
        return new ClusterNode(
                descriptor,
                incarnation,
                liveness,
                draining,
                slow,
                value,
                isLeaseSuspended,
                isStopped,
                isLeaseExempt,
                retiredVoteCount,
                isLeaseExpired);
    }

    public ClusterNode withLeaseSuspended(boolean value) {
        return new ClusterNode(
                descriptor,
                incarnation,
                liveness,
                draining,
                slow,
                isNew,
                value,
                isStopped,
                isLeaseExempt,
                retiredVoteCount,
                isLeaseExpired);
    }

    public ClusterNode withLeaseExceptions(boolean isExempt, int voteCount) {
        return new ClusterNode(
                descriptor,
                incarnation,
                liveness,
                draining,
                slow,
                isNew,
                isLeaseSuspended,
                isStopped,
                isExempt,
                voteCount,
                isLeaseExpired);
    }

    public ClusterNode withStopped(boolean value) {
        return new ClusterNode(
                descriptor,
                incarnation,
                liveness,
                draining,
                slow,
                isNew,
                isLeaseSuspended,
                value,
                isLeaseExempt,
                retiredVoteCount,
                isLeaseExpired);
    }

    public ClusterNode withLeaseExpired(boolean value) {
        return new ClusterNode(
                descriptor,
                incarnation,
                liveness,
                draining,
                slow,
                isNew,
                isLeaseSuspended,
                isStopped,
                isLeaseExempt,
                retiredVoteCount,
                value);
    }
}
