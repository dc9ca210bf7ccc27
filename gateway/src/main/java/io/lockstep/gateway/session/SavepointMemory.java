package io.lockstep.gateway.session;

import io.lockstep.pgwire.SessionMemory;
import java.util.ArrayList;
import java.util.List;

/** Counts what the savepoints of a transaction keep alive in the memory of its session. */
final class SavepointMemory {
    private static final int SAVEPOINT_OVERHEAD_BYTES = 160;

    /** {@code totalBytes} includes the older savepoints. */
    private record Entry(SessionParameters.State parameters, long totalBytes) {}

    private static final Entry NO_SAVEPOINT = new Entry(SessionParameters.INITIAL_STATE, 0);

    private final SessionMemory.Allocation memory;
    private final List<Entry> entries = new ArrayList<>(0);

    SavepointMemory(SessionMemory sessionMemory) {
        memory = sessionMemory.createAllocation("savepoints");
    }

    /** Counts one more savepoint, or throws 53200. */
    void addSavepoint(String name, int lockedKeyCount, SessionParameters.State parameters) {
        Entry previous = getLastEntry();
        long totalBytes = previous.totalBytes
                + SAVEPOINT_OVERHEAD_BYTES
                + (long) Character.BYTES * name.length()
                + (long) Integer.BYTES * lockedKeyCount
                + parameters.estimateBytesBeyond(previous.parameters);
        memory.resize(totalBytes);
        entries.add(new Entry(parameters, totalBytes));
    }

    /** Releases all but the oldest {@code savepointCount} savepoints. */
    void retainSavepoints(int savepointCount) {
        entries.subList(savepointCount, entries.size()).clear();
        memory.forceResize(getLastEntry().totalBytes);
    }

    private Entry getLastEntry() {
        return entries.isEmpty() ? NO_SAVEPOINT : entries.getLast();
    }
}
