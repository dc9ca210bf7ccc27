package io.lockstep.controller;

import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.Locale;
import java.util.function.Predicate;

/** Gauges of the cluster as one node sees it. */
final class ClusterMetrics {
    private ClusterMetrics() {}

    static void register(MeterRegistry registry, ClusterView view) {
        Gauge.builder("lockstep.cluster.cut", () -> view.latestCut().number()).register(registry);
        Gauge.builder(
                        "lockstep.cluster.retained.cut",
                        () -> view.metadata().retainedCut().number())
                .register(registry);
        Gauge.builder("lockstep.cluster.connected", () -> view.isConnected() ? 1 : 0)
                .register(registry);
        Gauge.builder(
                        "lockstep.cluster.shards.moving",
                        () -> count(view.metadata().shards(), GroupPlacement::isMoving))
                .register(registry);
        Gauge.builder(
                        "lockstep.cluster.shards.leaderless",
                        () -> count(view.metadata().shards(), shard -> shard.leaderId() == GroupPlacement.NO_LEADER))
                .register(registry);
        for (ClusterNode.Liveness liveness : ClusterNode.Liveness.values()) {
            Gauge.builder(
                            "lockstep.cluster.nodes",
                            () -> count(view.metadata().nodes().values(), node -> node.liveness() == liveness))
                    .tag("state", liveness.name().toLowerCase(Locale.ROOT))
                    .register(registry);
        }
    }

    private static <T> long count(Collection<T> elements, Predicate<T> condition) {
        return elements.stream().filter(condition).count();
    }
}
