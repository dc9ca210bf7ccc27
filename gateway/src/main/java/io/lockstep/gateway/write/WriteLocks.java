package io.lockstep.gateway.write;

import io.lockstep.gateway.query.LockedRows;
import io.lockstep.gateway.query.PreparedQuery;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.List;

/** Locks the shard key values of a write before its source and subqueries read the rows under them. */
final class WriteLocks {
    /** A statement with more values locks each one only when it writes it. */
    private static final long MAX_KEY_COUNT = 64;

    private final Catalog catalog;
    private final PreparedQuery keyQuery;
    private final List<Table> tables = new ArrayList<>();

    WriteLocks(Catalog catalog, Command.Write command, Plan keys) {
        this.catalog = catalog;
        keyQuery = new PreparedQuery(
                catalog, new Plan.Limit(keys, new Expression.Literal(MAX_KEY_COUNT + 1, SqlType.BIGINT), null));
        tables.add(catalog.getTable(command.plan().tableId()));
        tables.addAll(LockedRows.listScannedTables(new Plan.Project(
                command.source() == null ? Plans.SINGLE_ROW : command.source(), command.computedParameters())));
    }

    LoopFuture<Void> acquireLocks(Session session, Object[] parameters) {
        return keyQuery.collectRows(session, parameters)
                .thenCompose(rows -> SessionWork.compute(session, () -> encodeKeys(rows)))
                .thenCompose(keys -> {
                    if (!canLockKeys(session, keys)) {
                        return LoopFuture.DONE;
                    }
                    // In a block the application chooses the order. Outside, key order prevents deadlocks.
                    List<ByteKey> orderedKeys = session.coordinator().isInBlock()
                            ? keys
                            : keys.stream().sorted().toList();
                    return LockedRows.lockTables(session, catalog, tables, orderedKeys);
                });
    }

    private static List<ByteKey> encodeKeys(List<Object[]> rows) {
        return rows.stream()
                .filter(row -> row[0] != null)
                .map(row -> new ByteKey(KeyCodec.encodeValue(row[0])))
                .toList();
    }

    /** Without {@code per_key}, a second value is an error only if the statement has a row for it. */
    private static boolean canLockKeys(Session session, List<ByteKey> keys) {
        return session.settings().isPerKey()
                ? keys.size() <= MAX_KEY_COUNT
                : keys.size() == 1 && !session.coordinator().rows().isAdditionalKey(keys.getFirst());
    }
}
