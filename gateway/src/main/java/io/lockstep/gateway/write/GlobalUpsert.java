package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Bytes;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.sql.plan.ConstraintErrors;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT whose ON CONFLICT has a global index as an arbiter. The conflicting row may be under any shard key value, so the gateway
 * computes each proposed row, locks its entries, and then sends an INSERT, an UPDATE of the entry's row, or nothing.
 */
final class GlobalUpsert {
    private static final int MAX_BATCH_ROW_COUNT = 4096;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final Table table;
    private final Evaluator[] values;
    private final Evaluator[] checks;
    private final List<GlobalIndex> arbiters;
    private final int maxBatchRowCount;

    // Their parameters are the proposed row, the primary key of the conflicting one, and those of the statement.
    private final PreparedWrite insert;
    private final @Nullable PreparedWrite update;

    private GlobalUpsert(Catalog catalog, WritePlan.Insert plan, List<Index> indexes) {
        table = catalog.getTable(plan.tableId());
        values = ExpressionCompiler.compileAll(plan.values());
        checks = ExpressionCompiler.compileAll(Lists.transform(table.checks(), CheckConstraint::condition));
        arbiters =
                indexes.stream().map(index -> new GlobalIndex(catalog, index)).toList();
        // Otherwise an update could release or claim the entry of a later row.
        maxBatchRowCount = plan.mayChangeColumns(table, indexes.getFirst().getColumns()) ? 1 : MAX_BATCH_ROW_COUNT;
        int width = table.columns().size();
        WritePlan.Insert shifted =
                (WritePlan.Insert) plan.mapExpressions(root -> Expressions.rewrite(root, node -> switch (node) {
                    case Expression.Parameter(int index, SqlType type) ->
                        new Expression.Parameter(width + table.primaryKey().size() + index, type);
                    case Expression.Column(int index, SqlType type)
                    when index >= width -> new Expression.Parameter(index - width, type);
                    default -> node;
                }));
        WritePlan.OnConflict onConflict = requireNonNull(shifted.onConflict());
        List<Expression> row = IntStream.range(0, width)
                .<Expression>mapToObj(column -> new Expression.Parameter(
                        column, table.columns().get(column).type()))
                .toList();
        insert = PreparedWrite.ofPart(
                catalog,
                new WritePlan.Insert(
                        table.id(),
                        row.get(table.getShardKeyColumn()),
                        row,
                        onConflict.arbiterId() == WritePlan.OnConflict.ANY_CONSTRAINT ? onConflict : null,
                        shifted.returning()));
        update = onConflict.assignments().isEmpty()
                ? null
                : PreparedWrite.ofPart(catalog, planUpdate(onConflict, shifted.returning()));
    }

    /** Returns null unless {@code plan} is such an INSERT. */
    static @Nullable GlobalUpsert prepare(Catalog catalog, WritePlan plan) {
        if (!(plan instanceof WritePlan.Insert insert) || insert.onConflict() == null) {
            return null;
        }
        int arbiterId = insert.onConflict().arbiterId();
        List<Index> indexes = catalog.getTable(plan.tableId()).listGlobalIndexes().stream()
                .filter(index -> arbiterId == index.id() || arbiterId == WritePlan.OnConflict.ANY_CONSTRAINT)
                .toList();
        return indexes.isEmpty() ? null : new GlobalUpsert(catalog, insert, indexes);
    }

    Execution start(Session session) {
        return new Execution(session);
    }

    private WritePlan planUpdate(WritePlan.OnConflict onConflict, List<Expression> returning) {
        List<Expression> key = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        for (int column : table.primaryKey()) {
            SqlType type = table.columns().get(column).type();
            key.add(new Expression.Parameter(table.columns().size() + key.size(), type));
            conjuncts.add(new Expression.Comparison(
                    ComparisonOperator.EQUAL, new Expression.Column(column, type), key.getLast()));
        }
        conjuncts.add(onConflict.condition());
        return new WritePlan.Update(
                table.id(),
                key.getFirst(),
                Expressions.combineConjuncts(conjuncts),
                onConflict.assignments(),
                returning);
    }

    /** PostgreSQL checks a proposed row even if it conflicts, in which case no shard gets it. */
    private void checkRow(Object[] row, StatementContext context) {
        for (int column : table.listNotNullColumns()) {
            if (row[column] == null) {
                throw ConstraintErrors.createNotNullViolation(table, column, row, context.getTimeZone());
            }
        }
        for (int index = 0; index < checks.length; index++) {
            if (checks[index].evaluate(row, context) instanceof Boolean isSatisfied && !isSatisfied) {
                throw ConstraintErrors.createCheckViolation(
                        table, table.checks().get(index), row, context.getTimeZone());
            }
        }
    }

    /** {@code entries} has an element, perhaps null, for each arbiter. */
    private record ProposedRow(
            byte[] packedRow, byte[] primaryKey, byte[] parameters, List<GlobalIndex.@Nullable Entry> entries) {
        Stream<ByteKey> streamLockKeys() {
            return entries.stream().filter(Objects::nonNull).map(GlobalIndex.Entry::lockKey);
        }
    }

    /** One execution. It handles rows in batches, within which no two have the same entry. */
    final class Execution {
        private final Session session;
        private final List<ShardCall> calls = new ArrayList<>();
        private final List<ProposedRow> batch = new ArrayList<>();
        private final Set<ByteKey> batchLockKeys = new HashSet<>();

