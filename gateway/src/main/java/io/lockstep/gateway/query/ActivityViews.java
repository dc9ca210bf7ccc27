package io.lockstep.gateway.query;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.activity.ActivityMessage;
import io.lockstep.protocol.activity.SessionStatus;
import io.lockstep.protocol.activity.StatementTotals;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.rpc.RpcRequest;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.system.SystemCatalog;
import io.lockstep.sql.type.DateTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's views and functions with which an operator sees and stops the sessions of all nodes. */
final class ActivityViews {
    static final String ACTIVITY_COLUMNS =
            "datid oid, datname name, pid int4, leader_pid int4, usesysid oid, usename name, application_name text, "
                    + "client_addr text, client_hostname text, client_port int4, backend_start timestamptz, xact_start timestamptz, "
                    + "query_start timestamptz, state_change timestamptz, wait_event_type text, wait_event text, state text, "
                    + "query text, backend_type text, node_id int4";
    static final String LOCK_COLUMNS =
            "locktype text, database oid, relation oid, page int4, tuple int2, virtualxid text, transactionid text, "
                    + "classid oid, objid oid, objsubid int2, pid int4, mode text, granted bool";
    static final String STATEMENT_COLUMNS =
            "userid oid, dbid oid, queryid int8, query text, calls int8, total_exec_time float8, "
                    + "max_exec_time float8, mean_exec_time float8, rows int8";
    static final String TRAFFIC_COLUMNS =
            "node_id int4, read_count int8, read_p50_ms float8, read_p99_ms float8, write_count int8, write_p50_ms float8, write_p99_ms float8";

    private static final String HIDDEN_QUERY = "<insufficient privilege>";
    private static final double NANOS_PER_MILLISECOND = 1e6;

    private ActivityViews() {}

    static LoopFuture<List<Object[]>> listActivity(Session session) {
        return fetchSessions(session)
                .thenApply(sessions -> sessions.stream()
                        .map(status -> describeActivity(session, status))
                        .toList());
    }

    static LoopFuture<List<Object[]>> listLocks(Session session) {
        return fetchSessions(session).thenApply(sessions -> {
            Catalog catalog = session.lane().cluster().metadata().catalog();
            List<Object[]> rows = new ArrayList<>();
            for (SessionStatus status : sessions) {
                status.lockedTableIds()
                        .forEach(id -> rows.add(describeRelationLock(status, id, "RowExclusiveLock", true)));
                status.heldLocks().forEach(lock -> rows.addAll(describeLock(catalog, status, lock, true)));
                status.awaitedLocks().forEach(lock -> rows.addAll(describeLock(catalog, status, lock, false)));
            }
            return rows;
        });
    }

    static LoopFuture<List<Object[]>> listStatements(Session session) {
        Map<List<String>, StatementTotals> sums = new LinkedHashMap<>();
        return callAll(
                        session,
                        new ActivityMessage.ListStatements(/* resetsCounters= */ false),
                        response -> StatementTotals.addAll(sums, response.statements()))
                .thenApply(_ -> sums.values().stream()
                        .map(totals -> describeStatement(session, totals))
                        .toList());
    }

    static LoopFuture<List<Object[]>> listTraffic(Session session) {
        List<Object[]> rows = new ArrayList<>();
        return callAll(
                        session,
                        new ActivityMessage.GetTraffic(),
                        traffic -> rows.add(SystemViews.createRow(
                                traffic.nodeId(),
                                traffic.reads().count(),
                                toMillis(traffic.reads().p50Nanos()),
                                toMillis(traffic.reads().p99Nanos()),
                                traffic.writes().count(),
                                toMillis(traffic.writes().p50Nanos()),
                                toMillis(traffic.writes().p99Nanos()))))
                .thenApply(_ -> rows);
    }

    static LoopFuture<Void> resetStatements(Session session) {
        session.checkPrivilege(Privilege.ADMIN, "pg_stat_statements_reset()");
        return callAll(session, new ActivityMessage.ListStatements(/* resetsCounters= */ true), _ -> {});
    }

