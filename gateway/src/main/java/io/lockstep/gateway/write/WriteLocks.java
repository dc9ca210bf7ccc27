package io.lockstep.gateway.write;

import io.lockstep.gateway.query.LockedRows;
import io.lockstep.gateway.query.PreparedQuery;
import io.lockstep.gateway.query.ScannedKeys;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The prepared parts of a {@link LockingWrite}. */
final class WriteLocks {
    /** A statement with more values locks each one only when it writes it. */
    static final long MAX_KEY_COUNT = 64;

    private final Catalog catalog;
    private final Table table;
    private final PreparedQuery reads;
    private final @Nullable PreparedQuery keyQuery;
    private final boolean isNamed;

    /** {@code reads} is the source of the write to {@code table}, or the query for its computed parameters. */
    WriteLocks(Catalog catalog, Table table, PreparedQuery reads, Command.LockKeys keys) {
        this.catalog = catalog;
        this.table = table;
        this.reads = reads;
        this.isNamed = keys.isNamed();
        Expression limit = new Expression.Literal(MAX_KEY_COUNT + 1, SqlType.BIGINT);
        keyQuery = keys.query() == null ? null : new PreparedQuery(catalog, new Plan.Limit(keys.query(), limit, null));
    }

    boolean isNamed() {
        return isNamed;
    }

    /** Returns the values to lock in the first attempt, or none if there are over {@link #MAX_KEY_COUNT}. */
    LoopFuture<List<ByteKey>> findKeys(Session session, Object[] parameters) {
        return keyQuery == null
                ? LoopFuture.completedFuture(List.of())
                : keyQuery.collectRows(session, parameters)
                        .thenCompose(rows -> SessionWork.compute(session, () -> encodeKeys(rows)));
    }

    LoopFuture<ScannedKeys> evaluateScannedKeys(Session session, Object[] parameters) {
        return reads.evaluateScannedKeys(new StatementContext(session, parameters));
    }

    /** The reads add their own tables to the same request, so that it takes all locks under a value at once. */
    void enqueueLocks(Session session, List<ByteKey> keys) {
        LockedRows.enqueueLocks(session, catalog, table, keys);
    }

    private static List<ByteKey> encodeKeys(List<Object[]> rows) {
        return rows.size() > MAX_KEY_COUNT
                ? List.of()
                : rows.stream()
                        .map(row -> new ByteKey(KeyCodec.encodeValue(row[0])))
                        .toList();
    }
}
