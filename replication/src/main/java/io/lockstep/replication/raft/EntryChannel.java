package io.lockstep.replication.raft;

/**
 * Carries the commands of all groups to one peer, which acknowledges them together. Sending an entry stands for an
 * {@link RaftMessage.Append} of it after an entry of the same term.
 */
@FunctionalInterface
public interface EntryChannel {
    /**
     * Returns false unless the entry at {@code index} is a small command in memory and the channel is not congested.
     * An entry may be lost without a callback.
     */
    boolean trySend(int groupId, RaftLog log, long index, Callback callback);

    /** Receives the peer's response to the entry at {@code index}. */
    interface Callback {
        /** Returns false if the process {@code processId} is fenced, so that its response must be ignored. */
        boolean acceptsResponseFrom(long processId);

        /** Stands for an {@link RaftMessage.AppendAccepted} whose durable prefix ends at {@code index}. */
        void onEntryDurable(long index);

        /** The follower has ignored the entry, because it was not in the state to simply append it. */
        void onEntryRefused(long index);
    }
}
