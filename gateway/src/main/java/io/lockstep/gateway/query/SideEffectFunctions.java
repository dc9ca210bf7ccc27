package io.lockstep.gateway.query;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.math.LongMath;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.SequenceCache;
import io.lockstep.gateway.session.SequenceValues;
import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.type.Jsonb;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that change the session or the cluster, and may have to wait. */
final class SideEffectFunctions {
    private static final String VOID = "";

    interface Implementation {
        LoopFuture<?> call(Session session, Object[] arguments);
    }

    private SideEffectFunctions() {}

    static @Nullable Implementation find(String name) {
        return switch (name) {
            case "set_config" -> SideEffectFunctions::setConfig;
            case "nextval" -> SideEffectFunctions::advanceSequence;
            case "lockstep.verify" -> SideEffectFunctions::verifyRelation;
            case "lockstep.wait_for_lsn" ->
                (session, lsn) ->
                        new SourceLsnWait(session, (String) lsn[0]).awaitLsn().thenApply(_ -> VOID);
            case "setval" -> SideEffectFunctions::setSequence;
            case "pg_sequence_last_value" -> SideEffectFunctions::fetchLastValue;
            case "currval", "lastval" -> SideEffectFunctions::getCurrentValue;
            case "pg_advisory_lock", "pg_advisory_xact_lock" ->
                (session, key) -> session.getAdvisoryLocks()
                        .lock(Arrays.toString(key), name.contains("xact"))
                        .thenApply(_ -> VOID);
            case "pg_try_advisory_lock", "pg_try_advisory_xact_lock" ->
                (session, key) -> session.getAdvisoryLocks().tryLock(Arrays.toString(key), name.contains("xact"));
            case "pg_advisory_unlock" ->
                (session, key) -> session.getAdvisoryLocks().unlock(Arrays.toString(key));
            case "pg_advisory_unlock_all" ->
                (session, _) -> session.getAdvisoryLocks().releaseSessionLocks().thenApply(_ -> VOID);
            case "pg_cancel_backend", "pg_terminate_backend" ->
                (session, arguments) ->
                        ActivityViews.sendSignal(session, (long) arguments[0], name.equals("pg_terminate_backend"));
            case "pg_stat_statements_reset" ->
                (session, _) -> ActivityViews.resetStatements(session).thenApply(_ -> VOID);
            case "pg_sleep" ->
                (session, seconds) -> session.sleep(
                                (long) (Math.clamp((double) seconds[0], 0, Integer.MAX_VALUE) * 1e9))
                        .thenApply(_ -> VOID);
            default -> null;
        };
    }

    /** Releases the lock, if any, that a call has taken without the client learning of it. */
    static void undoCall(Session session, String name, Object[] arguments, @Nullable Object result) {
        if (name.equals("pg_advisory_lock")
                || (name.equals("pg_try_advisory_lock") && result instanceof Boolean isAcquired && isAcquired)) {
            session.getAdvisoryLocks().undoLock(Arrays.toString(arguments));
        }
    }

    private static LoopFuture<String> setConfig(Session session, Object[] arguments) {
        if (!(arguments[0] instanceof String name)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
        }
        session.parameters().set(name, (String) arguments[1], arguments[2] instanceof Boolean isLocal && isLocal);
        return LoopFuture.completedFuture(session.parameters().get(name));
    }

