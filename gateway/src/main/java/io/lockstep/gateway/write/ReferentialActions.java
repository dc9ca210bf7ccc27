package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.PreparedQuery;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.session.TransactionConstraints;
import io.lockstep.gateway.session.TransactionConstraints.Step;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.pgwire.PackedParameters;
import io.lockstep.protocol.shard.ConstraintKeys;
import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.ReportedChange;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.analyzer.ReferentialStatements;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.ConstraintErrors;
import io.lockstep.sql.plan.GlobalConstraints.Reference;
import io.lockstep.sql.plan.Plan;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fences the parent keys that one statement has removed, and then changes or checks their children with ordinary statements. It also checks the
 * statement's children of unique columns.
 */
final class ReferentialActions {
    /** Beyond this, a transaction fences whole tables, because every shard keeps and logs each key. */
    private static final long MAX_FENCED_BYTES = 128 << 10;

    private static final int FENCED_KEY_OVERHEAD_BYTES = 32;

    private static final int DEFERRED_KEY_OVERHEAD_BYTES = 100;

    /** Each request of a scan carries the keys of its statement. */
    private static final int MAX_STATEMENT_KEY_BYTES = 128 << 10;

    /** {@code newKey} is null for a deletion. */
    private record RemovedKey(
            ByteKey encoded, List<Object> oldKey, @Nullable List<Object> newKey) {}

    private final Session session;
    private final TransactionConstraints constraints;
    private final List<Step> actions = new ArrayList<>();
    private final List<Step> checks = new ArrayList<>();

    ReferentialActions(Session session) {
        this.session = session;
        this.constraints = session.transaction().constraints();
    }

    /** Fences the keys that {@code changes} remove from the table {@code parentId}, and plans the steps of its {@code references}. */
    LoopFuture<Void> addChanges(
            Catalog catalog, int parentId, List<Reference> references, List<ReportedChange> changes) {
        Table parent = catalog.getTable(parentId);
        return Futures.forEach(
                Multimaps.asMap(Multimaps.index(
                                references, reference -> reference.key().listParentColumns(parent)))
                        .values(),
                group -> addRemovedKeys(catalog, parent, group, changes));
    }

    /** Plans the check of the keys that {@code changes} give to the children of {@code reference}, which is to unique columns. */
    LoopFuture<Void> addChildren(Catalog catalog, Reference reference, List<ReportedChange> changes) {
        return SessionWork.compute(session, () -> UniqueParents.listNewKeys(catalog, reference, changes))
                .thenAccept(keys -> {
                    if (keys.isEmpty()) {
                        return;
                    }
                    if (constraints.isDeferred(reference.childTableId(), reference.key())) {
                        constraints.reserveMemory(keys.stream()
                                .mapToLong(key -> DEFERRED_KEY_OVERHEAD_BYTES + KeyCodec.encode(key.toArray()).length)
                                .sum());
                        deferCheck(reference, () -> checkParents(reference, keys, /* mayLackChildren= */ true));
                    } else {
                        boolean isNested = constraints.isRunningSteps();
                        checks.add(() -> checkParents(reference, keys, isNested || !actions.isEmpty()));
                    }
                });
    }

    /** All {@code references} are to the same columns. */
    private LoopFuture<Void> addRemovedKeys(
            Catalog catalog, Table parent, List<Reference> references, List<ReportedChange> changes) {
        ForeignKey first = references.getFirst().key();
        return SessionWork.compute(session, () -> listRemovedKeys(first.listParentColumns(parent), changes))
                .thenCompose(keys -> {
                    if (keys.isEmpty()) {
                        return LoopFuture.DONE;
                    }
                    references.forEach(reference -> addSteps(catalog, reference, keys));
                    if (!first.referencesPrimaryKey()) {
                        // The search for children must follow the locks on the released entries.
                        return session.coordinator().rows().flush();
                    }
                    boolean hasRemoteChildren = references.stream()
                            .anyMatch(
                                    reference -> !reference.key().isLocal(catalog.getTable(reference.childTableId())));
                    return hasRemoteChildren ? fenceKeys(catalog, parent, keys) : LoopFuture.DONE;
                });
    }

    LoopFuture<Void> run() {
        return constraints.runSteps(actions, checks);
    }

    private static List<RemovedKey> listRemovedKeys(List<Integer> keyColumns, List<ReportedChange> changes) {
        int[] columns = Ints.toArray(keyColumns);
        List<RemovedKey> keys = new ArrayList<>();
        for (ReportedChange change : changes) {
            Object[] before = change.before();
            Object[] after = change.after();
            if (before != null && keyColumns.stream().allMatch(column -> before[column] != null)) {
                byte[] encoded = KeyCodec.encodeColumns(before, columns);
                WorkMeter.chargeWork(100L * encoded.length);
                if (after == null || !Arrays.equals(encoded, KeyCodec.encodeColumns(after, columns))) {
                    keys.add(new RemovedKey(
                            new ByteKey(encoded),
                            selectKey(keyColumns, before),
                            after == null ? null : selectKey(keyColumns, after)));
                }
            }
        }
        return keys;
    }

