package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.recovery.HistoryRestart;
import io.lockstep.controller.recovery.SequenceCheckpoint;
import io.lockstep.controller.state.ControllerEntry;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Endpoint;
import io.lockstep.sql.catalog.Sequence;
import java.util.Map;
import java.util.TreeMap;

/** Sends a {@link SequenceCheckpoint} to the shard nodes before a counter outruns what a forced recovery skips. */
final class SequenceCheckpoints {
    private static final long RESEND_INTERVAL_NANOS = SECONDS.toNanos(5);

    /** A counter is sent after a quarter of the skipped values. The rest covers those used until it is stored. */
    private static final int CHECKPOINTS_PER_SKIP = 4;

    private final Map<Integer, Long> callCountsBySequenceId = new TreeMap<>();
    private final Endpoint endpoint;
    private final UncommittedState uncommitted;
    private final ControllerState committed;

    SequenceCheckpoints(Endpoint endpoint, UncommittedState uncommitted, ControllerState committed) {
        this.endpoint = endpoint;
        this.uncommitted = uncommitted;
        this.committed = committed;
        committed.recordStore().list(ControllerRecord.Counter.class).forEach(this::updateCallCount);
        resendCheckpoint();
    }

    void onCommitted(ControllerEntry.Update update) {
        boolean hasChanged = false;
        for (var change : update.recordChanges()) {
            if (change.value() instanceof ControllerRecord.Counter counter) {
                hasChanged |= change.removed()
                        ? callCountsBySequenceId.remove(counter.key()) != null
                        : updateCallCount(counter);
            }
        }
        if (hasChanged) {
            sendCheckpoint();
        }
    }

    /** Returns whether {@code counter} has been reset, or has advanced far enough to be sent. */
    private boolean updateCallCount(ControllerRecord.Counter counter) {
        Sequence sequence = committed.metadata().catalog().findSequenceByCounter(counter.key());
        long sentCount = callCountsBySequenceId.getOrDefault(counter.key(), 0L);
        if (sequence == null) {
            return false;
        }
        long maxCount =
                sentCount + HistoryRestart.countSkippedValues(sentCount, sequence.countValues()) / CHECKPOINTS_PER_SKIP;
        if (counter.nextValue() >= sentCount && counter.nextValue() <= maxCount) {
            return false;
        }
        callCountsBySequenceId.put(counter.key(), counter.nextValue());
        return true;
    }

    private void resendCheckpoint() {
        sendCheckpoint();
        uncommitted.schedule(RESEND_INTERVAL_NANOS, this::resendCheckpoint);
    }

    private void sendCheckpoint() {

        SequenceCheckpoint checkpoint = new SequenceCheckpoint(new TreeMap<>(callCountsBySequenceId));
        committed.metadata().nodes().values().stream()
                .filter(node -> node.isLive() && node.hasRole(Role.SHARD))
                .forEach(node -> endpoint.send(Service.CONTROLLER.addressOn(node.nodeId()), checkpoint));
    }
}
