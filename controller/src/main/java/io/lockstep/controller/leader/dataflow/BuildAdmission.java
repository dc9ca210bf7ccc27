package io.lockstep.controller.leader.dataflow;

import io.lockstep.controller.leader.Draft;
import io.lockstep.controller.state.LedgerRecord.Build;

/**
 * Limits the dataflows that run their initial scans at the same time, each of which needs buffers and a snapshot of every
 * shard. A dataflow that has finished its scan no longer counts, so a build can have any number of them.
 */
final class BuildAdmission {
    private static final int MAX_SCANNING_DATAFLOWS = 8;
    /** Neither one large build nor the automatic rebuilds may make all other schema changes wait. */
    private static final int MAX_SHARE = MAX_SCANNING_DATAFLOWS / 2;

    private final Draft draft;
    private final DataflowHealth health;

    BuildAdmission(Draft draft, DataflowHealth health) {
        this.draft = draft;
        this.health = health;
    }

    /** Returns how many further dataflows {@code build} may start now. */
    int countAdmissibleDataflows(Build build) {
        int ownCount = countScanningDataflows(build);
        int otherCount = draft.ledger().list(Build.class).stream()
                .filter(other -> !other.key().equals(build.key()))
                .mapToInt(this::countScanningDataflows)
                .sum();
        return Math.max(0, Math.min(MAX_SHARE, MAX_SCANNING_DATAFLOWS - otherCount) - ownCount);
    }

    boolean admitsAutomaticRebuild() {
        return draft.ledger().list(Build.class).stream()
                        .filter(build -> build.change() == null)
                        .count()
                < MAX_SHARE;
    }

    private int countScanningDataflows(Build build) {
        int count = 0;
        for (long dataflowId : build.dataflowIds()) {
            count += health.assessViews(draft.metadata().getDataflow(dataflowId), 0).stream()
                            .anyMatch(partition -> partition.initializedCount() == 0)
                    ? 1
                    : 0;
        }
        return count;
    }
}