    /** Returns the process ids of the sessions that hold a lock for which the session {@code processId} waits. */
    static List<Long> listBlockingProcessIds(List<SessionStatus> sessions, long processId) {
        return sessions.stream()
                .filter(waiter -> waiter.processId() == processId
                        && !waiter.awaitedLocks().isEmpty())
                .flatMap(waiter -> sessions.stream().filter(waiter::waitsFor))
                .map(holder -> (long) holder.processId())
                .toList();
    }

    /** Cancels the statement of the session {@code processId} or ends that session, and returns whether it exists. */
    static LoopFuture<Boolean> sendSignal(Session session, long processId, boolean terminates) {
        ActivityMessage.Signal signal = new ActivityMessage.Signal(
                (int) processId, terminates, session.hasPrivilege(Privilege.ADMIN) ? null : session.user(), null);
        List<ActivityMessage.SignalResult> results = new ArrayList<>();
        return session.cancellation()
                .startOperation(() -> session.lane().activities().sendSignal(signal, results::add))
                .thenApply(silentNodeIds -> {
                    if (results.stream().anyMatch(ActivityMessage.SignalResult::isPermitted)) {
                        return true;
                    }
                    if (results.stream().anyMatch(ActivityMessage.SignalResult::isFound)) {
                        throw new SqlException(
                                SqlState.INSUFFICIENT_PRIVILEGE,
                                "permission denied: session " + processId + " belongs to another user");
                    }
                    if (!silentNodeIds.isEmpty()) {
                        throw new SqlException(
                                SqlState.CANNOT_CONNECT_NOW,
                                "node " + silentNodeIds.getFirst() + ", which serves session " + processId
                                        + ", did not respond");
                    }
                    session.sendWarning(SqlState.WARNING, "PID " + processId + " is not a session of a live node");
                    return false;
                });
    }

    static LoopFuture<List<SessionStatus>> fetchSessions(Session session) {
        List<SessionStatus> sessions = new ArrayList<>();
        return callAll(session, new ActivityMessage.ListSessions(), response -> sessions.addAll(response.sessions()))
                .thenApply(
                        _ -> ImmutableList.sortedCopyOf(Comparator.comparingInt(SessionStatus::processId), sessions));
    }

    /** An operator needs these views most while a node is failing, so a silent node costs only a warning. */
    private static <R extends Message> LoopFuture<Void> callAll(
            Session session, RpcRequest<R> request, Consumer<R> onResponse) {
        return session.cancellation()
                .startOperation(() -> session.lane().activities().callAll(request, onResponse))
                .thenAccept(silentNodeIds -> silentNodeIds.forEach(nodeId -> session.sendWarning(
                        SqlState.WARNING, "node " + nodeId + " did not respond, so the result omits it")));
    }

    private static Object[] describeActivity(Session reader, SessionStatus status) {
        boolean isVisible = isVisible(reader, status.userName());
        HostAndPort client =
                isVisible && status.clientAddress() != null ? HostAndPort.fromString(status.clientAddress()) : null;
        boolean isActive = status.state() == SessionStatus.State.ACTIVE;
        LockId awaitedLock = Iterables.getFirst(status.awaitedLocks(), null);
        return SystemViews.createRow(
                SystemCatalog.DATABASE_OID,
                Session.DATABASE_NAME,
                status.processId(),
                null,
                findRoleOid(reader, status.userName()),
                status.userName(),
                status.applicationName(),
                client == null ? null : client.getHost(),
                null,
                client == null ? null : client.getPort(),
                toTimestamp(status.sessionStartMicros()),
                toTimestamp(status.transactionStartMicros()),
                toTimestamp(status.queryStartMicros()),
                toTimestamp(status.stateChangeMicros()),
                awaitedLock != null ? "Lock" : isActive ? null : "Client",
                awaitedLock != null ? getLockType(awaitedLock) : isActive ? null : "ClientRead",
                formatState(status.state()),
                isVisible ? status.query() : HIDDEN_QUERY,
                "client backend",
                status.nodeId());
    }

    private static String formatState(SessionStatus.State state) {
        return switch (state) {
            case ACTIVE -> "active";
            case IDLE -> "idle";
            case IDLE_IN_TRANSACTION -> "idle in transaction";
            case IDLE_IN_FAILED_TRANSACTION -> "idle in transaction (aborted)";
        };
    }

