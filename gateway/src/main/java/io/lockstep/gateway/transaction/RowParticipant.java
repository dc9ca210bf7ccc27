package io.lockstep.gateway.transaction;

import com.google.common.collect.ImmutableSet;
import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.ByteKey;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shard key values that a transaction locks, with the statements that have not been sent yet. Statements are sent as late
 * as possible, so that a pipelined transaction reaches its shard as one request.
 */
public final class RowParticipant implements Participant {
    private static final int FULL_CALL_COUNT = 1024;
    private static final long FULL_BYTES = 1 << 20;

    /** After more additions, an idle session must not keep the collections that they have grown. */
    private static final int MAX_REUSABLE_ADDITION_COUNT = 32;

    private final TransactionContext context;
    private final ShardClient shards;
    private final CommitPacer pacer;
    private final ConcurrentLockTimeout lockTimeout;
    private final RequestRound round;
    private final TransactionParts parts;
    private final IntSet usedTableIds = new IntArraySet(4);
    private final IntSet insertedTableIds = new IntArraySet(2);
    private final IntSet updatedTableIds = new IntArraySet(2);
    private boolean mayHaveRemovedParents;
    private long ownerId;
    private long additionCount;
    private int unsentCallCount;
    private long unsentBytes;
    private long totalBytes;

    RowParticipant(
            TransactionContext context, ShardClient shards, CommitPacer pacer, ConcurrentLockTimeout lockTimeout) {
        this.lockTimeout = lockTimeout;
        this.context = context;
        this.shards = shards;
        this.pacer = pacer;
        this.round = new RequestRound(context, elapsedNanos -> context.reportLockWait(this, elapsedNanos));
        this.parts = new TransactionParts(context, shards, round);
    }

    @Override
    public boolean isActive() {
        return additionCount > 0;
    }

    /** See {@link StatementOptions#ownerId}. Once rows have committed, their fences block the session's next ones too. */
    public long getOwnerId() {
        if (ownerId == 0) {
            ownerId = shards.allocateTransactionId();
        }
        return ownerId;
    }

    public Set<ByteKey> getLockedKeys() {
        return parts.getKeys();
    }

    /** Returns whether {@code shardKey} would have to commit together with another key. */
    public boolean isAdditionalKey(ByteKey shardKey) {
        return !parts.list().isEmpty() && parts.findPart(shardKey) == null;
    }

    public int countParts() {
        return parts.list().size();
    }

    public boolean hasWrites() {
        return parts.list().stream().anyMatch(part -> part.hasWrites);
    }

    /** Returns whether {@code shardKey} belongs to a part with writes, which no other transaction may change. */
    public boolean hasWritesUnder(ByteKey shardKey) {
        TransactionPart part = parts.findPart(shardKey);
        return part != null && part.hasWrites;
    }

    public IntSet getUsedTableIds() {
        return usedTableIds;
    }

    /** Returns whether this transaction has changed no row of {@code tableId}, except by deleting it. */
    public boolean hasOnlyDeleted(int tableId) {
        return !insertedTableIds.contains(tableId) && !updatedTableIds.contains(tableId);
    }

    /** Returns whether this transaction may have inserted or removed a key of one of {@code parentTableIds}. */
    public boolean mayHaveChangedParents(int[] parentTableIds) {
        return containsAny(insertedTableIds, parentTableIds) || (mayHaveRemovedParents && parentTableIds.length > 0);
    }

    /** Follows the removal of a referenced row, or DDL, which may have added a foreign key to a removed one. */
    public void recordRemovedParents() {
        for (TransactionPart part : parts.list()) {
            part.mayHaveRemovedParents = part.mayHaveRemovedKeys;
            mayHaveRemovedParents |= part.mayHaveRemovedKeys;
        }
    }

    public Stream<LockId> streamHeldLocks() {
        return parts.list().stream()
                .filter(TransactionPart::mayBlockOthers)
                .map(part -> part.shardTransaction.getLockId());
    }

    /** Returns the locks that this transaction holds under any of {@code shardKeys}. */
    public List<LockId> listLocks(List<byte[]> shardKeys) {
        return parts.list().isEmpty()
                ? List.of()
                : shardKeys.stream()
                        .map(value -> parts.findPart(new ByteKey(value)))
                        .filter(Objects::nonNull)
                        .map(part -> part.shardTransaction.getLockId())
                        .distinct()
                        .toList();
    }

