package io.lockstep.server;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Divides the memory limit of a node process among the heap, socket buffers, the state stores and the JVM itself. */
public record MemoryPlan(long processBytes) {
    private static final long MIN_PROCESS_BYTES = 512L << 20;
    private static final long MIN_JVM_OVERHEAD_BYTES = 240L << 20;
    private static final long MAX_JVM_OVERHEAD_BYTES = 400L << 20;

    /** G1's pauses exceed the latency limits, but ZGC stalls in a small, full heap; see journal/tail-latency.md. */
    private static final long MIN_ZGC_HEAP_BYTES = 4L << 30;

    public MemoryPlan {
        checkArgument(
                processBytes >= MIN_PROCESS_BYTES, "a node needs at least 512m of memory, not %sm", processBytes >> 20);
    }

    public long heapBytes() {
        return computeShare(70);
    }

    /** Returns the part of the heap for the shared log's cache and index. */
    public long replicationBytes() {
        return heapBytes() / 16;
    }

    public long stateStoreBytes() {
        // G1 keeps its own tables outside the heap.
        return computeShare(usesZgc() ? 15 : 8);
    }

    public List<String> toJvmOptions() {
        List<String> options = new ArrayList<>(
                usesZgc() ? List.of("-XX:+UseZGC") : List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10"));
        Collections.addAll(
                options,
                "-Xms" + (heapBytes() >> 20) + "m",
                "-Xmx" + (heapBytes() >> 20) + "m",
                "-XX:+ExitOnOutOfMemoryError");
        return options;
    }

    private boolean usesZgc() {
        return heapBytes() >= MIN_ZGC_HEAP_BYTES;
    }

    private long computeShare(int percent) {
        long overheadBytes = Math.clamp(processBytes / 4, MIN_JVM_OVERHEAD_BYTES, MAX_JVM_OVERHEAD_BYTES);
        return (processBytes - overheadBytes) * percent / 100;
    }
}
