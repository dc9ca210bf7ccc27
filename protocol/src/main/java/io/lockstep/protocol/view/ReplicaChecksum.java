package io.lockstep.protocol.view;

/**
 * A running sum over the rows that a replica has applied up to the end of {@code cut}. Only the difference of two sums of one
 * {@code epoch} has a meaning.
 */
public record ReplicaChecksum(ReplicaId replica, long epoch, long cut, long sum) {
    /** The replica has not had a checksum yet. */
    public static final long NO_CUT = -1;
}
