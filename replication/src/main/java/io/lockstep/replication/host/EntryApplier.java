package io.lockstep.replication.host;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.StateMachine;
import io.lockstep.replication.raft.RaftLog;
import java.util.List;

/** Passes committed entries to a state machine in bounded batches, and tracks its position. */
final class EntryApplier {
    /** Per group and loop iteration, so that a long replay does not delay heartbeats. */
    private static final int MAX_BATCH_BYTES = 128 << 10;

    private final RaftLog log;
    private final StateMachine stateMachine;
    private final Runnable requestPass;
    private LogPosition appliedPosition;
    private long durableIndex;
    private long targetIndex;
    private boolean reading;
    private boolean waitingForDisk;
    private boolean suspended;

    EntryApplier(RaftLog log, StateMachine stateMachine, LogPosition appliedPosition, Runnable requestPass) {
        this.log = log;
        this.stateMachine = stateMachine;
        this.appliedPosition = appliedPosition;
        this.durableIndex = appliedPosition.index();
        this.requestPass = requestPass;
    }

    LogPosition appliedPosition() {
        return appliedPosition;
    }

    long durableIndex() {
        return durableIndex;
    }

    void setDurableIndex(long index) {
        // A flush that started before a snapshot install may report a state that no longer exists.
        durableIndex = Math.min(index, appliedPosition.index());
    }

    /** The state is behind the log after an interrupted snapshot install, and ahead of it after log corruption. */
    boolean isStateUsable() {
        return !suspended && log.contains(appliedPosition);
    }

    /** Stops applying, because the state machine is discarding its state. */
    void suspend() {
        suspended = true;
        appliedPosition = LogPosition.ZERO;
        durableIndex = 0;
    }

    void resumeAt(LogPosition durablePosition) {
        suspended = false;
        appliedPosition = durablePosition;
        durableIndex = durablePosition.index();
        requestPass.run();
    }

    void applyUpTo(long index) {
        targetIndex = index;
        long appliedIndex = appliedPosition.index();
        if (reading
                || suspended
                || index <= appliedIndex
                || appliedIndex < log.baseIndex()
                || !stateMachine.canApply()) {
            return;
        }
        checkState(log.contains(appliedPosition), "applied %s is not in the committed log", appliedPosition);
        reading = true;
        waitingForDisk = false;
        log.read(appliedIndex + 1, index, MAX_BATCH_BYTES, this::applyEntries);
        waitingForDisk = reading;
    }

    private void applyEntries(List<LogEntry> entries) {
        reading = false;
        for (LogEntry entry : entries) {
            if (suspended || entry.index() != appliedPosition.index() + 1) {
                break;
            }
            appliedPosition = entry.position();
            stateMachine.apply(entry);
            if (!stateMachine.canApply()) {
                break;
            }
        }
        if (waitingForDisk || appliedPosition.index() < targetIndex) {
            requestPass.run();
        }
    }
}
