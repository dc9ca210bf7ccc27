package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord;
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
    private final UncommittedState uncommitted;
    private final BuildCoordinator builds;

    MissingDataflows(UncommittedState uncommitted, BuildCoordinator builds) {
        this.uncommitted = uncommitted;
        this.builds = builds;
        long nowNanos = uncommitted.loop().nowNanos();
        listIndexIds(uncommitted.metadata().current())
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
            attempts.add(new Attempt(indexId, uncommitted.loop().nowNanos(), MIN_BACKOFF_NANOS));
        }
        // Waits for every shard's position, because the first cut of a restarted history is empty.
        if (attempts.isEmpty() || Longs.min(uncommitted.latestCut().indexes()) == 0) {
            return;
        }
        long nowNanos = uncommitted.loop().nowNanos();
        while (!attempts.isEmpty() && attempts.element().dueNanos() <= nowNanos && builds.admitsAutomaticRebuild()) {
            Attempt attempt = attempts.remove();
            int indexId = attempt.indexId();
            if (isBuilding(indexId)) {
                attempts.add(new Attempt(indexId, nowNanos + attempt.backoffNanos(), attempt.backoffNanos()));
            } else if (isMissing(uncommitted.metadata().current(), indexId)) {
                builds.startIndexRebuild(List.of(indexId));
                attempts.add(new Attempt(
                        indexId,
                        nowNanos + attempt.backoffNanos(),
                        Math.min(2 * attempt.backoffNanos(), MAX_BACKOFF_NANOS)));
            }
        }
    }

    private boolean isBuilding(int indexId) {
        return uncommitted.recordStore().list(ControllerRecord.Build.class).stream()
                .anyMatch(build -> build.rebuiltIndexIds().contains(indexId));
    }

    private static boolean isMissing(ClusterMetadata metadata, int indexId) {
        Catalog catalog = metadata.catalog();
        return DataflowSpec.isRequired(catalog, indexId)
                && metadata.dataflows().listActive(DataflowSpec.getRelationId(catalog, indexId)).stream()
                        .noneMatch(dataflow -> dataflow.indexId() == indexId);
    }
}
