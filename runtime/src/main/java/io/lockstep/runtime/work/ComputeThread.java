package io.lockstep.runtime.work;

import java.util.function.Supplier;

/** The thread that runs CPU-bound work for an event loop. Only that work may call it. */
public interface ComputeThread {
    /** Lets other waiting work use this thread's core first. */
    void yieldCore();

    /** Runs {@code call} on the event loop, and waits for its result or its exception. */
    <T> T callOnLoop(Supplier<T> call);
}
