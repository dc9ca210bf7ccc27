package io.lockstep.gateway.query;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.plan.LockingQuery;
import io.lockstep.sql.plan.LockingQuery.LockedTable;
import io.lockstep.sql.plan.LockingQuery.WaitPolicy;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link LockingQuery}. It reads candidates without a lock, locks as many as the LIMIT still needs, and reads those
 * again under their locks. So a row of the result is locked and current, and one that no longer matches gives way to the next.
 * If {@link MoveChecks} show that a row has left a candidate for another shard key value, a further scan finds it.
 */
final class LockingRead {
    /** Candidates beyond the LIMIT, so that a few locked or changed ones do not need another scan. */
    private static final int SPARE_CANDIDATE_COUNT = 64;

    private static final int SCAN_GROWTH_FACTOR = 8;

    private record Candidate(Object[] values, List<ByteKey> keys) {
        static Candidate of(Object[] values) {
            ValueCosts.chargeRow(values);
            return new Candidate(
                    values,
                    Arrays.stream(values)
                            .map(value -> new ByteKey(KeyCodec.encodeValue(value)))
                            .toList());
        }
    }

    private final Session session;
    private final PreparedLockingQuery query;
    private final LockingQuery definition;
    private final Object[] parameters;
    private final Deque<Candidate> pendingCandidates = new ArrayDeque<>();

    /** The candidates that are pending, have been skipped, or have rows in the result. */
    private final Set<List<ByteKey>> seenCandidates = new HashSet<>();

    /** The shard key values that this execution has locked, and under which it has found no row. */
    private final Set<ByteKey> unusedKeys = new HashSet<>();

    private final List<Object[]> rows = new ArrayList<>();
    private long offset;
    private long requiredRowCount;
    private long scanRowCount;
    private boolean hasAllCandidates;

    /** The cut of the scan for {@link #pendingCandidates}, or null if the query names their value. */
    private @Nullable Cut scanCut;

    LockingRead(Session session, PreparedLockingQuery query, Object[] parameters) {
        this.session = session;
        this.query = query;
        this.definition = query.definition();
        this.parameters = parameters;
    }

    LoopFuture<List<Object[]>> start() {
        // Earlier statements must not run with the lock timeout of this one.
        return getRows()
                .flush()
                .thenCompose(_ -> query.bounds().collectRows(session, parameters))
                .thenAccept(bounds -> setBounds(bounds.getFirst()))
                .thenCompose(_ -> Futures.repeatWhile(
                        () -> rows.size() < requiredRowCount && !(hasAllCandidates && pendingCandidates.isEmpty()),
                        () -> pendingCandidates.isEmpty() ? scanCandidates() : lockNextCandidates()))
                .thenApply(
                        _ -> rows.stream().limit(requiredRowCount).skip(offset).toList());
    }

    private void setBounds(Object[] bounds) {
        long limit = RowCountClause.LIMIT.toRowCount(bounds[0]);
        offset = RowCountClause.OFFSET.toRowCount(bounds[1]);
        requiredRowCount = limit == 0 ? 0 : LongMath.saturatedAdd(limit, offset);
        scanRowCount = LongMath.saturatedAdd(requiredRowCount, SPARE_CANDIDATE_COUNT);
    }

    private LoopFuture<Void> scanCandidates() {
        StatementContext context =
                new StatementContext(session, ObjectArrays.concat(parameters, (Object) scanRowCount));
        return query.candidates()
                .open(context)
                .thenCompose(source -> RowSources.collectRows(session, source))
                .thenCompose(found -> SessionWork.compute(
                        session, () -> found.stream().map(Candidate::of).toList()))
                .thenCompose(found -> {
                    scanCut = context.getScanCut();
                    hasAllCandidates = found.size() < scanRowCount;
                    scanRowCount = LongMath.saturatedMultiply(scanRowCount, SCAN_GROWTH_FACTOR);
                    addCandidates(found);
                    return definition.waitPolicy() == WaitPolicy.WAIT ? LoopFuture.DONE : awaitCommittedHolders();
                });
    }

    private void addCandidates(List<Candidate> found) {
        for (Candidate candidate : found) {
            if (candidate.values[0] != null && seenCandidates.add(candidate.keys)) {
                pendingCandidates.add(candidate);
            }
        }
    }

    /** A committed transaction of several shards keeps its locks for a moment. A position request waits for exactly those. */
    private LoopFuture<Void> awaitCommittedHolders() {
        return PreparedQuery.readPositions(
                session, streamShardKeys(pendingCandidates.stream()).toList(), /* coversAllKeys= */ false);
    }