        /** The packed primary keys of the rows that DO UPDATE must not affect again. */
        private final Set<ByteKey> affectedKeys = new HashSet<>();

        private long batchBytes;
        private long rowCount;

        private Execution(Session session) {
            this.session = session;
        }

        /** {@code parameters} are those of the write plan. Wait for the result before the next call. */
        LoopFuture<Void> addRow(byte[] parameters) {
            return SessionWork.compute(session, () -> MeteredRows.decodeRow(parameters, 0, parameters.length))
                    .thenCompose(decoded -> {
                        StatementContext context = new StatementContext(session, decoded);
                        return context.evaluate(() -> proposeRow(context, parameters));
                    })
                    .thenCompose(row -> {
                        rowCount++;
                        boolean endsBatch = batch.size() == maxBatchRowCount
                                || batchBytes > MAX_BATCH_BYTES
                                || row.streamLockKeys().anyMatch(batchLockKeys::contains);
                        return (endsBatch ? writeBatch() : LoopFuture.DONE).thenRun(() -> {
                            batch.add(row);
                            batchBytes += row.packedRow.length + parameters.length;
                            row.streamLockKeys().forEach(batchLockKeys::add);
                        });
                    });
        }

        LoopFuture<WriteOutcome> finish() {
            return writeBatch()
                    .thenCompose(_ -> session.transaction().constraints().runHeldChecks())
                    .thenApply(_ -> new CombinedOutcome(calls, 0));
        }

        private ProposedRow proposeRow(StatementContext context, byte[] parameters) {
            Object[] row = Evaluator.evaluateAll(values, new Object[0], context);
            checkRow(row, context);
            return new ProposedRow(
                    MeteredRows.encodeRow(row),
                    GlobalIndex.packPrimaryKey(table, row),
                    parameters,
                    arbiters.stream().map(index -> index.computeEntry(row)).toList());
        }

        private LoopFuture<Void> writeBatch() {
            List<ProposedRow> rows = List.copyOf(batch);
            batch.clear();
            batchLockKeys.clear();
            batchBytes = 0;
            session.recordProgress();
            return session.transaction()
                    .isolation()
                    .runUnrestricted(() -> findOwners(rows).thenCompose(owners -> writeRows(rows, owners)));
        }

        /** Locks the entries of {@code rows}, and returns the packed primary key of the conflicting row for each row that has one. */
        private LoopFuture<Map<ProposedRow, byte[]>> findOwners(List<ProposedRow> rows) {
            Map<ProposedRow, byte[]> owners = new HashMap<>();
            return Futures.forEach(ContiguousSet.closedOpen(0, arbiters.size()), arbiterIndex -> {
                        Map<GlobalIndex.Entry, ProposedRow> rowsByEntry = new HashMap<>();
                        rows.forEach(row -> Stream.ofNullable(row.entries.get(arbiterIndex))
                                .forEach(entry -> rowsByEntry.put(entry, row)));
                        return arbiters.get(arbiterIndex)
                                .findOwners(session, rowsByEntry.keySet())
                                .thenAccept(found ->
                                        found.forEach((entry, owner) -> owners.put(rowsByEntry.get(entry), owner)));
                    })
                    .thenApply(_ -> owners);
        }

        private LoopFuture<Void> writeRows(List<ProposedRow> rows, Map<ProposedRow, byte[]> owners) {
            ListMultimap<PreparedWrite, ShardCall> callsByWrite =
                    MultimapBuilder.linkedHashKeys().arrayListValues().build();
            Map<ByteKey, ShardCall> callsByPrimaryKey = new LinkedHashMap<>();
            if (rowCount > 1 && insert.referencesOwnTable()) {
                // A row may reference one that a later batch, or the other kind of write, adds.
                session.transaction().constraints().holdChecks();
                DeferredReferences.postponeKeys(session, table);
            }
            RowCalls statement = new RowCalls(session, insert);
            return Futures.forEach(rows, row -> {
                        byte[] owner = owners.get(row);
                        PreparedWrite write = owner == null ? insert : update;
                        if (write == null) {
                            return LoopFuture.DONE;
                        }
                        ByteKey primaryKey = new ByteKey(owner == null ? row.primaryKey : owner);
                        if (owner != null && affectedKeys.contains(primaryKey)) {
                            throw new SqlException(WritePlan.OnConflict.DUPLICATE_ROW);
                        }
                        return statement
                                .enqueueRow(write, Bytes.concat(row.packedRow, primaryKey.bytes(), row.parameters))
                                .thenAccept(call -> {
                                    calls.add(call);
                                    callsByWrite.put(write, call);
                                    callsByPrimaryKey.put(primaryKey, call);
                                });
                    })
                    .thenCompose(_ -> statement.finishStatement())
                    .thenCompose(_ -> {
                        if (update != null) {
                            affectedKeys.addAll(Maps.filterValues(callsByPrimaryKey, call -> call.countRows() > 0)
                                    .keySet());
                        }
                        return Futures.forEach(
                                callsByWrite.keySet(),
                                write -> write.enforcer()
                                        .enforceOnCalls(session, callsByWrite.get(write))
                                        .thenAccept(calls::addAll));
                    });
        }
    }
}
