package io.lockstep.controller.leader.state;

import com.google.common.math.LongMath;
import io.lockstep.controller.feed.CommitList;
import io.lockstep.controller.state.ControllerEntry;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.controller.state.MetadataDelta;
import io.lockstep.controller.state.RecordStore;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.replication.ReplicationHost;
import io.lockstep.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The state as it will be once the leader's proposals commit. All changes of one loop iteration become one atomic log
 * entry. Nothing read from here may leave the node before {@link #runAfterCommit} allows it.
 */
public final class UncommittedState {
    /** Keeps the cut interval while slow voters take 50 to 100 ms to commit, and bounds the cuts that follow a longer stall. */
    private static final int MAX_UNCOMMITTED_ENTRIES = 16;

    private final EventLoop loop;
    private final ReplicationHost replication;
    private final Consumer<ControllerEntry> log;
    private final RecordStore recordStore;
    private final CutSequencer cuts;
    private final MetadataEditor metadata;
    private final CommandHistory history = new CommandHistory(this);
    private final Deque<List<Runnable>> callbacksByUncommittedEntry = new ArrayDeque<>();
    private final List<RecordStore.Change> recordChanges = new ArrayList<>();
    private final List<Runnable> callbacks = new ArrayList<>();
    private boolean cutRequired;
    private boolean flushScheduled;
    private boolean cutTimerScheduled;
    private boolean bulkTimerScheduled;
    private boolean closed;

    public UncommittedState(
            EventLoop loop, ReplicationHost replication, ControllerState committed, Consumer<ControllerEntry> log) {
        this.replication = replication;
        this.loop = loop;
        this.log = log;
        this.recordStore = new RecordStore(committed.recordStore().listAll());
        this.cuts = new CutSequencer(loop, committed.cuts().latestCut());
        this.metadata = new MetadataEditor(committed.metadata(), this::scheduleFlush);
    }

    public EventLoop loop() {
        return loop;
    }

    public MetadataEditor metadata() {
        return metadata;
    }

    /** Returns the records for reading; {@link #put} and {@link #remove} change them. */
    public RecordStore recordStore() {
        return recordStore;
    }

    public Cut latestCut() {
        return cuts.latestCut();
    }

    public void put(ControllerRecord value) {
        changeRecord(new RecordStore.Change(value, false));
    }

    public void remove(ControllerRecord value) {
        changeRecord(new RecordStore.Change(value, true));
    }

    public void recordOutcome(ControllerRecord.Outcome outcome) {
        history.recordOutcome(outcome);
    }

    public CommandHistory history() {
        return history;
    }

    /** Reserves {@code count} values of a counter, none below {@code minimum}, and returns the first. */
    public long allocateRange(int counterId, long minimum, int count) {
        ControllerRecord.Counter counter = recordStore.find(ControllerRecord.Counter.class, counterId);
        long first = Math.max(minimum, counter == null ? 0 : counter.nextValue());
        put(new ControllerRecord.Counter(counterId, LongMath.saturatedAdd(first, count)));
        return first;
    }

    /** Makes a cut in the same entry as the current changes, and returns its number. */
    public long requireCut() {
        cutRequired = true;
        scheduleFlush();
        return latestCut().number() + 1;
    }

    /** Returns the number of a cut that covers all reported positions once the current changes commit. */
    public long requireCoveringCut() {
        return cuts.hasUncoveredCommits() ? requireCut() : latestCut().number();
    }

    public void recordCommits(CommitList commits) {
        commits.forEach(cuts::recordCommit);
        scheduleCut();
    }

    /** Sets the lag of the slowest view, which spaces the cuts of bulk writes. */
    public void setViewLag(long lagNanos) {
        cuts.setViewLag(lagNanos);
    }

    public boolean haveAllShardsReached(long catalogVersion) {
        return cuts.haveAllShardsReached(catalogVersion);
    }

    /** Runs {@code callback} once every change so far is committed, or never if leadership is lost first. */
    public void runAfterCommit(Runnable callback) {
        callbacks.add(callback);
        scheduleFlush();
    }

    /** Runs {@code task} after {@code delayNanos}, unless leadership is lost first. */
    public void schedule(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, () -> {
            if (!closed) {
                task.run();
            }
        });
    }

    public void onEntryCommitted() {
        callbacksByUncommittedEntry.removeFirst().forEach(Runnable::run);
        scheduleCut();
    }

    public void close() {
        closed = true;
    }

    private void flush() {
        flushScheduled = false;
        if (closed) {
            return;
        }
        MetadataDelta delta = metadata.takeDelta();
        if (delta != null || cutRequired || !recordChanges.isEmpty()) {
            byte[] encodedCut = cutRequired ? cuts.makeCut(metadata.current()) : new byte[0];
            log.accept(new ControllerEntry.Update(delta, List.copyOf(recordChanges), encodedCut));
            callbacksByUncommittedEntry.add(new ArrayList<>());
            recordChanges.clear();
            cutRequired = false;
        }
        List<Runnable> flushed = List.copyOf(callbacks);
        callbacks.clear();
        if (callbacksByUncommittedEntry.isEmpty()) {
            flushed.forEach(Runnable::run);
        } else {
            callbacksByUncommittedEntry.getLast().addAll(flushed);
        }
    }

    private void changeRecord(RecordStore.Change change) {
        recordStore.apply(change);
        recordChanges.add(change);
        scheduleFlush();
    }

    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.executeAfterEvents(this::flush);
        }
    }

    private void scheduleCut() {
        if (cutTimerScheduled
                || !cuts.hasUncoveredCommits()
                || callbacksByUncommittedEntry.size() >= MAX_UNCOMMITTED_ENTRIES) {
            return;
        }
        long bulkDelayNanos = cuts.computeBulkDelayNanos();
        if (bulkDelayNanos > 0) {
            scheduleBulkTimer(bulkDelayNanos);
            return;
        }
        cutTimerScheduled = true;
        replication.scheduleBeforeRound(cuts.computeDelayNanos(), () -> {
            cutTimerScheduled = false;
            cutRequired |= cuts.hasUncoveredCommits();
            flush();
        });
    }

    private void scheduleBulkTimer(long delayNanos) {
        if (!bulkTimerScheduled) {
            bulkTimerScheduled = true;
            schedule(delayNanos, () -> {
                bulkTimerScheduled = false;
                scheduleCut();
            });
        }
    }
}
