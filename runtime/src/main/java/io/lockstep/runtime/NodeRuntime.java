package io.lockstep.runtime;

import io.micrometer.core.instrument.MeterRegistry;

/** Everything nondeterministic that the roles of one node may use, so that a simulator can replace it. */
public interface NodeRuntime {
    /** Lanes are numbered from 0 to this value, exclusive. */
    int LANE_COUNT = 64;

    int nodeId();

    int loopCount();

    /** Returns event loop {@code lane % loopCount()}: lanes share threads on a small machine. */
    EventLoop loop(int lane);

    Network network();

    Disk disk();

    MeterRegistry metrics();

    /** Stops the node as a crash would, for faults after which its state cannot be trusted. */
    void halt(Throwable cause);
}
