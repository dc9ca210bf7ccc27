package io.lockstep.runtime;

import io.lockstep.runtime.memory.LargeArrays;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.random.RandomGenerator;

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

    LargeArrays largeArrays();

    /** Returns for how long this process could not run in all, as when a hypervisor took its cores. Thread-safe. */
    long getStalledNanos();

    /** Returns the thread-safe source of values that clients must not predict: salts, nonces, cancel keys and UUIDs. */
    RandomGenerator secretRandom();

    /** Stops the node as a crash would, for faults after which its state cannot be trusted. */
    void halt(Throwable cause);
}