    public Stream<LockId> streamAwaitedLocks() {
        return parts.list().stream().flatMap(part -> part.shardTransaction.listBlockers().stream());
    }

    /** Counts a shard key value without a changed row as one row. */
    public long estimateRowCount() {
        return parts.list().stream()
                .mapToLong(part -> Math.max(part.shardKeys.size(), part.changedRowCount))
                .sum();
    }

    /** Returns whether this transaction may be chosen as the victim of a deadlock. */
    public boolean canBeDeadlockVictim() {
        return streamHeldLocks().findAny().isPresent();
    }

    /** Makes a running commit whose statements can run again release its locks and start over. Returns false if there is none. */
    public boolean tryRestartCommit() {
        return round.tryEndLockWaits();
    }

    /** Adds {@code shardKey}, and returns a key that stands for all of its part. One call may write under all of those. */
    public ByteKey addKey(ByteKey shardKey) {
        additionCount++;
        return parts.getOrAddPart(shardKey).shardKeys.getFirst();
    }

    /** Adds {@code shardKey}, and queues {@code call} until the next {@link #flush} or {@link #commit}. */
    public void enqueue(ByteKey shardKey, ShardCall call) {
        call.setQueuePosition(++additionCount);
        TransactionPart part = parts.getOrAddPart(shardKey);
        if (part.isGroup && !call.isWrite()) {
            call.setShardKey(shardKey.bytes());
        }
        part.addCall(call);
        int tableId = call.plan().tableId();
        usedTableIds.add(tableId);
        if (call.plan().write() instanceof WritePlan.Insert) {
            insertedTableIds.add(tableId);
            part.insertedTableIds.add(tableId);
        } else if (call.plan().write() instanceof WritePlan.Update) {
            updatedTableIds.add(tableId);
        }
        if (context.hasDeferredKeys() && call.plan().write() != null) {
            part.uncheckedTableIds.add(tableId);
        }
        part.mayHaveRemovedKeys |= call.plan().write() != null
                && !(call.plan().write() instanceof WritePlan.Insert insert && insert.onConflict() == null);
        unsentCallCount++;
        long callBytes = call.countPackedBytes();
        unsentBytes += callBytes;
        totalBytes += callBytes;
    }

    /** Returns a key of each part that may have written {@code tableId} without checking a deferred foreign key. */
    public List<ByteKey> listUncheckedKeys(int tableId) {
        return parts.list().stream()
                .filter(part -> part.hasWrites && part.uncheckedTableIds.contains(tableId))
                .map(part -> part.shardKeys.getFirst())
                .toList();
    }

    /** Confirms that every key is still locked. Requires a flush. */
    LoopFuture<Void> confirmLocks() {
        return round.runStatements(parts.list(), UnaryOperator.identity());
    }

    /** Unlocks those of {@code shardKeys} that have no writes. All must have been added after the last savepoint. */
    public void releaseUnwrittenKeys(Collection<ByteKey> shardKeys) {
        Set<ByteKey> candidates = Set.copyOf(shardKeys);
        parts.rollBackIf(part -> !part.hasWrites && candidates.containsAll(part.shardKeys));
        if (parts.list().isEmpty()) {
            usedTableIds.clear();
        }
    }

    public boolean isQueueFull() {
        return unsentCallCount >= FULL_CALL_COUNT || unsentBytes >= FULL_BYTES;
    }

    /** Takes the missing locks and runs the queued statements, without committing. */
    public LoopFuture<Void> flush() {
        return flush(UnaryOperator.identity());
    }

    /** Like {@link #flush()}, for statements that do not wait for each other, in whichever order transactions send them. */
    public LoopFuture<Void> flushConcurrently() {
        List<TransactionPart> targets =
                startRequests().stream().filter(TransactionPart::needsRequest).toList();
        return round.start(targets, false, RequestRound.MAX_CONCURRENT_REQUESTS, UnaryOperator.identity());
    }