    private LoopFuture<Void> lockNextCandidates() {
        List<Candidate> batch = new ArrayList<>();
        while (!pendingCandidates.isEmpty() && batch.size() < requiredRowCount - rows.size()) {
            batch.add(pendingCandidates.remove());
        }
        List<ShardCall> moveChecks = enqueueLocks(batch);
        LoopFuture<List<Candidate>> locking = definition.waitPolicy() == WaitPolicy.WAIT
                ? getRows().flush().thenApply(_ -> batch)
                : getRows().flushWithoutWaiting().thenApply(refusedKeys -> removeRefused(batch, refusedKeys));
        return locking.thenCompose(locked -> locked.isEmpty() ? LoopFuture.DONE : recheckCandidates(locked))
                .thenRun(() -> {
                    hasAllCandidates &=
                            moveChecks.stream().noneMatch(check -> check.hasSucceeded() && check.countRows() > 0);
                    releaseUnusedKeys();
                });
    }

    /** Returns the checks for moved rows that follow the locks. */
    private List<ShardCall> enqueueLocks(List<Candidate> batch) {
        List<ShardCall> moveChecks = new ArrayList<>();
        List<Candidate> ordered = new ArrayList<>(batch);
        if (!definition.isOrdered()) {
            // Scans return the shards in any order, which must not cause a deadlock between two runs of one query.
            ordered.sort(Comparator.comparing(candidate -> candidate.keys.getFirst()));
        }
        for (LockedTable table : definition.tables()) {
            List<ByteKey> keys = ordered.stream()
                    .map(candidate -> candidate.keys.get(table.shardKeyIndex()))
                    .distinct()
                    .toList();
            keys.stream()
                    .filter(key -> !getRows().getLockedKeys().contains(key))
                    .forEach(unusedKeys::add);
            if (definition.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
                keys.forEach(key -> {
                    var _ = session.transaction().addKey(key);
                    getRows().sealParts();
                });
            }
            LockedRows.enqueueLocks(session, query.catalog(), table.table(), keys);
            if (scanCut != null) {
                ShardPlan plan = ShardPlan.ofConstraint(
                        query.catalog(),
                        new ConstraintPlan.CheckMoves(table.table().id(), /* failsOnMove= */ false));
                moveChecks.addAll(
                        MoveChecks.enqueueChecks(session, scanCut, keys, packed -> ShardCall.ofQuery(plan, packed)));
            }
        }
        return moveChecks;
    }

    private List<Candidate> removeRefused(List<Candidate> batch, Set<ByteKey> refusedKeys) {
        if (!refusedKeys.isEmpty() && definition.waitPolicy() == WaitPolicy.NOWAIT) {
            LockedTable refused = definition.tables().stream()
                    .filter(table -> batch.stream()
                            .anyMatch(candidate -> refusedKeys.contains(candidate.keys.get(table.shardKeyIndex()))))
                    .findFirst()
                    .orElseThrow();
            throw new SqlException(
                    SqlState.LOCK_NOT_AVAILABLE,
                    "could not obtain lock on row in relation \""
                            + refused.table().name() + "\"");
        }
        return batch.stream()
                .filter(candidate -> streamShardKeys(Stream.of(candidate)).noneMatch(refusedKeys::contains))
                .toList();
    }

    private LoopFuture<Void> recheckCandidates(List<Candidate> locked) {
        int keyCount = locked.getFirst().values.length;
        Object[] keyParameters = locked.getFirst().values.clone();
        if (locked.size() > 1) {
            Arrays.setAll(
                    keyParameters,
                    index -> locked.stream()
                            .map(candidate -> candidate.values[index])
                            .toList());
        }
        Set<List<ByteKey>> lockedKeys = Set.copyOf(Lists.transform(locked, Candidate::keys));
        return (locked.size() == 1 ? query.recheckOne() : query.recheckMany())
                .collectRows(session, ObjectArrays.concat(parameters, keyParameters, Object.class))
                .thenCompose(found -> SessionWork.compute(
                                session,
                                () -> found.stream()
                                        .map(row -> Candidate.of(
                                                Arrays.copyOfRange(row, row.length - keyCount, row.length)))
                                        .toList())
                        .thenAccept(sources -> {
                            // A row may move to a candidate whose lock is released.
                            seenCandidates.removeAll(
                                    Sets.difference(lockedKeys, Set.copyOf(Lists.transform(sources, Candidate::keys))));
                            for (int index = 0; index < found.size(); index++) {
                                if (lockedKeys.contains(sources.get(index).keys)) {
                                    Object[] row = found.get(index);
                                    rows.add(Arrays.copyOf(row, row.length - keyCount));
                                    streamShardKeys(Stream.of(sources.get(index)))
                                            .forEach(unusedKeys::remove);
                                }
                            }
                        }));
    }

    /** A transaction above READ COMMITTED keeps the lock on what it has read. */
    private void releaseUnusedKeys() {
        if (!unusedKeys.isEmpty() && !session.transaction().isolation().locksReads()) {
            getRows().releaseUnwrittenKeys(unusedKeys);
        }
        unusedKeys.clear();
    }

    private Stream<ByteKey> streamShardKeys(Stream<Candidate> candidates) {
        return candidates
                .flatMap(candidate ->
                        definition.tables().stream().map(table -> candidate.keys.get(table.shardKeyIndex())))
                .distinct();
    }

    private RowParticipant getRows() {
        return session.coordinator().rows();
    }
}
