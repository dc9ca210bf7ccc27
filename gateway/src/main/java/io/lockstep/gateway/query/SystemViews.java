package io.lockstep.gateway.query;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.net.HostAndPort;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.CutCoverage;
import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterStatus;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.sql.catalog.InvalidDefinition;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.sql.type.TypeNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations in the schema {@code lockstep}, which describe the cluster. */
public final class SystemViews {
    private static final int SEQUENCES_PER_REQUEST = 1024;
    private static final Set<String> NODE_STATUS_VIEWS = Set.of("lockstep.nodes", "lockstep.shards");

    private record Definition(List<ResultColumn> columns, Function<Session, LoopFuture<List<Object[]>>> rows) {}

    /** The columns whose messages can quote a row of any relation. */
    private static final Set<String> COLUMNS_WITH_ROW_VALUES = Set.of("detail", "failure", "read_error");

    private static final ImmutableMap<String, Definition> DEFINITIONS = ImmutableMap.<String, Definition>builder()
            .put(
                    "lockstep.shards",
                    defineStatus(
                            "shard_id int4, leader_node_id int4, commit_index int8, replica_node_ids text",
                            SystemViews::listShards))
            .put(
                    "lockstep.nodes",
                    defineStatus(
                            "node_id int4, sql_host text, sql_port int4, state text, roles text, hosted_roles text, "
                                    + "zone text, draining bool, sql_address text, http_address text, slow bool, "
                                    + "max_feature_version int4",
                            SystemViews::listNodes))
            .put(
                    "lockstep.catalog",
                    new Definition(parseColumns("cluster_id int8, definition bytea"), SystemViews::exportCatalog))
            .put(
                    "lockstep.snapshot",
                    new Definition(parseColumns("snapshot text, shard_count int4"), TableExport::exportSnapshot))
            .put(
                    "lockstep.sequences",
                    new Definition(
                            parseColumns("sequence_name text, last_value int8, cluster_reset_count int8"),
                            SystemViews::listSequences))
            .put(
                    "lockstep.invalid_definitions",
                    defineLocal(
                            "relation_name text, kind text, name text, message text",
                            SystemViews::listInvalidDefinitions))
            .put(
                    "lockstep.change_feeds",
                    defineLocal("relation_names text, start_cut int8", SystemViews::listChangeFeeds))
            .put("lockstep.settings", defineLocal("name text, setting int4", SystemViews::listSettings))
            .put(
                    "lockstep.view_positions",
                    defineRemote(
                            "view_name text, partition_id int4, node_id int4, cut int8, shard_id int4, applied_index int8, lag_ms int8, generation int8",
                            SystemViews::listPositions))
            .put(
                    "lockstep.view_builds",
                    defineRemote(
                            "view_name text, generation int8, state text, rows_done int8, rows_total int8, failure text, read_error text, read_cost int8",
                            SystemViews::listBuilds))
            .put(
                    "lockstep.build_progress",
                    defineRemote(
                            "view_name text, generation int8, role text, partition_id int4, node_id int4, rows_done int8, rows_total int8, is_done bool",
                            SystemViews::listBuildProgress))
            .put(
                    "lockstep.audits",
                    defineRemote(
                            "view_name text, cut int8, row_count int8, mismatch_count int8, finished_at timestamptz, detail text, is_current bool",
                            SystemViews::listAudits))
            .put(
                    "lockstep.audit_status",
                    new Definition(parseColumns(AuditStatusView.COLUMNS), AuditStatusView::fetchRows))
            .put(
                    "lockstep.traffic",
                    new Definition(parseColumns(ActivityViews.TRAFFIC_COLUMNS), ActivityViews::listTraffic))
            .put(
                    "pg_catalog.pg_settings",
                    new Definition(
                            parseColumns("name text, setting text"),
                            session -> LoopFuture.completedFuture(
                                    session.parameters().listValues())))
            .put(
                    "pg_catalog.pg_stat_activity",
                    new Definition(parseColumns(ActivityViews.ACTIVITY_COLUMNS), ActivityViews::listActivity))
            .put(
                    "pg_catalog.pg_locks",
                    new Definition(parseColumns(ActivityViews.LOCK_COLUMNS), ActivityViews::listLocks))
            .put(
                    "pg_catalog.pg_stat_statements",
                    new Definition(parseColumns(ActivityViews.STATEMENT_COLUMNS), ActivityViews::listStatements))
            .buildOrThrow();

    /** The columns of each view, by qualified name. */
    public static final ImmutableMap<String, List<ResultColumn>> COLUMNS =
            ImmutableMap.copyOf(Maps.transformValues(DEFINITIONS, Definition::columns));