    /** Like {@link #flush()}, for statements that may reference what flushed ones have changed in {@code parentTableIds}. */
    public LoopFuture<Void> flushChildren(int[] parentTableIds) {
        List<StatementOptions.OpenPart> parentParts = listParentParts(parentTableIds);
        return flush(options -> options.withParentParts(parentParts));
    }

    /** Makes the new shard key values of the next request share one part for each shard, however few they are. */
    public void groupNextKeys() {
        var _ = parts.startGroups();
    }

    /** Makes the next new shard key value start a part of its own, so that it can be refused alone. */
    public void sealParts() {
        parts.sealGroups();
    }

    /** Like {@link #flush()} for queued queries, but drops those whose lock another transaction holds, and returns their shard key values. */
    public LoopFuture<Set<ByteKey>> flushWithoutWaiting() {
        List<TransactionPart> targets =
                startRequests().stream().filter(TransactionPart::needsRequest).toList();
        return round.start(
                        targets,
                        false,
                        RequestRound.MAX_CONCURRENT_REQUESTS,
                        options -> options.withLockTimeout(StatementOptions.NO_LOCK_WAIT))
                .handleCompose((_, failure) -> {
                    Set<TransactionPart> refused =
                            targets.stream().filter(part -> part.error != null).collect(ImmutableSet.toImmutableSet());
                    // A refusal must not hide the error of another part, such as a stale plan, which restarts the
                    // statement.
                    SqlError otherError = refused.stream()
                            .map(part -> part.error)
                            .filter(error -> !ShardResult.LOCK_TIMEOUT.equals(error))
                            .findFirst()
                            .orElse(null);
                    refused.forEach(part -> part.rollBackTo(part.shardTransaction.statementCount()));
                    parts.rollBackIf(part -> refused.contains(part) && !part.isLocked);
                    if (failure != null && !Futures.isError(failure, ShardResult.LOCK_TIMEOUT)) {
                        return LoopFuture.failedFuture(failure);
                    }
                    round.clearFailure();
                    if (otherError != null) {
                        return LoopFuture.failedFuture(new SqlException(otherError));
                    }
                    return LoopFuture.completedFuture(refused.stream()
                            .flatMap(part -> part.shardKeys.stream())
                            .collect(ImmutableSet.toImmutableSet()));
                });
    }

    public List<StatementOptions.OpenPart> listParentParts(int[] parentTableIds) {
        return parts.list().stream()
                .filter(part -> part.isLocked && part.hasWrites && parentTableIds.length > 0)
                .filter(part -> part.mayHaveRemovedParents || containsAny(part.insertedTableIds, parentTableIds))
                .map(part -> part.shardTransaction.toOpenPart(part.mayHaveRemovedParents))
                .toList();
    }

    /** Sends {@code request}, which runs no statement, for each part. Requires a flush. */
    public LoopFuture<Void> forEachShardTransaction(Function<ShardTransaction, LoopFuture<Void>> request) {
        Iterator<TransactionPart> queue = List.copyOf(parts.list()).iterator();
        return LoopFuture.allOf(IntStream.range(0, Math.min(countParts(), RequestRound.MAX_CONCURRENT_REQUESTS))
                .mapToObj(_ -> Futures.repeatWhile(queue::hasNext, () -> request.apply(queue.next().shardTransaction)))
                .toList());
    }

    /** Runs the remaining statements, waits for admission, and confirms that every part is open and can commit. */
    @Override
    public LoopFuture<Void> prepare() {
        return flush().thenCompose(_ -> awaitAdmission(TransactionContext.NO_SHARD))
                .thenCompose(_ -> confirmLocks());
    }

    /** Commits all parts or none. It needs no {@link #prepare}. */
    @Override
    public LoopFuture<Void> commit() {
        List<TransactionPart> all = startRequests();
        if (all.isEmpty()) {
            return LoopFuture.DONE;
        }
        if (all.size() > 1) {
            return hasWrites()
                    ? awaitPacing()
                            .thenCompose(_ -> new MultiPartCommit(context, shards, round, lockTimeout, all).start())
                    : flush().thenCompose(_ -> sendCommits());
        }
        TransactionPart part = all.getFirst();
        LoopFuture<Void> admission = part.hasWrites ? awaitAdmission(part.shardTransaction.shardId()) : LoopFuture.DONE;
        return admission.hasSucceeded() ? sendCommits() : admission.thenCompose(_ -> sendCommits());
    }

