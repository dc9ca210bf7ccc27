package io.lockstep.runtime.work;

/**
 * Unwinds metered work to the code that started its budget or its {@link Computation}. It is an {@link Error} so that
 * handlers of failures in between do not catch it.
 */
@SuppressWarnings("serial") // Never serialized.
public final class WorkInterruption extends Error {
    public WorkInterruption() {
        super(null, null, false, false);
    }
}
