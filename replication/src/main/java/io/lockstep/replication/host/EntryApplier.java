package io.lockstep.replication.host;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.replication.EntryView;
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
    private long appliedTerm;
    private long appliedIndex;
    private long durableIndex;

    private boolean reading;

    private boolean suspended;

    EntryApplier(RaftLog log, StateMachine stateMachine, LogPosition appliedPosition, Runnable requestPass) {
        this.log = log;
        this.stateMachine = stateMachine;
        this.requestPass = requestPass;
        resetTo(appliedPosition);
    }

    LogPosition appliedPosition() {
        return new LogPosition(appliedTerm, appliedIndex);
    }

    long appliedIndex() {
        return appliedIndex;
    }

    long durableIndex() {
        return durableIndex;
    }

    void setDurableIndex(long index) {
        // A flush that started before a snapshot install may report a state that no longer exists.
        durableIndex = Math.min(index, appliedIndex);
    }

    /** The state is behind the log after an interrupted snapshot install, and ahead of it after log corruption. */
    boolean isStateUsable() {
        return !suspended && log.contains(appliedTerm, appliedIndex);
    }

    /** Stops applying, because the state machine is discarding its state. */
    void suspend() {
        suspended = true;
        resetTo(LogPosition.ZERO);
    }

    void resumeAt(LogPosition durablePosition) {
        suspended = false;
        resetTo(durablePosition);
        requestPass.run();
    }

    void applyUpTo(long index) {
        if (reading
                || suspended
                || index <= appliedIndex
                || appliedIndex < log.baseIndex()
                || !stateMachine.canApply()) {
            return;
        }
        checkState(
                isStateUsable(), "applied index %s of term %s is not in the committed log", appliedIndex, appliedTerm);
        EntryView entry = new EntryView();
        long byteCount = 0;
        do {
            if (!log.tryViewEntry(appliedIndex + 1, entry)) {
                reading = true;
                log.read(appliedIndex + 1, index, MAX_BATCH_BYTES, this::onEntriesRead);
                return;
            }
            byteCount += entry.length();
        } while (applyEntry(entry) && appliedIndex < index && byteCount < MAX_BATCH_BYTES);
        if (appliedIndex < index) {
            requestPass.run();
        }
    }

    private void onEntriesRead(List<LogEntry> entries) {
        reading = false;
        for (LogEntry entry : entries) {
            if (suspended || entry.index() != appliedIndex + 1 || !applyEntry(EntryView.of(entry))) {
                break;
            }
        }
        requestPass.run();
    }

    /** Returns whether the state machine accepts another entry. */
    private boolean applyEntry(EntryView entry) {
        appliedTerm = entry.term();
        appliedIndex = entry.index();
        stateMachine.apply(entry);
        return !suspended && stateMachine.canApply();
    }

    private void resetTo(LogPosition durablePosition) {
        appliedTerm = durablePosition.term();
        appliedIndex = durablePosition.index();
        durableIndex = appliedIndex;
    }
}
