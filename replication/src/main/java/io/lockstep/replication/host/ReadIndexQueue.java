package io.lockstep.replication.host;

import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup.ReadIndexCallback;
import io.lockstep.replication.raft.Leader;
import java.util.ArrayDeque;
import java.util.Queue;

/** The reads of one leader that wait for a quorum and for the state machine (Raft thesis, section 6.4). */
final class ReadIndexQueue {
    private record PendingRead(long round, long commitIndex, ReadIndexCallback callback) {}

    private final Queue<PendingRead> reads = new ArrayDeque<>();

    void add(long round, long commitIndex, ReadIndexCallback callback) {
        reads.add(new PendingRead(round, commitIndex, callback));
    }

    boolean isEmpty() {
        return reads.isEmpty();
    }

    void confirmReads(Leader leader, LogPosition appliedPosition) {
        long confirmedRound = leader.computeConfirmedReadRound();
        while (!reads.isEmpty()
                && reads.element().round() <= confirmedRound
                && reads.element().commitIndex() <= appliedPosition.index()) {
            reads.remove().callback().onConfirmed(appliedPosition);
        }
    }

    void failReads() {
        while (!reads.isEmpty()) {
            reads.remove().callback().onNotLeader();
        }
    }
}
