package io.lockstep.protocol.cluster;

/**
 * What the controller has recorded about the serving lease of one process.
 *
 * @param isNewVoter whether some shard nodes may still grant leases by a majority that omits this shard node
 * @param isSuspended whether the node must not renew its lease, because it went silent during a schema change
 * @param retiredVoteCount the votes that the process may still count toward a lease, because it may not know that their shard
 *     nodes were removed or replaced
 * @param isExpired whether the node has no lease and cannot get one before it is live again, even from retired votes
 */
public record LeaseState(boolean isNewVoter, boolean isSuspended, int retiredVoteCount, boolean isExpired) {
    public static final LeaseState INITIAL = new LeaseState(false, false, 0, false);

    public LeaseState withNewVoter(boolean value) {
        return new LeaseState(value, isSuspended, retiredVoteCount, isExpired);
    }

    public LeaseState withSuspended(boolean value) {
        return new LeaseState(isNewVoter, value, retiredVoteCount, isExpired);
    }

    public LeaseState withRetiredVoteCount(int value) {
        return new LeaseState(isNewVoter, isSuspended, value, isExpired);
    }

    public LeaseState withExpired(boolean value) {
        return new LeaseState(isNewVoter, isSuspended, retiredVoteCount, value);
    }
}
