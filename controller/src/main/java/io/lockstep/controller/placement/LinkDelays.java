package io.lockstep.controller.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.math.Quantiles;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How long the nodes' messages queued in consecutive windows. Without windows, no node is faster than another. */
public record LinkDelays(List<Window> windows) {
    public static final LinkDelays UNKNOWN = new LinkDelays(List.of());

    private static final long MIN_GAIN_NANOS = MILLISECONDS.toNanos(4);

    /**
     * The delays in one period.
     *
     * @param meanNanosByNodeId has the nodes that were up in most of the window
     * @param relievedNodeIds the nodes that had less than their full capacity, and so less traffic, at some time in the window
     * @param medianNanos the median of {@code meanNanosByNodeId}
     */
    public record Window(Map<Integer, Long> meanNanosByNodeId, Set<Integer> relievedNodeIds, long medianNanos) {
        public Window(Map<Integer, Long> meanNanosByNodeId, Set<Integer> relievedNodeIds) {
            this(
                    meanNanosByNodeId,
                    relievedNodeIds,
                    meanNanosByNodeId.isEmpty()
                            ? 0
                            : Math.round(Quantiles.median().compute(meanNanosByNodeId.values())));
        }
    }

    /**
     * Returns whether {@code otherId} had at least {@code minFactor} times the delay of {@code nodeId}, and of the median node, in
     * every window. Among many equally noisy nodes, some are much faster than an ordinary one by chance.
     */
    boolean isAlwaysFaster(int nodeId, int otherId, double minFactor) {
        return !windows.isEmpty()
                && windows.stream().allMatch(window -> {
                    Long delayNanos = window.meanNanosByNodeId().get(nodeId);
                    Long otherNanos = window.meanNanosByNodeId().get(otherId);
                    return delayNanos != null
                            && otherNanos != null
                            && !window.relievedNodeIds().contains(nodeId)
                            && otherNanos >= delayNanos + MIN_GAIN_NANOS
                            && otherNanos >= minFactor * Math.max(delayNanos, window.medianNanos());
                });
    }

    long sumDelayNanos(int nodeId) {
        return windows.stream()
                .mapToLong(window -> window.meanNanosByNodeId().getOrDefault(nodeId, 0L))
                .sum();
    }
}
