package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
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

/** Fences the parent keys that one statement has removed, and then changes or checks their children with ordinary statements. */
final class ReferentialActions {
    /** Beyond this, a transaction fences whole tables, because every shard keeps and logs each key. */
    private static final long MAX_FENCED_BYTES = 128 << 10;

    private static final int FENCED_KEY_OVERHEAD_BYTES = 32;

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
        if (references.isEmpty()) {
            return LoopFuture.DONE;
        }
        Table parent = catalog.getTable(parentId);
        return SessionWork.compute(session, () -> listRemovedKeys(parent, changes))
                .thenCompose(keys -> {
                    if (keys.isEmpty()) {
                        return LoopFuture.DONE;
                    }
                    references.forEach(reference -> addSteps(catalog, reference, keys));
                    boolean hasRemoteChildren = references.stream()
                            .anyMatch(
                                    reference -> !reference.key().isLocal(catalog.getTable(reference.childTableId())));
                    return hasRemoteChildren ? fenceKeys(catalog, parent, keys) : LoopFuture.DONE;
                });
    }

    LoopFuture<Void> run() {
        return constraints.runSteps(actions, checks);
    }

    private static List<RemovedKey> listRemovedKeys(Table parent, List<ReportedChange> changes) {
        int[] columns = Ints.toArray(parent.primaryKey());
        List<RemovedKey> keys = new ArrayList<>();
        for (ReportedChange change : changes) {
            Object[] before = change.before();
            Object[] after = change.after();
            if (before != null) {
                byte[] encoded = KeyCodec.encodeColumns(before, columns);
                WorkMeter.chargeWork(100L * encoded.length);
                if (after == null || !Arrays.equals(encoded, KeyCodec.encodeColumns(after, columns))) {
                    keys.add(new RemovedKey(
                            new ByteKey(encoded),
                            selectKey(parent, before),
                            after == null ? null : selectKey(parent, after)));
                }
            }
        }
        return keys;
    }

    private static List<Object> selectKey(Table parent, Object[] row) {
        return parent.primaryKey().stream().map(column -> row[column]).toList();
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
    private static List<List<List<Object>>> createBatches(List<RemovedKey> keys) {
        int maxKeyBytes =
                keys.stream().mapToInt(key -> key.encoded.bytes().length).max().orElseThrow();
        ImmutableListMultimap<ByteKey, List<Object>> keysByPrefix = Multimaps.index(
                Lists.transform(keys, RemovedKey::oldKey),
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
        List<List<List<Object>>> batches = statements.acceptsSeveralKeys()
                ? createBatches(keys)
                : keys.stream().map(removed -> List.of(removed.oldKey)).toList();
        for (List<List<Object>> batch : batches) {
            if (action.changesChildren()) {
                actions.add(() -> changeChildren(reference, isDeletion, batch, null));
            }
            Step check = () -> checkChildren(reference, isDeletion, batch);
            if (action == ForeignKey.Action.NO_ACTION && constraints.isDeferred(reference.childTableId(), key)) {
                constraints.deferCheck(new StatementOptions.DeferredKey(reference.childTableId(), key.name()), check);
            } else if (action != ForeignKey.Action.CASCADE && action != ForeignKey.Action.SET_NULL) {
                // A default may be the removed key itself.
                checks.add(check);
            }
        }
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
                        parent.primaryKeyName(),
                        parent.primaryKey(),
                        expandKey(parent, newKey),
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

    /** The transaction may have dropped the constraint before a deferred check. If another one has, this one cannot commit. */
    private LoopFuture<Void> checkChildren(Reference reference, boolean isDeletion, List<List<Object>> keys) {
        return InternalStatements.runWithCurrentCatalog(session, catalog -> {
            if (!exists(catalog, reference)) {
                return LoopFuture.DONE;
            }
            Table child = catalog.getTable(reference.childTableId());
            Table parent = catalog.getTable(reference.key().parentTableId());
            ReferentialStatements statements = createStatements(catalog, reference, isDeletion);
            Function<Boolean, LoopFuture<List<Object[]>>> search = acceptsNewParent -> {
                Plan plan = statements.planViolation(keys, acceptsNewParent);
                return InternalStatements.checkTableLocks(session, catalog, lock -> lock.blocksRead(catalog, plan))
                        .thenCompose(_ -> new PreparedQuery(catalog, plan).collectRows(session, new Object[0]));
            };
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
                                    expandKey(parent, rows.getFirst()),
                                    session.settings().timeZone());
                        }
                    });
        });
    }

    private static ReferentialStatements createStatements(Catalog catalog, Reference reference, boolean isDeletion) {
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

    /** Returns a row of {@code parent} whose primary key is the start of {@code values}. */
    private static Object[] expandKey(Table parent, Object[] values) {
        Object[] row = new Object[parent.columns().size()];
        for (int position = 0; position < parent.primaryKey().size(); position++) {
            row[parent.primaryKey().get(position)] = values[position];
        }
        return row;
    }
}
