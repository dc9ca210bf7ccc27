package io.lockstep.controller.agent;

import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.runtime.EventLoop;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Gauges of the cluster as one node sees it. */
public final class ClusterMetrics {
    private ClusterMetrics() {}

    public static void register(MeterRegistry registry, ClusterView view, EventLoop loop) {
        BooleanSupplier isConfirmed = () -> view.isStatusConfirmed(loop.nowNanos());
        Gauge.builder("lockstep.cluster.cut", () -> view.latestCut().number()).register(registry);
        Gauge.builder(
                        "lockstep.cluster.retained.cut",
                        () -> view.metadata().retainedCut().number())
                .register(registry);
        Gauge.builder("lockstep.cluster.connected", () -> isConfirmed.getAsBoolean() ? 1 : 0)
                .register(registry);
        Gauge.builder(
                        "lockstep.cluster.shards.moving",
                        () -> count(view.metadata().shards(), GroupPlacement::isMoving))
                .register(registry);
        Gauge.builder(
                        "lockstep.cluster.shards.leaderless",
                        () -> isConfirmed.getAsBoolean()
                                ? count(view.metadata().shards(), shard -> shard.leaderId() == GroupPlacement.NO_LEADER)
                                : Double.NaN)
                .register(registry);
        for (ClusterNode.Liveness liveness : ClusterNode.Liveness.values()) {
            registerNodeCount(registry, view, isConfirmed, liveness.name().toLowerCase(Locale.ROOT));
        }
        registerNodeCount(registry, view, isConfirmed, ClusterNode.UNKNOWN_STATE);
    }

    private static void registerNodeCount(
            MeterRegistry registry, ClusterView view, BooleanSupplier isConfirmed, String state) {
        Gauge.builder(
                        "lockstep.cluster.nodes",
                        () -> count(
                                view.metadata().nodes().values(),
                                node -> node.formatState(isConfirmed.getAsBoolean())
                                        .equals(state)))
                .tag("state", state)
                .register(registry);
    }

    private static <T> long count(Collection<T> elements, Predicate<T> condition) {
        return elements.stream().filter(condition).count();
    }
}
