package io.lockstep.projector;

import io.lockstep.projector.input.InputMemory;
import io.lockstep.runtime.Endpoint;

/**
 * The heap of a node's projector role, for all its dataflows together.
 *
 * @param stateBytes bounds the cached operator state and the unwritten output
 */
public record ProjectorMemory(long stateBytes, InputMemory input) {
    private static final int MIN_VALUE_LIMIT_BYTES = 17 << 20;

    /** Returns the limit for one computed row, sort key or change, of which an operator holds several copies. */
    int getMaxValueBytes() {
        return Math.clamp(stateBytes * 2 / 5, MIN_VALUE_LIMIT_BYTES, Endpoint.MAX_MESSAGE_BYTES);
    }
}
