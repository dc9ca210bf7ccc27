package io.lockstep.controller.feed;

/**
 * What has delayed a node's work in about the last second.
 *
 * @param stallPercent the share of the time in which the process could not run
 * @param loopDelayNanos how long a task waited for the node's event loops
 * @param linkDelayNanos how much longer than at best a round trip to its peers took
 */
public record NodeSpeed(int stallPercent, long loopDelayNanos, long linkDelayNanos) {
    @Override
    public String toString() {
        return "%d%% stalls, a loop delay of %d us and a link delay of %d us"
                .formatted(stallPercent, loopDelayNanos / 1000, linkDelayNanos / 1000);
    }
}
