package io.lockstep.replication;

/** The replicated state of one group. Every method is called on its host's lane, and every callback must run there. */
public interface StateMachine {
    /**
     * Applies the next committed entry. Entries without a {@linkplain EntryView#isCommand command} are passed too, so
     * indexes have no gaps. Store the entry's position atomically with the state.
     */
    void apply(EntryView entry);

    /** Returns false to suspend {@link #apply} while the state store lags. It is polled again within one tick. */
    default boolean canApply() {
        return true;
    }

    /**
     * Returns false to keep a peer's entry, and all later ones, out of this replica's log for now. The peer repeats it
     * after {@link ReplicatedGroup#requestRefusedEntries}, or within a few ticks.
     */
    default boolean canAppend(EntryView entry) {
        return true;
    }

    /** Returns whether the group may start with empty logs on all replicas. Otherwise it waits. */
    default boolean mayCreateGroup() {
        return true;
    }

    /** Returns whether the group is known to have had entries, so that empty logs on all replicas are a loss. */
    default boolean isGroupKnownToExist() {
        return !mayCreateGroup();
    }

    /** Signals that this replica leads and has applied its whole log, so it may propose. A term may repeat. */
    void onLeadershipGained(long term);

    /**
     * Ends the right to propose. An outstanding proposal has committed if and only if an entry with its term and index
     * is applied, here or on another replica.
     */
    void onLeadershipLost();

    /**
     * Returns false to postpone a planned change of leader. It is asked before and after {@link #prepareLeadershipTransfer},
     * unless the node is stopping or the transfer is forced.
     */
    default boolean allowsLeadershipTransfer() {
        return true;
    }

    /**
     * Finishes the work that a planned change of leader would abort. {@code onPrepared} must run exactly once and soon,
     * even if the leadership ends first. It may run within the call.
     */
    default void prepareLeadershipTransfer(Runnable onPrepared) {
        onPrepared.run();
    }

    /** Pins the state as of the last applied entry, for a replica that is behind the retained log. */
    SnapshotReader openSnapshot();

    /**
     * Discards the state and starts to replace it with a snapshot at {@code position}. Until the writer finishes, a
     * restart must find either the old state or an empty one at {@link LogPosition#ZERO}.
     */
    SnapshotWriter installSnapshot(LogPosition position);
}
