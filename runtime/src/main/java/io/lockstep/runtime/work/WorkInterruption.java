package io.lockstep.runtime.work;

/**
 * Unwinds metered work to the code that started its budget or its {@link Computation}. It is an {@link Error} so that
 * handlers of failures in between do not catch it.
 */
@SuppressWarnings("serial") // Never serialized.
public final class WorkInterruption extends Error {
    private WorkInterruption() {
        super(null, null, false, false);
    }

    /** An error that escapes a static initializer would leave its class unusable for the rest of the process. */
    static void throwUnlessInitializingClass() {
        if (StackWalker.getInstance()
                .walk(frames -> frames.noneMatch(frame -> frame.getMethodName().equals("<clinit>")))) {
            throw new WorkInterruption();
        }
    }
}