    @Override
    public LoopFuture<Void> abort() {
        rollBackTo(new int[0], false);
        return LoopFuture.DONE;
    }

    /** Returns the transaction whose log entry is the commit point. Requires a flush. */
    ShardTransaction getCommitPoint() {
        return parts.list().getLast().shardTransaction;
    }

    /** Returns whether a write has failed or not run, so that the client gets an error for it and not for its COMMIT. */
    boolean hasUnfinishedWrite() {
        return parts.list().stream()
                .flatMap(part -> part.queuedCalls.stream())
                .anyMatch(call -> call.isWrite() && !call.isDeferredCheck());
    }

    /** Returns the number of statements in effect in each part. Requires a flush. */
    public int[] createSavepoint() {
        return startRequests().stream()
                .mapToInt(part -> part.shardTransaction.statementCount())
                .toArray();
    }

    /**
     * Undoes what followed {@code savepoint}.
     *
     * @param keepsLocks whether the keys that were locked after {@code savepoint} stay locked
     */
    public void rollBackTo(int[] savepoint, boolean keepsLocks) {
        List<TransactionPart> all = startRequests();
        Set<TransactionPart> released = new HashSet<>();
        for (int index = 0; index < all.size(); index++) {
            TransactionPart part = all.get(index);
            if (index < savepoint.length) {
                part.rollBackTo(savepoint[index]);
            } else if (keepsLocks && part.shardTransaction.holdsLock()) {
                part.rollBackTo(0);
                part.isLocked = true;
            } else {
                released.add(part);
            }
        }
        parts.rollBackIf(released::contains);
        round.clearFailure();
    }

    /** Follows a commit, and completes when the client may learn of it. Never fails. */
    LoopFuture<Void> awaitAcknowledgement() {
        return pacer.awaitAcknowledgement(usedTableIds, countChangedRows(), totalBytes);
    }

    /** Returns the participant for the session's next writes, after a commit or an abort. It is usually this one. */
    RowParticipant recycle() {
        if (additionCount > MAX_REUSABLE_ADDITION_COUNT || round.isRunning()) {
            parts.releaseMemory();
            return new RowParticipant(context, shards, pacer, lockTimeout);
        }
        parts.clear();
        usedTableIds.clear();
        insertedTableIds.clear();
        updatedTableIds.clear();
        mayHaveRemovedParents = false;
        additionCount = 0;
        ownerId = 0;
        totalBytes = 0;
        return this;
    }

    private LoopFuture<Void> flush(UnaryOperator<StatementOptions> optionsEditor) {
        if (!isActive()) {
            return LoopFuture.DONE;
        }
        List<TransactionPart> targets =
                startRequests().stream().filter(TransactionPart::needsRequest).toList();
        LoopFuture<Void> outcome = round.runStatements(targets, optionsEditor);
        return countParts() > 1 ? outcome.thenRun(parts::checkTotalSize) : outcome;
    }

    private List<TransactionPart> startRequests() {
        unsentCallCount = 0;
        unsentBytes = 0;
        parts.sealGroups();
        return parts.list();
    }

    private LoopFuture<Void> sendCommits() {
        return round.start(parts.list(), true, RequestRound.MAX_CONCURRENT_REQUESTS, UnaryOperator.identity());
    }

    private LoopFuture<Void> awaitAdmission(int shardId) {
        LoopFuture<Void> pacing = awaitPacing();
        return pacing.hasSucceeded()
                ? context.awaitCausalDependencies(shardId)
                : pacing.thenCompose(_ -> context.awaitCausalDependencies(shardId));
    }

    private LoopFuture<Void> awaitPacing() {
        return pacer.awaitCommit(usedTableIds, countChangedRows(), totalBytes);
    }

    private long countChangedRows() {
        long rowCount = 0;
        for (TransactionPart part : parts.list()) {
            rowCount += part.changedRowCount;
        }
        return rowCount;
    }

    private static boolean containsAny(IntSet set, int[] values) {
        for (int value : values) {
            if (set.contains(value)) {
                return true;
            }
        }
        return false;
    }
}
