package io.lockstep.protocol.cluster;

import io.lockstep.sql.SqlError;
import java.util.List;
import java.util.Map;

/**
 * The active dataflows that lag or have failed, as the controller last measured them. It travels with the cuts and
 * is not durable.
 *
 * @param cutNumber the latest cut at the time of the measurement; with {@code timeMicros} it orders measurements
 * @param failures by dataflow id, why a partition has no replica that can continue
 * @param fanOuts by dataflow id, the large fan-out that its view replicas have yet to apply
 * @param consumedCuts by dataflow id, a cut that some replica of each view partition has applied, if a projector asked
 * @param farBehindIds the dataflows that lag by seconds even on the nodes that are up, so that no other node need wait for them
 * @param activeRetainedCut what the retained cut would be if no build held it back, or 0
 */
public record ViewBacklog(
        long cutNumber,
        long timeMicros,
        List<Entry> entries,
        Map<Long, SqlError> failures,
        Map<Long, FanOut> fanOuts,
        Map<Long, Long> consumedCuts,
        List<Long> farBehindIds,
        long activeRetainedCut) {
    public static final ViewBacklog EMPTY =
            new ViewBacklog(0, 0, List.of(), Map.of(), Map.of(), Map.of(), List.of(), 0);

    /**
     * The slowest view partition of one dataflow, judged by its median replica.
     *
     * @param isStalled whether {@code appliedCut} has stopped advancing, or is catching up fast enough after it had
     * @param hasFanOut whether one row change can cost arbitrarily much, so that fewer writes need not reduce the lag
     */
    public record Entry(long dataflowId, long appliedCut, long lagMillis, boolean isStalled, boolean hasFanOut) {}

    /** {@code remainingMillis} is an estimate, and 0 until the rate is known. */
    public record FanOut(long cut, long remainingMillis) {}

    /** Returns how long a fan-out is expected to keep a dataflow from reaching {@code cut}, or 0. */
    public long estimateDelayMillis(long dataflowId, long cut) {
        FanOut fanOut = fanOuts.get(dataflowId);
        return fanOut == null || cut < fanOut.cut() ? 0 : fanOut.remainingMillis();
    }

    public boolean isNewerThan(ViewBacklog other) {
        return cutNumber != other.cutNumber ? cutNumber > other.cutNumber : timeMicros > other.timeMicros;
    }
}
