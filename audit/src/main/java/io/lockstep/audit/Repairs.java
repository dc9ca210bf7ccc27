package io.lockstep.audit;

import io.lockstep.protocol.view.ReplicaId;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs what an audit has found. */
final class Repairs {
    private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);

    private Repairs() {}

    /**
     * Quarantines the wrong replicas, each of which then copies a sibling. Wrong rows may come from a projector's state,
     * which only a rebuild replaces. A request that fails is repeated by the next audit that finds the difference.
     */
    static void start(AuditContext context, int relationId, List<ReplicaCheck> checks, Runnable onQuarantined) {
        if (checks.stream().anyMatch(ReplicaCheck::hasDifferingRows)) {
            context.controller()
                    .rebuild(relationId)
                    .effectiveCut()
                    .addCallbacks(
                            cut -> LOG.info("Relation {} is repaired from cut {}", relationId, cut),
                            failure -> LOG.warn("Could not rebuild relation {}: {}", relationId, failure.getMessage()));
        }
        List<ReplicaId> replicas = checks.stream()
                .filter(ReplicaCheck::needsRepair)
                .map(ReplicaCheck::replica)
                .toList();
        Steps.runConcurrently(
                replicas,
                (replica, onDone) -> context.replicas().quarantine(replica, onDone, error -> {
                    LOG.warn("Could not quarantine {}: {}", replica, error.message());
                    onDone.run();
                }),
                onQuarantined);
    }
}
