package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.leader.Draft;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Dataflow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the rebuilds that no client requested, with exponential backoff after each one that failed. */
final class AutomaticRebuilds {
    private static final Logger LOG = LoggerFactory.getLogger(AutomaticRebuilds.class);
    private static final long MIN_BACKOFF_NANOS = SECONDS.toNanos(1);
    private static final long MAX_BACKOFF_NANOS = MINUTES.toNanos(5);

    /**
     * The latest rebuild of one active dataflow.
     *
     * @param backoffNanos how long to wait after its failure
     * @param isCancellable whether it is unnecessary once the dataflow's own replicas have returned
     */
    private record Attempt(UUID buildId, long backoffNanos, boolean isCancellable) {}

    private final Map<Long, Attempt> attemptsByDataflowId = new HashMap<>();
    private final Draft draft;
    private final BuildCoordinator builds;
    private final ConditionTimer backoffTimer;
    private long upNodeCount;

    AutomaticRebuilds(Draft draft, BuildCoordinator builds) {
        this.draft = draft;
        this.builds = builds;
        this.backoffTimer = new ConditionTimer(draft);
    }

    /** Forgets removed dataflows, and ends every backoff when a node comes up, which may have removed its cause. */
    void updateAttempts() {
        ClusterMetadata metadata = draft.metadata().current();
        attemptsByDataflowId.keySet().retainAll(metadata.dataflows().keySet());
        long previousCount = upNodeCount;
        upNodeCount =
                metadata.nodes().values().stream().filter(ClusterNode::isUp).count();
        if (upNodeCount > previousCount) {
            attemptsByDataflowId.replaceAll((_, attempt) -> new Attempt(attempt.buildId(), 0, attempt.isCancellable()));
        }
    }

    /** Starts a rebuild of {@code dataflow}, of which none is running, unless the backoff is in force. */
    void requestRebuild(Dataflow dataflow, String reason, boolean isCancellable) {
        Attempt previous = attemptsByDataflowId.get(dataflow.id());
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
        attemptsByDataflowId.put(
                dataflow.id(),
                new Attempt(
                        builds.startIndexRebuild(List.of(dataflow.indexId())),
                        Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS),
                        isCancellable));
    }

    /** Cancels a rebuild that only the absence of the replicas of {@code dataflow} had caused. */
    void onReplicasAvailable(Dataflow dataflow) {
        Attempt attempt = attemptsByDataflowId.get(dataflow.id());
        if (attempt != null && attempt.isCancellable()) {
            LOG.info("Cancelling the rebuild of dataflow {}: its replicas have returned", dataflow.id());
            attemptsByDataflowId.remove(dataflow.id());
            builds.cancel(attempt.buildId());
        }
    }
}