    private SystemViews() {}

    public static boolean readsOnlyNodeStatus(Plan plan) {
        List<? extends Plan> scans = Plans.getScans(plan);
        return !scans.isEmpty()
                && scans.stream()
                        .allMatch(scan ->
                                scan instanceof Plan.SystemScan system && NODE_STATUS_VIEWS.contains(system.name()));
    }

    /** Returns the rows of a view in {@code lockstep}, {@code pg_catalog} or {@code information_schema}. */
    static LoopFuture<List<Object[]>> fetchRows(Session session, String name) {
        Definition definition = DEFINITIONS.get(name);
        if (definition != null) {
            LoopFuture<List<Object[]>> rows = definition.rows.apply(session);
            return session.hasPrivilege(Privilege.READ)
                    ? rows
                    : rows.thenApply(fetched -> hideRowValues(definition.columns, fetched));
        }
        List<String> searchPath = session.getSearchPath();
        LoopFuture<Void> freshness = session.freshness().readsLatest()
                ? session.token()
                        .awaitReadCut(CutCoverage.READ_CONSISTENCY)
                        .thenCompose(_ -> session.token().awaitNode())
                : session.token().awaitSchema();
        return freshness.thenCompose(_ -> session.schema().committedSchema().read(committed -> {
            LoopFuture<List<Object[]>> rows = new LoopFuture<>();
            session.lane()
                    .loop()
                    .runBlocking(
                            () -> committed.getRows(searchPath, name), rows::complete, rows::completeExceptionally);
            return rows;
        }));
    }

    private static LoopFuture<List<Object[]>> exportCatalog(Session session) {
        long clusterId = session.lane().cluster().metadata().clusterId();
        return CatalogExport.encodeCatalog(session)
                .thenApply(definition -> List.<Object[]>of(createRow(clusterId, definition)));
    }

    /** Lists the last value that any node has reserved. */
    private static LoopFuture<List<Object[]>> listSequences(Session session) {
        List<Object[]> rows = new ArrayList<>();
        return session.schema()
                .committedSchema()
                .read(committed -> Futures.forEach(
                        Iterables.partition(committed.listSequences(), SEQUENCES_PER_REQUEST),
                        batch -> addSequenceRows(session, batch, rows)))
                .thenApply(_ -> rows);
    }

    private static LoopFuture<Void> addSequenceRows(Session session, List<Sequence> sequences, List<Object[]> rows) {
        List<Integer> sequenceIds = sequences.stream().map(Sequence::id).toList();
        return session.cancellation()
                .startOperation(() -> session.lane().controller().fetchSequenceCallCounts(sequenceIds))
                .exceptionallyCompose(failure -> LoopFuture.failedFuture(
                        Futures.hasSqlState(failure, SqlState.UNDEFINED_TABLE)
                                ? new SqlException(
                                        SqlState.SERIALIZATION_FAILURE, "a sequence was dropped concurrently")
                                : failure))
                .thenAccept(counts -> {
                    long[] callCounts = counts.callCounts();
                    for (int i = 0; i < callCounts.length; i++) {
                        Sequence sequence = sequences.get(i);
                        rows.add(
                                createRow(sequence.name(), sequence.findLastValue(callCounts[i]), counts.resetCount()));
                    }
                });
    }

    private static Stream<Object[]> listShards(ClusterView cluster, boolean isConfirmed) {
        Cut cut = cluster.latestCut();
        return cluster.metadata().shards().stream()
                .map(shard -> createRow(
                        shard.groupId(),
                        !isConfirmed || shard.leaderId() == GroupPlacement.NO_LEADER ? null : shard.leaderId(),
                        cut.index(shard.groupId()),
                        Joiner.on(',').join(shard.voters())));
    }

    private static Stream<Object[]> listNodes(ClusterView cluster, boolean isConfirmed) {
        ClusterMetadata metadata = cluster.metadata();
        SetMultimap<Integer, Role> hostedRoles = metadata.listHostedRoles();
        return metadata.nodes().values().stream().map(node -> {
            NodeDescriptor descriptor = node.descriptor();
            HostAndPort sqlAddress = HostAndPort.fromString(descriptor.sqlAddress());
            return createRow(
                    node.nodeId(),
                    sqlAddress.getHost(),
                    sqlAddress.getPortOrDefault(0),
                    node.formatState(isConfirmed),
                    Joiner.on(',').join(descriptor.roles()).toLowerCase(Locale.ROOT),
                    Joiner.on(',').join(hostedRoles.get(node.nodeId())).toLowerCase(Locale.ROOT),
                    descriptor.zone(),
                    node.draining(),
                    descriptor.sqlAddress(),
                    descriptor.httpAddress(),
                    node.isSlow(),
                    descriptor.featureVersions().max());
        });
    }

