package io.lockstep.projector;

import com.google.common.primitives.Ints;
import io.lockstep.projector.input.InputMemory;
import io.lockstep.runtime.Endpoint;

/**
 * The heap of a node's projector role, for all its dataflows together.
 *
 * @param stateBytes bounds the cached operator state and the unwritten output
 * @param maxWorkerCount how many event loops may each process a large value at the same time
 * @param outputRetentionBytes limits the output of each stage that is kept on disk for lagging consumers
 */
public record ProjectorMemory(long stateBytes, int maxWorkerCount, InputMemory input, long outputRetentionBytes) {
    private static final int MIN_VALUE_LIMIT_BYTES = 17 << 20;
    private static final long MIN_BYTES_PER_WORKER = 48 << 20;

    public ProjectorMemory(long stateBytes, InputMemory input, long outputRetentionBytes) {
        this(stateBytes, Ints.saturatedCast(stateBytes / MIN_BYTES_PER_WORKER), input, outputRetentionBytes);
    }

    /** Returns the limit for one computed row, sort key or change, of which an operator holds several copies. */
    int computeMaxValueBytes(int workerCount) {
        return Math.clamp(stateBytes / workerCount * 2 / 5, MIN_VALUE_LIMIT_BYTES, Endpoint.MAX_MESSAGE_BYTES);
    }
}