    private static List<Object> selectKey(List<Integer> keyColumns, Object[] row) {
        return keyColumns.stream().map(column -> row[column]).toList();
    }

    /** The results put the end of each shard's log in the session's token, so later queries see every child that can commit. */
    private LoopFuture<Void> fenceKeys(Catalog catalog, Table parent, List<RemovedKey> keys) {
        RowParticipant rows = session.coordinator().rows();
        long byteCount = keys.stream()
                .mapToLong(key -> FENCED_KEY_OVERHEAD_BYTES + key.encoded.bytes().length)
                .sum();
        byte[] packedKeys = constraints.addFencedBytes(byteCount) > MAX_FENCED_BYTES ? null : packKeys(keys);
        ShardCall.Replanner planner = InternalStatements.createPlanner(new ConstraintPlan.FenceKeys(parent.id()));
        ShardPlan plan = planner.replan(catalog);
        rows.recordRemovedParents();
        return rows.flush().thenCompose(_ -> {
            for (ByteKey key : ConstraintKeys.forEachShard(
                    session.lane().cluster().metadata().shardCount())) {
                session.transaction().enqueue(key, ShardCall.ofWrite(plan, new byte[0], packedKeys, false, planner));
            }
            return rows.flushConcurrently();
        });
    }

    private static byte[] packKeys(List<RemovedKey> keys) {
        ByteWriter output = new ByteWriter();
        keys.forEach(key -> output.writeLengthPrefixed(key.encoded.bytes()));
        return output.toByteArray();
    }

    /** Divides {@code keys} into lists that one statement can have. */
    private static List<List<List<Object>>> createBatches(ReferentialStatements statements, List<List<Object>> keys) {
        if (!statements.acceptsSeveralKeys()) {
            return Lists.partition(keys, 1);
        }
        int maxKeyBytes = keys.stream()
                .mapToInt(key -> KeyCodec.encode(key.toArray()).length)
                .max()
                .orElseThrow();
        ImmutableListMultimap<ByteKey, List<Object>> keysByPrefix = Multimaps.index(
                keys,
                key -> new ByteKey(
                        KeyCodec.encode(key.subList(0, key.size() - 1).toArray())));
        return keysByPrefix.keySet().stream()
                .flatMap(prefix ->
                        Lists.partition(keysByPrefix.get(prefix), Math.ceilDiv(MAX_STATEMENT_KEY_BYTES, maxKeyBytes))
                                .stream())
                .toList();
    }

    private void addSteps(Catalog catalog, Reference reference, List<RemovedKey> keys) {
        boolean isDeletion = keys.getFirst().newKey == null;
        ForeignKey key = reference.key();
        ForeignKey.Action action = key.getAction(isDeletion);
        Table parent = catalog.getTable(key.parentTableId());
        ReferentialStatements statements = createStatements(catalog, reference, isDeletion);
        if (statements.copiesNewKey()) {
            addKeyUpdates(parent, reference, keys);
            return;
        }
        for (List<List<Object>> batch : createBatches(statements, Lists.transform(keys, RemovedKey::oldKey))) {
            if (action.changesChildren()) {
                actions.add(() -> changeChildren(reference, isDeletion, batch, null));
            }
            Step check = () -> checkChildren(reference, isDeletion, batch);
            if (action == ForeignKey.Action.NO_ACTION && constraints.isDeferred(reference.childTableId(), key)) {
                deferCheck(reference, check);
            } else if (action != ForeignKey.Action.CASCADE && action != ForeignKey.Action.SET_NULL) {
                // A default may be the removed key itself.
                checks.add(check);
            }
        }
    }

    private void deferCheck(Reference reference, Step check) {
        constraints.deferCheck(
                new StatementOptions.DeferredKey(
                        reference.childTableId(), reference.key().name()),
                check);
    }

    /** The children of a row must not get a key whose own children move later. */
    private void addKeyUpdates(Table parent, Reference reference, List<RemovedKey> keys) {
        Set<ByteKey> laterKeys = new HashSet<>(Lists.transform(keys, RemovedKey::encoded));
        for (RemovedKey key : keys) {
            Object[] newKey = requireNonNull(key.newKey).toArray();
            laterKeys.remove(key.encoded);
            if (laterKeys.contains(new ByteKey(KeyCodec.encode(newKey)))) {
                throw ConstraintErrors.createUniqueViolation(
                        parent,
                        reference.key().getParentIndexName(parent),
                        reference.key().listParentColumns(parent),
                        expandKey(parent, reference.key().listParentColumns(parent), newKey),
                        session.settings().timeZone());
            }

            actions.add(() -> changeChildren(reference, /* isDeletion= */ false, List.of(key.oldKey), key.newKey));
        }
    }

