package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import io.lockstep.controller.leader.Draft;
import io.lockstep.controller.state.LedgerRecord;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Builds the indexes that have no active dataflow when a leadership starts, as after an upgrade or a forced recovery, or
 * that a rollback has restored without one.
 */
public final class MissingDataflows {
    private static final long MIN_BACKOFF_NANOS = SECONDS.toNanos(1);
    private static final long MAX_BACKOFF_NANOS = MINUTES.toNanos(5);

    /** {@code backoffNanos} is the least time from this attempt to the next. */
    private record Attempt(int indexId, long dueNanos, long backoffNanos) {}

    private final Queue<Attempt> attempts =
            new PriorityQueue<>(Comparator.comparingLong(Attempt::dueNanos).thenComparingInt(Attempt::indexId));
    private final Draft draft;
    private final BuildCoordinator builds;

    MissingDataflows(Draft draft, BuildCoordinator builds) {
        this.draft = draft;
        this.builds = builds;
        long nowNanos = draft.loop().nowNanos();
        listIndexIds(draft.metadata().current())
                .forEach(indexId -> attempts.add(new Attempt(indexId, nowNanos, MIN_BACKOFF_NANOS)));
    }

    /** Returns the declared and implicit indexes without an active dataflow. */
    public static Set<Integer> listIndexIds(ClusterMetadata metadata) {
        return Stream.<CatalogObject>concat(metadata.catalog().views().stream(), metadata.catalog().indexes().stream())
                .map(CatalogObject::id)
                .filter(indexId -> isMissing(metadata, indexId))
                .collect(ImmutableSet.toImmutableSet());
    }

    void startBuilds() {
        for (int indexId : builds.pollDeferredIndexIds()) {
            attempts.removeIf(attempt -> attempt.indexId() == indexId);
            attempts.add(new Attempt(indexId, draft.loop().nowNanos(), MIN_BACKOFF_NANOS));
        }
        // Waits for every shard's position, because the first cut of a restarted history is empty.
        if (attempts.isEmpty() || Longs.min(draft.latestCut().indexes()) == 0) {
            return;
        }
        long nowNanos = draft.loop().nowNanos();
        while (!attempts.isEmpty() && attempts.element().dueNanos() <= nowNanos && builds.admitsAutomaticRebuild()) {
            Attempt attempt = attempts.remove();
            int indexId = attempt.indexId();
            if (isBuilding(indexId)) {
                attempts.add(new Attempt(indexId, nowNanos + attempt.backoffNanos(), attempt.backoffNanos()));
            } else if (isMissing(draft.metadata().current(), indexId)) {
                builds.startIndexRebuild(List.of(indexId));
                attempts.add(new Attempt(
                        indexId,
                        nowNanos + attempt.backoffNanos(),
                        Math.min(2 * attempt.backoffNanos(), MAX_BACKOFF_NANOS)));
            }
        }
    }

    private boolean isBuilding(int indexId) {
        return draft.ledger().list(LedgerRecord.Build.class).stream()
                .anyMatch(build -> build.rebuiltIndexIds().contains(indexId));
    }

    private static boolean isMissing(ClusterMetadata metadata, int indexId) {
        Catalog catalog = metadata.catalog();
        return DataflowSpec.isRequired(catalog, indexId)
                && metadata.dataflows().listActive(DataflowSpec.getRelationId(catalog, indexId)).stream()
                        .noneMatch(dataflow -> dataflow.indexId() == indexId);
    }
}
