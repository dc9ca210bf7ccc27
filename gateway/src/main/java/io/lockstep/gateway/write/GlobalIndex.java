package io.lockstep.gateway.write;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Streams;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.shard.ConstraintKeys;
import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.ConstraintPlan.EntryAction;
import io.lockstep.protocol.shard.ReportedChange;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the entries of one global unique index, and queues the statements on them. It belongs to one event loop. */
final class GlobalIndex {
    private static final int UNITS_PER_ENTRY = 500;
    private static final int MAX_CALL_BYTES = 256 << 10;
    private static final byte[] NO_PARAMETERS = {};

    /** {@code packedRow} is a row of {@link ConstraintPlan.IndexEntries}. */
    record Entry(ByteKey lockKey, ByteKey packedRow) {}

    /** A call, and the entries that are its rows. */
    record EntryCall(ShardCall call, List<Entry> entries) {}

    /** The plan of one action. */
    final class Statement implements BatchedWrite {
        private final ConstraintPlan plan;
        private final ShardPlan shardPlan;

        private Statement(EntryAction action) {
            plan = new ConstraintPlan.IndexEntries(table.id(), index.id(), action);
            shardPlan = ShardPlan.ofConstraint(catalog, plan);
        }

        @Override
        public ShardPlan shardPlan() {
            return shardPlan;
        }

        @Override
        public ShardPlan replan(Catalog newCatalog) {
            Table current = newCatalog.findTable(table.id());
            if (current == null
                    || current.storageId() != table.storageId()
                    || !current.listGlobalIndexes().contains(index)) {
                throw PreparedWrite.createSchemaChangeError();
            }
            return ShardPlan.ofConstraint(newCatalog, plan);
        }

        @Override
        public ShardPlan replanRemainingRows(Catalog newCatalog) {
            return replan(newCatalog);
        }

        @Override
        public int[] getRemoteParentIds() {
            return new int[0];
        }
    }

    private final Catalog catalog;
    private final Table table;
    private final Index index;
    private final Evaluator[] keys;
    private final Evaluator predicate;
    private final Map<EntryAction, Statement> statements = new EnumMap<>(EntryAction.class);

    GlobalIndex(Catalog catalog, Index index) {
        this.catalog = catalog;
        this.table = catalog.getTable(index.relationId());
        this.index = index;
        keys = ExpressionCompiler.compileAll(index.listKeyValues(table));
        predicate = ExpressionCompiler.compile(Objects.requireNonNullElse(index.predicate(), Expressions.TRUE));
    }

    /** Returns the entry of a table row, or null if a key is null or the predicate is not true. It may run off the loop. */
    @Nullable
    Entry computeEntry(Object @Nullable [] row) {
        WorkMeter.chargeWork(UNITS_PER_ENTRY);
        if (row == null || !Objects.equals(predicate.evaluate(row, EvaluationContext.EMPTY), true)) {
            return null;
        }
        Object[] values = Evaluator.evaluateAll(keys, row, EvaluationContext.EMPTY);
        if (Arrays.stream(values).anyMatch(Objects::isNull)) {
            return null;
        }
        byte[] packedRow = MeteredRows.encodeRow(ObjectArrays.concat((Object) packPrimaryKey(table, row), values));
        return new Entry(ConstraintKeys.forIndexEntry(KeyCodec.encode(values)), new ByteKey(packedRow));
    }

    static byte[] packPrimaryKey(Table table, Object[] row) {
        return RowCodec.encode(
                table.primaryKey().stream().map(column -> row[column]).toArray());
    }

    /** Queues the removals and then the additions of {@code netCounts}, so rows may exchange their keys. The order of the keys prevents deadlocks. */
    LoopFuture<List<ShardCall>> enqueueChanges(Session session, Supplier<Map<Entry, Integer>> netCounts) {
        List<ShardCall> calls = new ArrayList<>();
        return SessionWork.compute(session, () -> groupByAction(netCounts.get()))
                .thenCompose(entriesByAction -> Futures.forEach(
                        List.of(EntryAction.RELEASE, EntryAction.CLAIM),
                        action -> enqueueAction(session, action, entriesByAction.get(action))
                                .thenAccept(added -> added.forEach(entryCall -> calls.add(entryCall.call())))))
                .thenApply(_ -> calls);
    }