    private static String getLockType(LockId lock) {
        return switch (lock) {
            case LockId.Rows _ -> "transactionid";
            case LockId.Advisory _ -> "advisory";
            case LockId.Tables _ -> "relation";
        };
    }

    private static List<Object[]> describeLock(Catalog catalog, SessionStatus status, LockId lock, boolean isGranted) {
        return switch (lock) {
            case LockId.Rows(long clientId, long transactionId) ->
                List.<Object[]>of(SystemViews.createRow(
                        getLockType(lock),
                        null,
                        null,
                        null,
                        null,
                        null,
                        Long.toHexString(clientId) + "/" + transactionId,
                        null,
                        null,
                        null,
                        status.processId(),
                        isGranted ? "ExclusiveLock" : "ShareLock",
                        isGranted));
            case LockId.Advisory(String key) -> {
                // PostgreSQL shows one key of 64 bits, or two of 32, as two OIDs.
                long[] parts = Splitter.on(CharMatcher.anyOf("[, ]"))
                        .omitEmptyStrings()
                        .splitToStream(key)
                        .mapToLong(Long::parseLong)
                        .toArray();
                long highBits = parts.length == 1 ? parts[0] >>> Integer.SIZE : parts[0];
                yield List.<Object[]>of(SystemViews.createRow(
                        getLockType(lock),
                        SystemCatalog.DATABASE_OID,
                        null,
                        null,
                        null,
                        null,
                        null,
                        Integer.toUnsignedLong((int) highBits),
                        Integer.toUnsignedLong((int) parts[parts.length - 1]),
                        parts.length,
                        status.processId(),
                        "ExclusiveLock",
                        isGranted));
            }
            case LockId.Tables(UUID ownerId) ->
                catalog.tableLocks().stream()
                        .filter(tableLock -> tableLock.ownerId().equals(ownerId))
                        .flatMap(tableLock -> Stream.of(
                                tableLock.tableIds(),
                                tableLock.pinnedIds(),
                                tableLock.undo() == null
                                        ? List.<Integer>of()
                                        : tableLock.undo().changedIds()))
                        .flatMap(List::stream)
                        .distinct()
                        .map(id -> describeRelationLock(
                                status, id, isGranted ? "AccessExclusiveLock" : "AccessShareLock", isGranted))
                        .toList();
        };
    }

    private static Object[] describeRelationLock(SessionStatus status, int relationId, String mode, boolean isGranted) {
        return SystemViews.createRow(
                "relation",
                SystemCatalog.DATABASE_OID,
                relationId,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                status.processId(),
                mode,
                isGranted);
    }

    private static Object[] describeStatement(Session reader, StatementTotals totals) {
        boolean isVisible = isVisible(reader, totals.userName());
        return SystemViews.createRow(
                findRoleOid(reader, totals.userName()),
                SystemCatalog.DATABASE_OID,
                isVisible
                        ? Hashing.farmHashFingerprint64()
                                .hashUnencodedChars(totals.query())
                                .asLong()
                        : null,
                isVisible ? totals.query() : HIDDEN_QUERY,
                totals.callCount(),
                totals.totalNanos() / NANOS_PER_MILLISECOND,
                totals.maxNanos() / NANOS_PER_MILLISECOND,
                totals.totalNanos() / NANOS_PER_MILLISECOND / totals.callCount(),
                totals.rowCount());
    }

    private static boolean isVisible(Session reader, String userName) {
        return reader.hasPrivilege(Privilege.ADMIN) || reader.user().equals(userName);
    }

    private static @Nullable Long findRoleOid(Session reader, String userName) {
        return SystemCatalog.findRoleOid(reader.lane().cluster().metadata().catalog(), userName);
    }

    private static @Nullable Double toMillis(@Nullable Long nanos) {
        return nanos == null ? null : Double.valueOf(nanos / NANOS_PER_MILLISECOND);
    }

    private static @Nullable Long toTimestamp(long unixMicros) {
        return unixMicros == 0 ? null : DateTimes.fromUnixMicros(unixMicros);
    }
}