    private static LoopFuture<String> verifyRelation(Session session, Object[] arguments) {
        session.checkAccess(Privilege.ADMIN, "lockstep.verify()");
        int relationId = (int) (long) arguments[0];
        if (!AuditPlacement.listRelationIds(session.lane().cluster().metadata()).contains(relationId)) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "lockstep.verify() requires a view, or a table with an index that does not start with its shard key");
        }
        return session.cancellation()
                .<AuditRecord>start(result ->
                        session.lane().audits().verifyRelation(relationId, result::complete, Futures.failing(result)))
                .thenApply(audit -> Jsonb.format(JsonNodeFactory.instance
                        .objectNode()
                        .put("view_name", audit.viewName())
                        .put("cut", audit.cut())
                        .put("row_count", audit.rowCount())
                        .put("mismatch_count", audit.mismatchCount())
                        .put("detail", audit.detail())));
    }

    private static LoopFuture<Long> advanceSequence(Session session, Object[] arguments) {
        session.checkAccess(
                Privilege.WRITE,
                session.hasPrivilege(Privilege.WRITE) ? List.of() : List.of(chooseNextValueGrant(session, arguments)),
                "nextval()");
        return useSequence(
                session,
                arguments,
                sequence -> publishSequence(session, sequence).thenCompose(_ -> takeNextValue(session, sequence)));
    }

    /** Returns a grant of the user that allows {@code nextval}, or else the usual one. INSERT allows it for a column's sequence. */
    private static Grant chooseNextValueGrant(Session session, Object[] arguments) {
        Sequence sequence = getSequence(session, arguments);
        return Stream.of(
                        new Grant(sequence.ownerTableId(), Grant.Operation.INSERT),
                        new Grant(sequence.id(), Grant.Operation.UPDATE))
                .filter(session::isAllowed)
                .findFirst()
                .orElse(new Grant(sequence.id(), Grant.Operation.USAGE));
    }

    /** Runs {@code action} on the sequence of {@code arguments}, once no other transaction has changed it provisionally. */
    private static LoopFuture<Long> useSequence(
            Session session, Object[] arguments, Function<Sequence, LoopFuture<Long>> action) {
        TableLock conflict = findSequenceConflict(session, arguments);
        if (conflict != null) {
            return awaitSameSequence(session, conflict, arguments)
                    .thenCompose(_ -> useSequence(session, arguments, action));
        }
        Sequence sequence = getSequence(session, arguments);
        Catalog catalog = session.lane().cluster().metadata().catalog();
        return action.apply(sequence).exceptionallyCompose(failure -> {
            if (!Futures.hasSqlState(failure, SqlState.UNDEFINED_TABLE)
                    || catalog.findSequenceByCounter(sequence.getCounterId()) == null) {
                return LoopFuture.failedFuture(failure);
            }
            // The controller has a newer catalog, whose drop or restart may still be rolled back.
            return session.awaitCatalogAfter(catalog.version()).thenCompose(newer -> {
                if (newer.findSequence(sequence.id()) == null && findSequenceConflict(session, arguments) == null) {
                    throw new SqlException(ShardResult.STALE_PLAN);
                }
                return useSequence(session, arguments, action);
            });
        });
    }

    private static LoopFuture<Long> takeNextValue(Session session, Sequence sequence) {
        SequenceCache cache = sequence.isOrdered()
                ? session.sequenceValues().getRequestRanges()
                : session.lane().resources().sequences();
        long nowNanos = session.lane().loop().nowNanos();
        long callCount = cache.takeCallCount(sequence.getCounterId(), nowNanos);
        if (callCount >= 0) {
            return LoopFuture.completedFuture(recordValue(session, sequence, sequence.getValue(callCount)));
        }
        int rangeSize = cache.chooseRangeSize(sequence.getCounterId());
        return session.cancellation()
                .startOperation(
                        () -> session.lane().controller().allocateSequenceRange(sequence.getCounterId(), rangeSize))
                .thenApply(first -> {
                    cache.addRange(sequence.getCounterId(), first, rangeSize, nowNanos);
                    return recordValue(session, sequence, sequence.getValue(first));
                });
    }

    private static LoopFuture<Long> setSequence(Session session, Object[] arguments) {
        session.checkAccess(
                Privilege.WRITE, List.of(new Grant((int) (long) arguments[0], Grant.Operation.UPDATE)), "setval()");
        return useSequence(session, arguments, sequence -> setValue(session, sequence, arguments));
    }

    private static LoopFuture<Long> setValue(Session session, Sequence sequence, Object[] arguments) {
        long value = (long) arguments[1];
        if (value < sequence.minValue() || value > sequence.maxValue()) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "setval: value " + value + " is out of bounds for sequence \"" + sequence.name() + "\"");
        }
        boolean isCalled = arguments.length < 3 || (boolean) arguments[2];
        long callCount = LongMath.saturatedAdd(sequence.computeCallCount(value), isCalled ? 1 : 0);
        return publishSequence(session, sequence)
                .thenCompose(_ -> session.cancellation()
                        .startOperation(() ->
                                session.lane().controller().setSequenceCallCount(sequence.getCounterId(), callCount)))
                .thenRun(session.sequenceValues()::discardRequestRanges)
                .thenCompose(
                        _ -> sequence.isOrdered() ? LoopFuture.DONE : session.sleep(SequenceCache.RANGE_LIFETIME_NANOS))
                .thenApply(_ -> isCalled ? recordValue(session, sequence, value) : value);
    }

    /** Returns the last value that any node has reserved, or null before the first. */
    private static LoopFuture<Long> fetchLastValue(Session session, Object[] arguments) {
        session.checkAccess(
                Privilege.READ,
                List.of(new Grant((int) (long) arguments[0], Grant.Operation.SELECT)),
                "pg_sequence_last_value()");
        return useSequence(
                session,
                arguments,
                sequence -> publishSequence(session, sequence)
                        .thenCompose(_ -> session.cancellation()
                                .startOperation(() ->
                                        session.lane().controller().fetchSequenceCallCounts(List.of(sequence.id()))))
                        .thenApply(counts -> sequence.findLastValue(counts.callCounts()[0])));
    }

    private static LoopFuture<Long> getCurrentValue(Session session, Object[] arguments) {
        SequenceValues values = session.sequenceValues();
        Long value = arguments.length > 0
                ? values.findValue(getSequence(session, arguments).id())
                : values.findLatestValue();
        if (value == null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the current value of the sequence is not yet defined in this session");
        }
        return LoopFuture.completedFuture(value);
    }

    /** Publishes {@code sequence} if the current transaction block has created or restarted it. */
    private static LoopFuture<Void> publishSequence(Session session, Sequence sequence) {
        session.schema().checkNotRenamed(sequence.id());
        return session.schema().hasUnpublishedChanges()
                        && session.schema().getChanges().getBaseCatalog().findSequenceByCounter(sequence.getCounterId())
                                == null
                ? session.schema().getChanges().publishProvisionally()
                : LoopFuture.DONE;
    }

    /** Returns the lock of another transaction that has created, altered or dropped the sequence of {@code arguments}. */
    private static @Nullable TableLock findSequenceConflict(Session session, Object[] arguments) {
        Catalog catalog = session.transaction().getPublishedCatalog();
        int sequenceId = (int) (long) arguments[0];
        return catalog.tableLocks().isEmpty()
                ? null
                : session.schema()
                        .tableLocks()
                        .findConflict(
                                catalog,
                                lock -> lock.undo() != null
                                        && lock.undo().changedIds().contains(sequenceId));
    }

    /** Waits for {@code lock}, and makes the statement start again if the name of its sequence may then denote another. */
    private static LoopFuture<Void> awaitSameSequence(Session session, TableLock lock, Object[] arguments) {
        int sequenceId = (int) (long) arguments[0];
        Sequence bound =
                session.schema().committedSchema().getCatalog().catalog().findSequence(sequenceId);
        return session.schema().tableLocks().awaitRelease(lock).thenRun(() -> {
            Sequence current = session.transaction().getPublishedCatalog().findSequence(sequenceId);
            if (bound != null && (current == null || !current.name().equals(bound.name()))) {
                throw new SqlException(ShardResult.STALE_PLAN);
            }
        });
    }

    private static Sequence getSequence(Session session, Object[] arguments) {
        return session.transaction().getCatalog().getSequence((int) (long) arguments[0]);
    }

    private static long recordValue(Session session, Sequence sequence, long value) {
        session.sequenceValues().putValue(sequence.id(), value);
        return value;
    }
}