    private LoopFuture<Void> changeChildren(
            Reference reference, boolean isDeletion, List<List<Object>> keys, @Nullable List<Object> newKey) {
        Function<Catalog, Command.Write> binder =
                catalog -> createStatements(catalog, reference, isDeletion).planAction(keys, newKey);
        return InternalStatements.runWithCurrentCatalog(session, catalog -> {
            Command.Write command = binder.apply(catalog);
            return InternalStatements.checkTableLocks(
                            session, catalog, lock -> lock.blocksWrite(catalog, command.plan()))
                    .thenCompose(_ ->
                            new PreparedWrite(catalog, command, 0, binder).execute(session, new PackedParameters()))
                    .thenCompose(_ -> session.coordinator().rows().flush());
        });
    }

    /** With {@code mayLackChildren}, later writes may have changed or deleted the rows that had {@code keys}. */
    private LoopFuture<Void> checkParents(Reference reference, List<List<Object>> keys, boolean mayLackChildren) {
        return InternalStatements.runWithCurrentCatalog(session, catalog -> {
            if (!exists(catalog, reference)) {
                return LoopFuture.DONE;
            }
            return UniqueParents.findMissingKeys(session, catalog, reference, keys)
                    .thenCompose(missingKeys -> {
                        if (missingKeys.isEmpty()) {
                            return LoopFuture.DONE;
                        }
                        if (!mayLackChildren) {
                            throw createMissingParentError(
                                    catalog, reference, missingKeys.getFirst().toArray());
                        }
                        ReferentialStatements statements = createStatements(catalog, reference, /* isDeletion= */ true);
                        return Futures.forEach(
                                createBatches(statements, missingKeys),
                                batch -> runQuery(
                                                catalog, statements.planViolation(batch, /* acceptsNewParent= */ false))
                                        .thenAccept(rows -> {
                                            if (!rows.isEmpty()) {
                                                throw createMissingParentError(catalog, reference, rows.getFirst());
                                            }
                                        }));
                    });
        });
    }

    private SqlException createMissingParentError(Catalog catalog, Reference reference, Object[] key) {
        Table child = catalog.getTable(reference.childTableId());
        return ConstraintErrors.createMissingParent(
                child,
                reference.key(),
                catalog.getTable(reference.key().parentTableId()),
                expandKey(child, reference.key().columns(), key),
                session.settings().timeZone());
    }

    private LoopFuture<List<Object[]>> runQuery(Catalog catalog, Plan plan) {
        return InternalStatements.checkTableLocks(session, catalog, lock -> lock.blocksRead(catalog, plan))
                .thenCompose(_ -> new PreparedQuery(catalog, plan).collectRows(session, new Object[0]));
    }

    /** The transaction may have dropped the constraint before a deferred check. If another one has, this one cannot commit. */
    private LoopFuture<Void> checkChildren(Reference reference, boolean isDeletion, List<List<Object>> keys) {
        return InternalStatements.runWithCurrentCatalog(session, catalog -> {
            if (!exists(catalog, reference)) {
                return LoopFuture.DONE;
            }
            Table child = catalog.getTable(reference.childTableId());
            Table parent = catalog.getTable(reference.key().parentTableId());
            ReferentialStatements statements = createStatements(catalog, reference, isDeletion);
            Function<Boolean, LoopFuture<List<Object[]>>> search =
                    acceptsNewParent -> runQuery(catalog, statements.planViolation(keys, acceptsNewParent));
            // Usually there is no child, and reading the parents takes a call for each of their shard key values.
            return search.apply(false)
                    .thenCompose(rows ->
                            rows.isEmpty() || reference.key().getAction(isDeletion) == ForeignKey.Action.RESTRICT
                                    ? LoopFuture.completedFuture(rows)
                                    : search.apply(true))
                    .thenAccept(rows -> {
                        if (!rows.isEmpty()) {
                            throw ConstraintErrors.createStillReferenced(
                                    child,
                                    reference.key(),
                                    parent,
                                    expandKey(parent, reference.key().listParentColumns(parent), rows.getFirst()),
                                    session.settings().timeZone());
                        }
                    });
        });
    }

    static ReferentialStatements createStatements(Catalog catalog, Reference reference, boolean isDeletion) {
        if (!exists(catalog, reference)) {
            throw PreparedWrite.createSchemaChangeError();
        }
        return new ReferentialStatements(
                catalog, catalog.getTable(reference.childTableId()), reference.key(), isDeletion);
    }

    private static boolean exists(Catalog catalog, Reference reference) {
        Table child = catalog.findTable(reference.childTableId());
        return child != null && child.foreignKeys().contains(reference.key());
    }

    /** Returns a row of {@code table} whose {@code columns} are the start of {@code values}. */
    static Object[] expandKey(Table table, List<Integer> columns, Object[] values) {
        Object[] row = new Object[table.columns().size()];
        for (int position = 0; position < columns.size(); position++) {
            row[columns.get(position)] = values[position];
        }
        return row;
    }
}
