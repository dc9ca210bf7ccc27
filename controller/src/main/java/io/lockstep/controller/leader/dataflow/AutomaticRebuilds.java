package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.math.LongMath;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Dataflow;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the rebuilds that no client requested, with exponential backoff after each one that failed. */
final class AutomaticRebuilds {
    private static final Logger LOG = LoggerFactory.getLogger(AutomaticRebuilds.class);
    private static final long MIN_BACKOFF_NANOS = SECONDS.toNanos(1);
    private static final long MAX_BACKOFF_NANOS = MINUTES.toNanos(5);

    /** Doubles with each attempt, so that a rebuild of any duration finishes in the end. */
    private static final long MIN_SLOW_STEP_TIMEOUT_NANOS = SECONDS.toNanos(20);

    /** Why an index is rebuilt. */
    enum Cause {
        /** The active dataflow must be replaced. */
        PERMANENT,
        /** The rebuild is unnecessary once the dataflow's own replicas have returned. */
        ABSENT_REPLICAS,
        /**
         * A join has exploded. A rebuild overtakes it only if it starts after the data was corrected, so it has a timeout,
         * and is unnecessary once the dataflow has caught up.
         */
        SLOW_STEP
    }

    /**
     * The latest rebuild of one index.
     *
     * @param dataflowId the dataflow that it replaces
     * @param backoffNanos how long the next rebuild waits
     */
    private record Attempt(
            UUID buildId, long dataflowId, Cause cause, long startNanos, long timeoutNanos, long backoffNanos) {
        Attempt withoutBackoff() {
            return new Attempt(buildId, dataflowId, cause, startNanos, timeoutNanos, 0);
        }
    }

    /** By index, so that the backoff also applies when each new dataflow fails soon after its activation. */
    private final Map<Integer, Attempt> attemptsByIndexId = new TreeMap<>();

    private final UncommittedState uncommitted;
    private final BuildCoordinator builds;
    private final ConditionTimer backoffTimer;
    private long upNodeCount;

    AutomaticRebuilds(UncommittedState uncommitted, BuildCoordinator builds) {
        this.uncommitted = uncommitted;
        this.builds = builds;
        this.backoffTimer = new ConditionTimer(uncommitted);
    }

    /** Expires old attempts, and ends every backoff when a node comes up, which may have removed its cause. */
    void updateAttempts() {
        ClusterMetadata metadata = uncommitted.metadata().current();
        long nowNanos = uncommitted.loop().nowNanos();
        attemptsByIndexId
                .values()
                .removeIf(attempt -> !metadata.dataflows().containsKey(attempt.dataflowId())
                        && nowNanos - attempt.startNanos() > MAX_BACKOFF_NANOS);
        for (Attempt attempt : attemptsByIndexId.values()) {
            if (attempt.cause() == Cause.SLOW_STEP
                    && nowNanos - attempt.startNanos() > attempt.timeoutNanos()
                    && uncommitted.recordStore().find(ControllerRecord.Build.class, attempt.buildId()) != null) {
                builds.cancel(attempt.buildId());
            }
        }
        long previousCount = upNodeCount;
        upNodeCount = metadata.nodes().values().stream()
                .filter(node -> node.isUp() && !node.descriptor().isSidecar())
                .count();
        if (upNodeCount > previousCount) {
            attemptsByIndexId.replaceAll((_, attempt) -> attempt.withoutBackoff());
        }
    }

    /** Starts a rebuild of {@code dataflow}, of which none is running, unless the backoff is in force. */
    void requestRebuild(Dataflow dataflow, String reason, Cause cause) {
        Attempt previous = attemptsByIndexId.get(dataflow.indexId());
        long backoffNanos = previous == null ? 0 : previous.backoffNanos();
        if (!backoffTimer.hasHeld(dataflow.id(), true, backoffNanos)) {
            return;
        }
        backoffTimer.reset(dataflow.id());
        LOG.warn(
                "Rebuilding dataflow {} of {}: {}",
                dataflow.id(),
                dataflow.definition().relationName(),
                reason);
        attemptsByIndexId.put(
                dataflow.indexId(),
                new Attempt(
                        builds.startIndexRebuild(List.of(dataflow.indexId())),
                        dataflow.id(),
                        cause,
                        uncommitted.loop().nowNanos(),
                        previous != null
                                        && previous.cause() == Cause.SLOW_STEP
                                        && previous.dataflowId() == dataflow.id()
                                ? LongMath.saturatedMultiply(previous.timeoutNanos(), 2)
                                : MIN_SLOW_STEP_TIMEOUT_NANOS,
                        Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS)));
    }

    /** Cancels a rebuild that is unnecessary now that the replicas of {@code dataflow} have caught up. */
    void onReplicasAvailable(Dataflow dataflow) {
        Attempt attempt = attemptsByIndexId.get(dataflow.indexId());
        if (attempt != null && attempt.dataflowId() == dataflow.id() && attempt.cause() != Cause.PERMANENT) {
            LOG.info("Cancelling the rebuild of dataflow {}: its replicas have caught up", dataflow.id());
            attemptsByIndexId.remove(dataflow.indexId());
            builds.cancel(attempt.buildId());
        }
    }
}
