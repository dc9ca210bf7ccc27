package io.lockstep.audit.worker;

import io.lockstep.runtime.Cancellable;

/** A job that has started. It reports one outcome, unless it is cancelled first. */
public interface RunningJob extends Cancellable {
    /** Returns how many rows the job has read so far. */
    default long getRowCount() {
        return 0;
    }
}
