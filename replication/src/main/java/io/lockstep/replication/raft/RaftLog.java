package io.lockstep.replication.raft;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The stored state of one replica. A change is visible at once and becomes durable later, in order. */
public interface RaftLog {
    HardState hardState();

    void saveHardState(HardState state);

    boolean isHardStateDurable();

    /** Returns the position before the first retained entry. It is committed. */
    LogPosition basePosition();

    long baseIndex();

    long lastIndex();

    long durableIndex();

    /** Returns the term of an index from the base to the last. */
    long getTerm(long index);

    /** Returns the lowest index, not below the base, that has the same term as {@code index}. */
    long findTermStart(long index);

    /** Returns the membership in effect at {@code index}, or null before the first entry. */
    @Nullable
    Membership findMembership(long index);

    long lastMembershipIndex();

    /** Appends {@code entry}, after removing the entries at and after its index. */
    void append(EntryView entry);

    /** Requests a call of {@link RaftReplica#onDurable} once the last entry is durable, unless it is already. */
    void notifyWhenDurable();

    /** Returns false while too many bytes wait for the disk. */
    boolean acceptsEntries();

    DiskHealth getDiskHealth();

    /** Replaces all entries with a new base. */
    void reset(LogPosition base, Membership membership);

    /**
     * Reads a non-empty prefix of {@code [fromIndex, toIndex]}, or nothing if {@code fromIndex} is not retained. The
     * result is current when the callback runs, which may be within the call.
     */
    void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<LogEntry>> callback);

    /** Returns the stored size of the entry at {@code index}, or 0 if the log does not have it. */
    int getEntryBytes(long index);

    /** Points {@code target} at the retained entry {@code index}, or returns false if that is only on disk. */
    boolean tryViewEntry(long index, EntryView target);

    /** Returns whether corruption removed records that have not been restored from peers yet. */
    boolean isDamaged();

    void markRepaired();

    default LogPosition getPosition(long index) {
        return new LogPosition(getTerm(index), index);
    }

    default LogPosition lastPosition() {
        return getPosition(lastIndex());
    }

    /** Returns whether {@code position} is the base or a retained entry. */
    default boolean contains(LogPosition position) {
        return contains(position.term(), position.index());
    }

    default boolean contains(long term, long index) {
        return index >= baseIndex() && index <= lastIndex() && getTerm(index) == term;
    }
}
