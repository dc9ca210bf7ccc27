package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.lockstep.controller.leader.Draft;
import io.lockstep.controller.state.LedgerRecord;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Builds the indexes that have no active dataflow when a leadership starts, as after a forced recovery. */
final class MissingDataflows {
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
        Catalog catalog = draft.metadata().catalog();
        long nowNanos = draft.loop().nowNanos();
        for (CatalogObject relation : Iterables.<CatalogObject>concat(catalog.views(), catalog.indexes())) {
            if (isMissing(relation.id())) {
                attempts.add(new Attempt(relation.id(), nowNanos, MIN_BACKOFF_NANOS));
            }
        }
    }

    void startBuilds() {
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
            } else if (isMissing(indexId)) {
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

    private boolean isMissing(int indexId) {
        Catalog catalog = draft.metadata().catalog();
        return DataflowSpec.isRequired(catalog, indexId)
                && draft.metadata().dataflows().listActive(DataflowSpec.getRelationId(catalog, indexId)).stream()
                        .noneMatch(dataflow -> dataflow.indexId() == indexId);
    }
}
