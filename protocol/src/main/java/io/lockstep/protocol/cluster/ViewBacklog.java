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
 */
public record ViewBacklog(long cutNumber, long timeMicros, List<Entry> entries, Map<Long, SqlError> failures) {
    public static final ViewBacklog EMPTY = new ViewBacklog(0, 0, List.of(), Map.of());

    /**
     * The slowest view partition of one dataflow, judged by its median replica.
     *
     * @param isStalled whether {@code appliedCut} has stopped advancing
     * @param hasFanOut whether one row change can cost arbitrarily much, so that fewer writes need not reduce the lag
     */
    public record Entry(long dataflowId, long appliedCut, long lagMillis, boolean isStalled, boolean hasFanOut) {}

    public boolean isNewerThan(ViewBacklog other) {
        return cutNumber != other.cutNumber ? cutNumber > other.cutNumber : timeMicros > other.timeMicros;
    }
}
