package io.lockstep.protocol.cluster;

import static java.util.Objects.requireNonNull;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Cluster-wide settings. Replica counts are targets, capped by the number of nodes that have the role.
 *
 * @param shardCount fixed for the life of the cluster
 * @param viewPartitions a count, or {@link #AUTOMATIC}
 * @param projectorPartitions a count, or {@link #AUTOMATIC}
 * @param viewReplicas replicas of each view partition, or {@link #AUTOMATIC} to use all view nodes
 * @param cutIntervalMillis the interval between cuts under load, or {@link #AUTOMATIC} to derive it from the node count
 * @param historyRetentionSeconds how long cuts stay available to scans and to resumed change feeds
 * @param fanOutBudgetRows see {@link DataflowDefinition#fanOutBudgetRows}, or {@link #AUTOMATIC}
 * @param auditPassSeconds the time within which the continuous audit compares every view, or 0 for the default
 * @param feedRetentionSeconds how long a change feed keeps its changes and runs without a subscriber, or 0 for the default
 * @param chosenViewPartitions {@code viewPartitions}, or the count that the controller has chosen in its place
 * @param chosenProjectorPartitions the same for {@code projectorPartitions}
 * @param freshness absent in a cluster of an earlier release, which keeps {@link ReadFreshness#SESSION}
 */
public record ClusterSettings(
        int shardCount,
        int replicationFactor,
        int viewPartitions,
        int viewReplicas,
        int projectorPartitions,
        int projectorReplicas,
        int deadNodeTimeoutSeconds,
        int cutIntervalMillis,
        int historyRetentionSeconds,
        int fanOutBudgetRows,
        int auditPassSeconds,
        int feedRetentionSeconds,
        int chosenViewPartitions,
        int chosenProjectorPartitions,
        ReadFreshness freshness) {
    public static final int AUTOMATIC = 0;
    public static final int MAX_VIEW_PARTITIONS = 1024;
    public static final ClusterSettings DEFAULT = new ClusterSettings(64, 3, AUTOMATIC, AUTOMATIC, AUTOMATIC, 2, 300);

    private static final int DEFAULT_HISTORY_RETENTION_SECONDS = 60;

    /** A view replica rewrites this many rows in about the time of a round trip through the controller's heartbeats. */
    private static final int DEFAULT_FAN_OUT_BUDGET_ROWS = 1 << 17;

    private static final int DEFAULT_AUDIT_PASS_SECONDS = 3600;
    private static final int DEFAULT_FEED_RETENTION_SECONDS = 4000;

    public ClusterSettings {
        checkRange("shards", shardCount, 1, 1024);
        checkRange("replication_factor", replicationFactor, 1, 7);
        checkRange("view_partitions", viewPartitions, AUTOMATIC, MAX_VIEW_PARTITIONS);
        checkRange("view_replicas", viewReplicas, AUTOMATIC, 1024);
        checkRange("projector_partitions", projectorPartitions, AUTOMATIC, 256);
        checkRange("projector_replicas", projectorReplicas, 1, 7);
        checkRange("dead_node_timeout_seconds", deadNodeTimeoutSeconds, 1, Integer.MAX_VALUE);
        checkRange("cut_interval_ms", cutIntervalMillis, AUTOMATIC, 1000);
        checkRange("history_retention_seconds", historyRetentionSeconds, 5, 86_400);
        checkRange("fan_out_budget_rows", fanOutBudgetRows, AUTOMATIC, 1 << 30);
        auditPassSeconds = auditPassSeconds == 0 ? DEFAULT_AUDIT_PASS_SECONDS : auditPassSeconds;
        checkRange("audit_pass_seconds", auditPassSeconds, 60, 30 * 86_400);
        feedRetentionSeconds = feedRetentionSeconds == 0 ? DEFAULT_FEED_RETENTION_SECONDS : feedRetentionSeconds;
        checkRange("feed_retention_seconds", feedRetentionSeconds, 1, 43_200);
        freshness = Objects.requireNonNullElse(freshness, ReadFreshness.SESSION);
        chosenViewPartitions = viewPartitions == AUTOMATIC ? Math.max(1, chosenViewPartitions) : viewPartitions;
        chosenProjectorPartitions =
                projectorPartitions == AUTOMATIC ? Math.max(1, chosenProjectorPartitions) : projectorPartitions;
    }

    public ClusterSettings(
            int shardCount,
            int replicationFactor,
            int viewPartitions,
            int viewReplicas,
            int projectorPartitions,
            int projectorReplicas,
            int deadNodeTimeoutSeconds) {
        this(
                shardCount,
                replicationFactor,
                viewPartitions,
                viewReplicas,
                projectorPartitions,
                projectorReplicas,
                deadNodeTimeoutSeconds,
                AUTOMATIC,
                DEFAULT_HISTORY_RETENTION_SECONDS,
                AUTOMATIC,
                DEFAULT_AUDIT_PASS_SECONDS,
                DEFAULT_FEED_RETENTION_SECONDS,
                viewPartitions,
                projectorPartitions,
                ReadFreshness.SESSION);
    }

    public int resolveFanOutBudgetRows() {
        return fanOutBudgetRows == AUTOMATIC ? DEFAULT_FAN_OUT_BUDGET_ROWS : fanOutBudgetRows;
    }

    /** Returns these settings with the one that {@code ALTER SYSTEM SET} calls {@code name} replaced. */
    public ClusterSettings withSetting(String name, int value) {
        Map<String, Integer> values = toMap();
        if (name.equals("shards")) {
            throw new SqlException(SqlState.CANT_CHANGE_RUNTIME_PARAM, "cluster setting \"shards\" cannot be changed")
                    .withHint("Restore a backup into a cluster with the new shard count.");
        }
        if (values.replace(name, value) == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "unrecognized cluster setting \"" + name + "\"")
                    .withHint("Cluster settings: " + String.join(", ", values.keySet()) + ", "
                            + ReadFreshness.CONSISTENCY_SETTING + ".");
        }
        return createFromMap(
                values,
                chosenViewPartitions,
                chosenProjectorPartitions,
                freshness.withRequestedBound(requireNonNull(values.get(ReadFreshness.BOUND_SETTING))));
    }

    public ClusterSettings withFreshness(ReadFreshness value) {
        return createFromMap(toMap(), chosenViewPartitions, chosenProjectorPartitions, value);
    }

    /** Returns these settings with other counts in place of the automatic ones. */
    public ClusterSettings withChosenPartitions(int viewCount, int projectorCount) {
        return createFromMap(toMap(), viewCount, projectorCount, freshness);
    }

    private static ClusterSettings createFromMap(
            Map<String, Integer> values,
            int chosenViewPartitions,
            int chosenProjectorPartitions,
            ReadFreshness freshness) {
        int[] fields = values.values().stream().mapToInt(Integer::intValue).toArray();
        return new ClusterSettings(
                fields[0],
                fields[1],
                fields[2],
                fields[3],
                fields[4],
                fields[5],
                fields[6],
                fields[7],
                fields[8],
                fields[9],
                fields[10],
                fields[11],
                chosenViewPartitions,
                chosenProjectorPartitions,
                freshness);
    }

    /** Returns the values by SQL name, in component order. */
    public Map<String, Integer> toMap() {
        Map<String, Integer> values = new LinkedHashMap<>();
        values.put("shards", shardCount);
        values.put("replication_factor", replicationFactor);
        values.put("view_partitions", viewPartitions);
        values.put("view_replicas", viewReplicas);
        values.put("projector_partitions", projectorPartitions);
        values.put("projector_replicas", projectorReplicas);
        values.put("dead_node_timeout_seconds", deadNodeTimeoutSeconds);
        values.put("cut_interval_ms", cutIntervalMillis);
        values.put("history_retention_seconds", historyRetentionSeconds);
        values.put("fan_out_budget_rows", fanOutBudgetRows);
        values.put("audit_pass_seconds", auditPassSeconds);
        values.put("feed_retention_seconds", feedRetentionSeconds);
        values.put(ReadFreshness.BOUND_SETTING, freshness.requestedBoundMillis());
        return values;
    }

    static void checkRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s must be between %d and %d, but is %d".formatted(name, minimum, maximum, value));
        }
    }
}