    private static Stream<Object[]> listInvalidDefinitions(ClusterView cluster) {
        return InvalidDefinition.listAll(cluster.metadata().catalog()).stream()
                .map(invalid -> createRow(invalid.relationName(), invalid.kind(), invalid.name(), invalid.message()));
    }

    private static Stream<Object[]> listChangeFeeds(ClusterView cluster) {
        return cluster.metadata().dataflows().values().stream()
                .map(Dataflow::definition)
                .filter(DataflowDefinition::isChangeFeed)
                .map(feed -> createRow(feed.relationName(), feed.startCut().number()));
    }

    private static Stream<Object[]> listSettings(ClusterView cluster) {
        ClusterMetadata metadata = cluster.metadata();
        Map<String, Integer> values = metadata.settings().toMap();
        values.put("current_staleness_bound_ms", metadata.settings().freshness().boundMillis());
        values.put(FeatureVersion.SETTING_NAME, metadata.catalog().featureVersion());
        return values.entrySet().stream().map(entry -> createRow(entry.getKey(), entry.getValue()));
    }

    private static Stream<Object[]> listPositions(ClusterMetadata metadata, ClusterStatus status) {
        return status.replicas().stream().flatMap(replica -> {
            ReplicaProgress progress = replica.progress();
            Dataflow dataflow = metadata.dataflows().get(progress.dataflowId());
            if (progress.role() != Role.VIEW
                    || dataflow == null
                    || dataflow.state() != Dataflow.State.ACTIVE
                    || !dataflow.definition().maintainsIndex()) {
                return Stream.empty();
            }
            String name = getRelationName(metadata, dataflow);
            return IntStream.range(0, replica.appliedIndexes().length)
                    .mapToObj(shardId -> createRow(
                            name,
                            progress.partition(),
                            replica.nodeId(),
                            progress.appliedCut(),
                            shardId,
                            replica.appliedIndexes()[shardId],
                            replica.lagMillis(),
                            dataflow.id()));
        });
    }

    private static Stream<Object[]> listBuilds(ClusterMetadata metadata, ClusterStatus status) {
        ImmutableListMultimap<Long, ClusterStatus.Replica> replicas =
                Multimaps.index(status.replicas(), replica -> replica.progress().dataflowId());
        return metadata.dataflows().values().stream()
                .filter(dataflow -> dataflow.definition().maintainsIndex())
                .map(dataflow -> {
                    List<ClusterStatus.Replica> withShared = new ArrayList<>(replicas.get(dataflow.id()));
                    dataflow.definition().listSharedIds().forEach(id -> withShared.addAll(replicas.get(id)));
                    Collection<ReplicaProgress> leadingReplicas = replicas.get(dataflow.id()).stream()
                            .map(ClusterStatus.Replica::progress)
                            .filter(progress -> progress.role() == Role.PROJECTOR)
                            .collect(Collectors.toMap(
                                    ReplicaProgress::partition,
                                    progress -> progress,
                                    BinaryOperator.maxBy(Comparator.comparingLong(ReplicaProgress::rowsDone))))
                            .values();
                    return createRow(
                            getRelationName(metadata, dataflow),
                            dataflow.id(),
                            dataflow.state(),
                            leadingReplicas.stream()
                                    .mapToLong(ReplicaProgress::rowsDone)
                                    .sum(),
                            leadingReplicas.stream()
                                    .mapToLong(ReplicaProgress::rowsTotal)
                                    .sum(),
                            describeFailure(withShared),
                            describeReadError(dataflow, withShared),
                            replicas.get(dataflow.id()).stream()
                                    .mapToLong(replica -> replica.progress().readCost())
                                    .sum());
                });
    }

    private static Stream<Object[]> listBuildProgress(ClusterMetadata metadata, ClusterStatus status) {
        return status.replicas().stream().flatMap(replica -> {
            ReplicaProgress progress = replica.progress();
            Dataflow dataflow = metadata.dataflows().get(progress.dataflowId());
            if (dataflow == null
                    || dataflow.state() != Dataflow.State.BUILDING
                    || !dataflow.definition().maintainsIndex()) {
                return Stream.empty();
            }
            boolean isDone = progress.appliedCut() != ReplicaProgress.NO_CUT;
            boolean isProjector = progress.role() == Role.PROJECTOR;
            return Stream.<Object[]>of(createRow(
                    getRelationName(metadata, dataflow),
                    dataflow.id(),
                    progress.role(),
                    progress.partition(),
                    replica.nodeId(),
                    isProjector || !isDone ? progress.rowsDone() : null,
                    isProjector ? progress.rowsTotal() : null,
                    isDone));
        });
    }

