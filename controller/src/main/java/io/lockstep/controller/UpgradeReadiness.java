package io.lockstep.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.controller.leader.dataflow.MissingDataflows;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.EventLoop;
import java.util.Set;

/**
 * Keeps a node that has just started recovering until the views that an upgrade or a forced recovery dropped are readable
 * again, so that it receives no clients before. It stops waiting for views whose builds keep failing.
 */
final class UpgradeReadiness {
    private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    /** Longer than the first backoffs of {@link MissingDataflows}. */
    private static final int MAX_CHECKS_WITHOUT_BUILD = 20;

    private final EventLoop loop;
    private final ClusterView cluster;
    private volatile boolean isReady;
    private int checksWithoutBuild;

    UpgradeReadiness(EventLoop loop, ClusterView cluster) {
        this.loop = loop;
        this.cluster = cluster;
        checkBuilds();
    }

    /** Thread-safe. */
    boolean isReady() {
        return isReady;
    }

    private void checkBuilds() {
        ClusterMetadata metadata = cluster.metadata();
        Set<Integer> missingIds = MissingDataflows.listIndexIds(metadata);
        boolean isBuilding =
                metadata.dataflows().values().stream().anyMatch(dataflow -> missingIds.contains(dataflow.indexId()));
        checksWithoutBuild = isBuilding ? 0 : checksWithoutBuild + 1;
        isReady = missingIds.isEmpty() || checksWithoutBuild > MAX_CHECKS_WITHOUT_BUILD;
        if (!isReady) {
            loop.schedule(CHECK_INTERVAL_NANOS, this::checkBuilds);
        }
    }
}