    /** Returns 1 for each entry that {@code changes} add, and -1 for each that they remove. It may run off the loop. */
    Map<Entry, Integer> computeNetCounts(List<ReportedChange> changes) {
        Map<Entry, Integer> netCounts = new LinkedHashMap<>();
        for (ReportedChange change : changes) {
            Stream.ofNullable(computeEntry(change.before())).forEach(entry -> netCounts.merge(entry, -1, Integer::sum));
            Stream.ofNullable(computeEntry(change.after())).forEach(entry -> netCounts.merge(entry, 1, Integer::sum));
        }
        return netCounts;
    }

    private static ListMultimap<EntryAction, Entry> groupByAction(Map<Entry, Integer> netCounts) {
        ListMultimap<EntryAction, Entry> entriesByAction = ArrayListMultimap.create();
        netCounts.entrySet().stream()
                .filter(count -> count.getValue() != 0)
                .sorted(Comparator.comparing(count -> count.getKey().lockKey()))
                .forEach(count -> entriesByAction.put(
                        count.getValue() < 0 ? EntryAction.RELEASE : EntryAction.CLAIM, count.getKey()));
        return entriesByAction;
    }

    /** Locks {@code entries}, and returns the packed primary key of the row of each one that exists. */
    LoopFuture<Map<Entry, byte[]>> findOwners(Session session, Collection<Entry> entries) {
        List<Entry> ordered =
                entries.stream().sorted(Comparator.comparing(Entry::lockKey)).toList();
        return enqueueAction(session, EntryAction.FIND, ordered)
                .thenCompose(searches -> session.coordinator().rows().flush().thenApply(_ -> {
                    Map<Entry, byte[]> owners = new HashMap<>();
                    searches.forEach(search -> Streams.forEachPair(
                            search.entries().stream(),
                            search.call().getResult().decodeRows().stream(),
                            (entry, result) -> {
                                if (result[0] instanceof byte[] owner) {
                                    owners.put(entry, owner);
                                }
                            }));
                    return owners;
                }));
    }

    Statement getStatement(EntryAction action) {
        return statements.computeIfAbsent(action, Statement::new);
    }

    /** Queues {@code action} for {@code entries}, in their order, and flushes the transaction whenever that has many calls. */
    LoopFuture<List<EntryCall>> enqueueAction(Session session, EntryAction action, List<Entry> entries) {
        List<EntryCall> calls = new ArrayList<>();
        Iterator<Entry> remaining = entries.iterator();
        return Futures.repeatWhile(remaining::hasNext, () -> {
                    enqueueNextCalls(session, getStatement(action), remaining, calls);
                    return remaining.hasNext() ? session.coordinator().rows().flush() : LoopFuture.DONE;
                })
                .thenApply(_ -> calls);
    }

    private static void enqueueNextCalls(
            Session session, Statement statement, Iterator<Entry> entries, List<EntryCall> calls) {
        ListMultimap<ByteKey, Entry> entriesByPartKey =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        for (long byteCount = 0; byteCount < MAX_CALL_BYTES && entries.hasNext(); ) {
            Entry entry = entries.next();
            entriesByPartKey.put(session.transaction().addKey(entry.lockKey), entry);
            byteCount += entry.packedRow.bytes().length;
        }
        Multimaps.asMap(entriesByPartKey).forEach((partKey, partEntries) -> {
            ByteWriter rows = new ByteWriter();
            partEntries.forEach(entry -> rows.writeLengthPrefixed(entry.packedRow.bytes()));
            ShardCall call =
                    ShardCall.ofWrite(statement.shardPlan, NO_PARAMETERS, rows.toByteArray(), false, statement);
            session.transaction()
                    .enqueue(partKey, session.coordinator().isCommitting() ? call.markDeferredCheck() : call);
            calls.add(new EntryCall(call, partEntries));
        });
    }
}