    private static @Nullable String describeReadError(Dataflow dataflow, List<ClusterStatus.Replica> replicas) {
        if (dataflow.state() != Dataflow.State.ACTIVE) {
            return null;
        }
        List<ReplicaProgress> readable = replicas.stream()
                .map(ClusterStatus.Replica::progress)
                .filter(progress -> progress.role() == Role.VIEW && progress.appliedCut() != ReplicaProgress.NO_CUT)
                .toList();
        if (readable.stream().mapToInt(ReplicaProgress::partition).distinct().count()
                < dataflow.viewNodeIds().size()) {
            return "a partition has no live replica";
        }
        return readable.stream().anyMatch(ReplicaProgress::hasRowErrors) ? "an expression fails for some rows" : null;
    }

    private static @Nullable String describeFailure(List<ClusterStatus.Replica> replicas) {
        for (ClusterStatus.Replica replica : replicas) {
            SqlError failure = replica.progress().failure();
            if (failure != null) {
                return "node " + replica.nodeId() + ": " + failure.message();
            }
        }
        return null;
    }

    private static Stream<Object[]> listAudits(ClusterMetadata metadata, ClusterStatus status) {
        return status.audits().stream()
                .map(audit -> createRow(
                        audit.viewName(),
                        audit.cut(),
                        audit.rowCount(),
                        audit.mismatchCount(),
                        DateTimes.fromUnixMicros(audit.finishedAtMicros()),
                        audit.detail(),
                        isCurrent(metadata, audit)));
    }

    /** Returns whether {@code audit} covered a generation that still serves reads under the same name. */
    private static boolean isCurrent(ClusterMetadata metadata, AuditRecord audit) {
        return metadata.dataflows().listByRelation(audit.relationId()).stream()
                .anyMatch(dataflow -> dataflow.state() == Dataflow.State.ACTIVE
                        && dataflow.isReadableAt(audit.cut())
                        && getRelationName(metadata, dataflow).equals(audit.viewName()));
    }

    private static String getRelationName(ClusterMetadata metadata, Dataflow dataflow) {
        CatalogObject relation =
                metadata.catalog().findRelation(dataflow.definition().relationId());
        return relation == null ? dataflow.definition().relationName() : relation.name();
    }

    /** Defines a view that stays readable while the controller is unavailable. */
    private static Definition defineLocal(String columns, Function<ClusterView, Stream<Object[]>> rows) {
        return new Definition(
                parseColumns(columns),
                session -> LoopFuture.completedFuture(
                        rows.apply(session.lane().cluster()).toList()));
    }

    /** Like {@link #defineLocal}, for rows that depend on {@link ClusterView#isStatusConfirmed}. */
    private static Definition defineStatus(String columns, BiFunction<ClusterView, Boolean, Stream<Object[]>> rows) {
        return new Definition(parseColumns(columns), session -> {
            ClusterView cluster = session.lane().cluster();
            boolean isConfirmed =
                    cluster.isStatusConfirmed(session.lane().loop().nowNanos());
            return LoopFuture.completedFuture(rows.apply(cluster, isConfirmed).toList());
        });
    }

    private static Definition defineRemote(
            String columns, BiFunction<ClusterMetadata, ClusterStatus, Stream<Object[]>> rows) {
        return new Definition(
                parseColumns(columns),
                session -> session.cancellation()
                        .startOperation(session.lane().controller()::fetchStatus)
                        .thenApply(status -> rows.apply(session.lane().cluster().metadata(), status)
                                .toList()));
    }

    private static List<Object[]> hideRowValues(List<ResultColumn> columns, List<Object[]> rows) {
        for (int column = 0; column < columns.size(); column++) {
            if (COLUMNS_WITH_ROW_VALUES.contains(columns.get(column).name())) {
                for (Object[] row : rows) {
                    row[column] = row[column] == null ? null : "<insufficient privilege>";
                }
            }
        }
        return rows;
    }

    private static List<ResultColumn> parseColumns(String declarations) {
        return Splitter.on(", ").withKeyValueSeparator(' ').split(declarations).entrySet().stream()
                .map(column -> ResultColumn.of(column.getKey(), TypeNames.resolve(column.getValue(), List.of())))
                .toList();
    }

    static Object[] createRow(@Nullable Object... values) {
        return Arrays.stream(values)
                .map(value -> switch (value) {
                    case Integer number -> number.longValue();
                    case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
                    case null, default -> value;
                })
                .toArray();
    }
}
