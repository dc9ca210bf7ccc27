package io.lockstep.protocol.cluster;

import io.lockstep.sql.SqlError;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica of one partition of a dataflow.
 *
 * @param role {@link Role#PROJECTOR} or {@link Role#VIEW}
 * @param appliedCut the last cut that is completely processed, or {@link #NO_CUT} during the initial scan or a copy
 * @param checkpointCut the cut from which the replica resumes after a crash, or {@link #NO_CUT}. With a {@code failure}, a
 *     cut says that the replica is recovering, and still needs the history after that cut.
 * @param rowsDone table rows that a projector's initial scan has consumed, or the rows that a view replica has stored before its first cut
 * @param rowsTotal an estimate of the final {@code rowsDone}
 * @param failure why the replica cannot continue without a sibling's state. Once all live replicas of a partition
 *     report one, the controller rebuilds the dataflow under a new id. See {@link ReplicaFailures}.
 * @param readCost the rows that a view replica has served since it started, except to audits and other scans at an exact cut
 * @param hasRowErrors whether a view replica stores the error of an expression, or has met one in a read
 * @param oldestPinnedCut the oldest pinned cut that a view replica can serve, from the activation of its dataflow on, or {@link #NO_PIN}
 */
public record ReplicaProgress(
        long dataflowId,
        Role role,
        int partition,
        long appliedCut,
        long checkpointCut,
        long rowsDone,
        long rowsTotal,
        @Nullable SqlError failure,
        long readCost,
        boolean hasRowErrors,
        long oldestPinnedCut,
        FanOutProgress fanOut) {
    public static final long NO_CUT = -1;

    /** Also what a release without {@code oldestPinnedCut} reports. */
    public static final long NO_PIN = 0;

    public ReplicaProgress(
            long dataflowId,
            Role role,
            int partition,
            long appliedCut,
            long checkpointCut,
            long rowsDone,
            long rowsTotal,
            @Nullable SqlError failure,
            long readCost,
            boolean hasRowErrors,
            long oldestPinnedCut) {
        this(
                dataflowId,
                role,
                partition,
                appliedCut,
                checkpointCut,
                rowsDone,
                rowsTotal,
                failure,
                readCost,
                hasRowErrors,
                oldestPinnedCut,
                FanOutProgress.NONE);
    }
}
