package io.lockstep.gateway.write;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.shard.ReportedChange;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.GlobalConstraints.Reference;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parents of a foreign key to unique columns. A child's transaction takes the lock that a removal of the parent's key needs too: that
 * of the entry of a global index, or else that of the parent's shard key value. So such a removal needs no fence.
 */
final class UniqueParents {
    private static final int UNITS_PER_KEY = 500;

    private UniqueParents() {}

    /** Returns the distinct keys that {@code changes} give to children, in the order of their encoding. It may run off the loop. */
    static List<List<Object>> listNewKeys(Catalog catalog, Reference reference, List<ReportedChange> changes) {
        Map<ByteKey, List<Object>> keys = new TreeMap<>();
        for (ReportedChange change : changes) {
            WorkMeter.chargeWork(UNITS_PER_KEY);
            Object[] key = selectKey(catalog, reference, change.after());
            if (key != null && !Arrays.deepEquals(key, selectKey(catalog, reference, change.before()))) {
                keys.put(new ByteKey(KeyCodec.encode(key)), List.of(key));
            }
        }
        return List.copyOf(keys.values());
    }

    /** Locks {@code keys}, and returns those that no parent has. */
    static LoopFuture<List<List<Object>>> findMissingKeys(
            Session session, Catalog catalog, Reference reference, List<List<Object>> keys) {
        Table parent = catalog.getTable(reference.key().parentTableId());
        Index index = reference.key().getUniqueIndex(parent);
        if (!parent.isGlobal(index)) {
            return findMissingRows(session, catalog, reference, keys);
        }
        GlobalIndex entries = new GlobalIndex(catalog, index);
        return SessionWork.compute(
                        session,
                        () -> Maps.uniqueIndex(
                                keys,
                                key -> Objects.requireNonNull(entries.computeEntry(ReferentialActions.expandKey(
                                        parent, reference.key().uniqueColumns(), key.toArray())))))
                .thenCompose(keysByEntry -> entries.findOwners(session, keysByEntry.keySet())
                        .thenApply(
                                owners -> List.copyOf(Maps.filterKeys(keysByEntry, entry -> !owners.containsKey(entry))
                                        .values())));
    }

    private static LoopFuture<List<List<Object>>> findMissingRows(
            Session session, Catalog catalog, Reference reference, List<List<Object>> keys) {
        ShardCall.Replanner planner = current -> ShardPlan.ofQuery(
                current,
                Objects.requireNonNull(
                        ScanQuery.match(ReferentialActions.createStatements(current, reference, /* isDeletion= */ true)
                                .planParentLookup())));
        ShardPlan plan = planner.replan(catalog);
        ForeignKey foreignKey = reference.key();
        int shardKeyPosition = foreignKey
                .uniqueColumns()
                .indexOf(catalog.getTable(foreignKey.parentTableId()).getShardKeyColumn());
        RowParticipant rows = session.coordinator().rows();
        Map<ShardCall, List<Object>> keysByCall = new LinkedHashMap<>();
        return Futures.forEach(keys, key -> {
                    byte[] shardKey = KeyCodec.encodeValue(key.get(shardKeyPosition));
                    // Unlike a query, such a call keeps its lock until the commit.
                    ShardCall call = ShardCall.ofDeferredCheck(plan, RowCodec.encode(key.toArray()), planner);
                    call.setShardKey(shardKey);
                    session.transaction().enqueue(new ByteKey(shardKey), call);
                    keysByCall.put(call, key);
                    return rows.isQueueFull() ? rows.flush() : LoopFuture.DONE;
                })
                .thenCompose(_ -> rows.flush())
                .thenApply(_ -> List.copyOf(Maps.filterKeys(keysByCall, call -> call.countRows() == 0)
                        .values()));
    }

    /** Returns the key of a child row as its parent stores it, or null if the row needs no parent. */
    private static Object @Nullable [] selectKey(Catalog catalog, Reference reference, Object @Nullable [] row) {
        ForeignKey foreignKey = reference.key();
        if (row == null || foreignKey.columns().stream().anyMatch(column -> row[column] == null)) {
            return null;
        }
        Table child = catalog.getTable(reference.childTableId());
        Table parent = catalog.getTable(foreignKey.parentTableId());
        Object[] key = new Object[foreignKey.columns().size()];
        Arrays.setAll(key, position -> {
            Object value = row[foreignKey.columns().get(position)];
            return foreignKey.ignoresTrailingSpaces(position, child, parent)
                    ? CharMatcher.is(' ').trimTrailingFrom((String) value)
                    : value;
        });
        return key;
    }
}
