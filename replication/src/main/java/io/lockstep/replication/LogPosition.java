package io.lockstep.replication;

/** Identifies a log entry. Ordered by term, then index, as Raft compares logs. The first entry has index 1. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    /** The position of an empty log. */
    public static final LogPosition ZERO = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean isAtLeast(LogPosition other) {
        return compareTo(other) >= 0;
    }
}
