package io.lockstep.protocol.activity;

import io.lockstep.protocol.cluster.LockId;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One session at one moment. Times are microseconds since 1970.
 *
 * @param clientAddress {@code host:port}, or null if the connection has none
 * @param transactionStartMicros 0 outside a transaction
 * @param queryStartMicros 0 before the first statement
 * @param lockedTableIds the tables in which the open transaction has locked rows
 */
public record SessionStatus(
        int nodeId,
        int processId,
        String userName,
        String applicationName,
        @Nullable String clientAddress,
        State state,
        String query,
        long sessionStartMicros,
        long transactionStartMicros,
        long queryStartMicros,
        long stateChangeMicros,
        List<Integer> lockedTableIds,
        List<LockId> heldLocks,
        List<LockId> awaitedLocks) {
    public enum State {
        ACTIVE,
        IDLE,
        IDLE_IN_TRANSACTION,
        IDLE_IN_FAILED_TRANSACTION
    }

    public boolean waitsFor(SessionStatus other) {
        return processId != other.processId && !Collections.disjoint(awaitedLocks, other.heldLocks);
    }
}
