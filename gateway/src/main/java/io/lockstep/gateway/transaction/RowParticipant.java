package io.lockstep.gateway.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.WritePacer;
import io.lockstep.gateway.transaction.KeyTransaction.MoveRole;
import io.lockstep.gateway.transaction.KeyTransaction.Phase;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.AtomicCommit;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.ByteKey;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shard key values that a transaction locks, with the statements that have not been sent yet. Statements are sent
 * as late as possible, so that a pipelined transaction reaches its shard as one request. There is more than one key
 * only under {@code per_key} atomicity.
 */
public final class RowParticipant implements Participant {
    private static final int MAX_KEY_COUNT = 10_000;
    private static final int MAX_CONCURRENT_REQUESTS = 256;
    private static final int FULL_CALL_COUNT = 1024;
    private static final long FULL_BYTES = 1 << 20;
    private static final long MAX_REPLAY_BYTES = 4 << 20;
    private static final int RETAINED_CALL_OVERHEAD_BYTES = 128;
    private static final ByteKey NO_KEY = new ByteKey(new byte[0]);

    /** Up to this many keys are locked one after another, so that applications can avoid deadlocks by their order. */
    private static final int MAX_ORDERED_KEY_COUNT = 64;

    /** After more additions, an idle session must not keep the collections that they have grown. */
    private static final int MAX_REUSABLE_ADDITION_COUNT = 32;

    private final TransactionContext context;
    private final ShardClient shards;
    private final WritePacer pacer;
    private final RequestRound round;

    /** In the order of their first use. */
    private final List<KeyTransaction> keys = new ArrayList<>(1);

    private final IntSet usedTableIds = new IntArraySet(4);

    /** An index of {@link #keys}, which a transaction with one key does not need. */
    private @Nullable Map<ByteKey, KeyTransaction> keysByValue;

    private @Nullable KeyTransaction spareKey;
    private long additionCount;
    private int unsentCallCount;
    private long unsentBytes;
    private long totalBytes;
    private long retainedBytes;
    private boolean isPrepared;
    private boolean locksInKeyOrder;
    private boolean isDetachable;
    private boolean allowsReplay;

    /** Commits the participant that this one has succeeded. It precedes the first {@link #flush}. */
    private @Nullable Supplier<LoopFuture<Void>> precedingCommit;

    RowParticipant(TransactionContext context, ShardClient shards, WritePacer pacer) {
        this.context = context;
        this.shards = shards;
        this.pacer = pacer;
        this.round = new RequestRound(context, elapsedNanos -> context.reportLockWait(this, elapsedNanos));
    }

    @Override
    public boolean isActive() {
        return additionCount > 0;
    }

    public Set<ByteKey> getLockedKeys() {
        return keys.isEmpty() ? Set.of() : getKeysByValue().keySet();
    }

    /** Returns whether {@code shardKey} would have to commit together with another key. */
    public boolean isAdditionalKey(ByteKey shardKey) {
        return isActive() && !isDetachable && !keys.isEmpty() && findKey(shardKey) == null;
    }

    public boolean hasWrites() {
        return keys.stream().anyMatch(key -> key.hasWrites);
    }

    public Set<ByteKey> findWrittenKeys() {
        return keys.stream()
                .filter(key -> key.hasWrites)
                .map(key -> key.shardKey)
                .collect(Collectors.toSet());
    }

    public IntSet getUsedTableIds() {
        return usedTableIds;
    }

    public Stream<LockId> streamHeldLocks() {
        return keys.stream()
                .map(key -> key.shardTransaction)
                .filter(ShardTransaction::isOpen)
                .map(ShardTransaction::getLockId);
    }

    /** Returns the locks that this transaction holds under any of {@code shardKeys}. */
    public List<LockId> listLocks(List<byte[]> shardKeys) {
        return keys.isEmpty()
                ? List.of()
                : shardKeys.stream()
                        .map(value -> findKey(new ByteKey(value)))
                        .filter(Objects::nonNull)
                        .map(key -> key.shardTransaction.getLockId())
                        .toList();
    }

    public Stream<LockId> streamAwaitedLocks() {
        return keys.stream().flatMap(key -> key.shardTransaction.listBlockers().stream());
    }

    /** Returns whether this transaction may be chosen as the victim of a deadlock. */
    public boolean canBeDeadlockVictim() {
        return !locksInKeyOrder && streamHeldLocks().findAny().isPresent();
    }

    /** Adds {@code shardKey}, and queues {@code call}, if present, until the next {@link #flush} or {@link #commit}. */
    public void enqueue(ByteKey shardKey, @Nullable ShardCall call) {
        KeyTransaction key = findKey(shardKey);
        if (key == null) {
            key = beginKeyTransaction(shardKey);
            key.replayLog = context.isPerKey() ? new ReplayLog(/* mayHaveReplied= */ !allowsReplay) : null;
            keys.add(key);
            if (keysByValue != null) {
                keysByValue.put(shardKey, key);
            }
        }
        additionCount++;
        if (call != null) {
            call.setQueuePosition(additionCount);
            key.queuedCalls.add(call);
            key.hasWrites |= call.isWrite();
            isDetachable &= !call.isWrite();
            usedTableIds.add(call.plan().tableId());
            unsentCallCount++;
            long callBytes = call.countPackedBytes();
            unsentBytes += callBytes;
            totalBytes += callBytes;
            ReplayLog log = key.replayLog;
            if (log != null && totalBytes <= MAX_REPLAY_BYTES && (!log.mayHaveReplied() || tryRetainAfterReply(call))) {
                log.addCall(call);
            } else {
                key.replayLog = null;
            }
        }
    }

    /** Counts {@code call} as the session's memory, since the client decides how long its transaction stays open. */
    private boolean tryRetainAfterReply(ShardCall call) {
        long byteCount = RETAINED_CALL_OVERHEAD_BYTES + call.countPackedBytes();
        if (!call.canReplayAfterReply() || retainedBytes + byteCount > MAX_REPLAY_BYTES) {
            return false;
        }
        try {
            context.reserveResultMemory(byteCount);
        } catch (SqlException _) {
            return false;
        }
        retainedBytes += byteCount;
        return true;
    }

    private void releaseRetainedCalls() {
        if (retainedBytes > 0) {
            context.releaseResultMemory(retainedBytes);
            retainedBytes = 0;
        }
    }

    /**
     * Sets whether all writes under keys that are added from now on run again if a schema change fails their commit, even if
     * their results could differ. That is correct only for one statement whose results the client has not received.
     */
    public void setAllowsReplay(boolean isAllowed) {
        allowsReplay = isAllowed;
    }

    /** Confirms that every key is still locked. Requires a flush. */
    LoopFuture<Void> confirmLocks() {
        return keys.isEmpty() ? LoopFuture.DONE : runStatements(keys);
    }

    /** Unlocks those of {@code shardKeys} that have no writes. All must have been added after the last savepoint. */
    public void releaseUnwrittenKeys(Collection<ByteKey> shardKeys) {
        Set<KeyTransaction> released = new HashSet<>();
        for (ByteKey shardKey : shardKeys) {
            KeyTransaction key = findKey(shardKey);
            if (key != null && !key.hasWrites) {
                key.shardTransaction.rollback();
                released.add(key);
            }
        }
        removeKeys(released::contains);
        if (keys.isEmpty()) {
            usedTableIds.clear();
        }
    }

    /** Makes {@code sourceKey} commit only after {@code destinationKey} has. Both keys must have been enqueued. */
    public void recordRowMove(ByteKey sourceKey, ByteKey destinationKey) {
        if (sourceKey.equals(destinationKey) || !context.isPerKey()) {
            return;
        }
        KeyTransaction source = requireNonNull(findKey(sourceKey));
        KeyTransaction destination = requireNonNull(findKey(destinationKey));
        if (source.moveRole == MoveRole.DESTINATION || destination.moveRole == MoveRole.SOURCE) {
            throw new SqlException(
                            SqlState.INVALID_TRANSACTION_STATE,
                            "a transaction cannot move rows both to and from one shard key value")
                    .withHint("Run each UPDATE of the shard key in its own transaction.");
        }
        source.moveRole = MoveRole.SOURCE;
        destination.moveRole = MoveRole.DESTINATION;
    }

    public boolean isQueueFull() {
        return unsentCallCount >= FULL_CALL_COUNT || unsentBytes >= FULL_BYTES;
    }

    /** Takes the missing locks and runs the queued statements, without committing. */
    public LoopFuture<Void> flush() {
        Supplier<LoopFuture<Void>> preceding = precedingCommit;
        if (preceding != null) {
            precedingCommit = null;
            return preceding.get().thenCompose(_ -> flush());
        }
        return isActive() ? flushKeys(keys) : LoopFuture.DONE;
    }

    private LoopFuture<Void> flushKeys(List<KeyTransaction> candidates) {
        return runStatements(candidates.stream()
                .filter(key -> key.phase == Phase.UNLOCKED || !key.queuedCalls.isEmpty())
                .toList());
    }

    /** Sends {@code request}, which runs no statement, for each key. Requires a flush. */
    public LoopFuture<Void> forEachShardTransaction(Function<ShardTransaction, LoopFuture<Void>> request) {
        Iterator<KeyTransaction> queue = List.copyOf(keys).iterator();
        return LoopFuture.allOf(IntStream.range(0, Math.min(keys.size(), MAX_CONCURRENT_REQUESTS))
                .mapToObj(_ -> Futures.repeatWhile(queue::hasNext, () -> request.apply(queue.next().shardTransaction)))
                .toList());
    }

    /** Runs the remaining statements, waits for admission, and confirms that every key is open and can commit. */
    @Override
    public LoopFuture<Void> prepare() {
        return flush().thenCompose(_ -> awaitAdmission(TransactionContext.NO_SHARD))
                .thenCompose(_ -> runStatements(keys))
                .thenRun(() -> isPrepared = true);
    }

    /**
     * Commits each key. One key needs no {@link #prepare}. Nor do several of which none is locked: each then takes only
     * one request, and the failure of its statements does not stop the others.
     */
    @Override
    public LoopFuture<Void> commit() {
        if (keys.isEmpty()) {
            return LoopFuture.DONE;
        }
        if (commitsAtomically()) {
            return commitAtomically();
        }
        if (isPrepared) {
            return commitPrepared(keys);
        }
        KeyTransaction first = keys.getFirst();
        if (keys.size() > 1 && first.phase != Phase.UNLOCKED) {
            return prepare().thenCompose(_ -> commitPrepared(keys));
        }
        LoopFuture<Void> admission = keys.size() > 1
                ? awaitAdmission(TransactionContext.NO_SHARD)
                : first.hasWrites ? awaitAdmission(first.shardTransaction.shardId()) : LoopFuture.DONE;
        return admission.hasSucceeded() ? sendCommits(keys) : admission.thenCompose(_ -> sendCommits(keys));
    }

    /** Returns whether there are several keys, which commit together. */
    public boolean commitsAtomically() {
        return keys.size() > 1 && !context.isPerKey() && hasWrites();
    }

    /** Returns the transaction whose log entry is the commit point. Requires a flush. */
    ShardTransaction getCommitPoint() {
        return keys.getLast().shardTransaction;
    }

    private LoopFuture<Void> commitAtomically() {
        round.setAtomic(true);
        return awaitPacing()
                .thenCompose(_ -> AtomicCommit.commitParts(shards, new CommitDriver(), listKeysInLockOrder()))
                .whenComplete((_, _) -> round.setAtomic(false));
    }

    /**
     * Sorts each run of unlocked keys whose first statements use one table, so that transfers do not deadlock. The order of the tables stays,
     * because the last key is locked for the shortest time.
     */
    private List<KeyTransaction> listKeysInLockOrder() {
        List<KeyTransaction> ordered = new ArrayList<>(keys);
        int startIndex = 0;
        for (int index = 1; index <= keys.size(); index++) {
            if (index == keys.size() || !keys.get(index).canSwapLockOrder(keys.get(startIndex))) {
                ordered.subList(startIndex, index).sort(Comparator.comparing(key -> key.shardKey));
                startIndex = index;
            }
        }
        return ordered;
    }

    @Override
    public LoopFuture<Void> abort() {
        rollBackTo(new int[0], false);
        return LoopFuture.DONE;
    }

    /** Until the next write, lets these keys commit on their own when the transaction needs another one. */
    void allowDetaching() {
        isDetachable = true;
    }

    public boolean isDetachable() {
        return isDetachable;
    }

    /** Returns the participant for the later keys, which sends nothing before {@code commit} has committed these. */
    RowParticipant createSuccessor(Supplier<LoopFuture<Void>> commit) {
        RowParticipant successor = new RowParticipant(context, shards, pacer);
        successor.precedingCommit = commit;
        return successor;
    }

    /** Returns whether there are several keys, and the transaction has not locked any of them. */
    boolean canLockInKeyOrder() {
        return keys.size() > 1 && keys.getFirst().phase == Phase.UNLOCKED;
    }

    /** Prepares a transaction that knows all its keys. Such transactions cannot deadlock among themselves. */
    LoopFuture<Void> prepareInKeyOrder() {
        locksInKeyOrder = true;
        return runStatements(keys.stream()
                        .sorted(Comparator.comparing(key -> key.shardKey))
                        .toList())
                .thenCompose(_ -> prepare());
    }

    /**
     * Returns whether a write has failed or not run, so that the client gets an error for it and not for its COMMIT.
     */
    boolean hasUnfinishedWrite() {
        return keys.stream().flatMap(key -> key.queuedCalls.stream()).anyMatch(ShardCall::isWrite);
    }

    /** Returns whether a key is only locked, as by FOR UPDATE. */
    boolean hasKeyWithoutWrites() {
        return keys.stream().anyMatch(key -> !key.hasWrites);
    }

    /** Commits the keys with writes, keeps the others locked, and returns whether any key has committed. */
    LoopFuture<Boolean> commitWrittenKeys() {
        List<KeyTransaction> written =
                keys.stream().filter(key -> key.hasWrites).toList();
        return prepare().thenCompose(_ -> commitPrepared(written)).thenApply(_ -> {
            isPrepared = false;
            isDetachable = false;
            totalBytes = 0;
            releaseRetainedCalls();
            removeKeys(key -> key.hasWrites);
            return !written.isEmpty();
        });
    }

    /** Returns the number of statements in effect under each key. Requires a flush. */
    public int[] createSavepoint() {
        return keys.stream()
                .mapToInt(key -> key.shardTransaction.statementCount())
                .toArray();
    }

    /**
     * Undoes what followed {@code savepoint}.
     *
     * @param keepsLocks whether the keys that were locked after {@code savepoint} stay locked
     */
    public void rollBackTo(int[] savepoint, boolean keepsLocks) {
        Set<KeyTransaction> released = new HashSet<>();
        for (int index = 0; index < keys.size(); index++) {
            KeyTransaction key = keys.get(index);
            if (index < savepoint.length) {
                key.rollBackTo(savepoint[index]);
            } else if (keepsLocks && key.shardTransaction.holdsLock()) {
                key.rollBackTo(0);
                key.phase = Phase.LOCKED;
            } else {
                key.shardTransaction.rollback();
                released.add(key);
            }
        }
        removeKeys(released::contains);
        releaseRetainedCalls();
        round.clearFailure();
        isPrepared = false;
        unsentCallCount = 0;
        unsentBytes = 0;
    }

    /** Returns the participant for the session's next writes, after a commit or an abort. It is usually this one. */
    RowParticipant recycle() {
        releaseRetainedCalls();
        if (additionCount > MAX_REUSABLE_ADDITION_COUNT || round.isRunning()) {
            return new RowParticipant(context, shards, pacer);
        }
        if (!keys.isEmpty()) {
            spareKey = keys.getFirst();
            spareKey.shardKey = NO_KEY;
            spareKey.replayLog = null;
            keys.clear();
            keysByValue = null;
        }
        usedTableIds.clear();
        additionCount = 0;
        totalBytes = 0;
        isPrepared = false;
        locksInKeyOrder = false;
        isDetachable = false;
        allowsReplay = false;
        precedingCommit = null;
        return this;
    }

    private KeyTransaction beginKeyTransaction(ByteKey shardKey) {
        if (keys.size() == MAX_KEY_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction can lock at most " + MAX_KEY_COUNT + " shard key values");
        }
        KeyTransaction key = spareKey;
        if (key == null) {
            return new KeyTransaction(shardKey, shards, round);
        }
        spareKey = null;
        key.restart(shardKey);
        return key;
    }

    private void removeKeys(Predicate<KeyTransaction> isRemoved) {
        keys.removeIf(isRemoved);
        keysByValue = null;
    }

    private @Nullable KeyTransaction findKey(ByteKey shardKey) {
        if (keys.size() > 1) {
            return getKeysByValue().get(shardKey);
        }
        return !keys.isEmpty() && keys.getFirst().shardKey.equals(shardKey) ? keys.getFirst() : null;
    }

    private Map<ByteKey, KeyTransaction> getKeysByValue() {
        if (keysByValue == null) {
            keysByValue = new LinkedHashMap<>(Maps.uniqueIndex(keys, key -> key.shardKey));
        }
        return keysByValue;
    }

    private LoopFuture<Void> awaitAdmission(int shardId) {
        LoopFuture<Void> pacing = awaitPacing();
        return pacing.hasSucceeded()
                ? context.awaitCausalDependencies(shardId)
                : pacing.thenCompose(_ -> context.awaitCausalDependencies(shardId));
    }

    private LoopFuture<Void> awaitPacing() {
        LoopFuture<Void> pacing = pacer.admit(usedTableIds, totalBytes);
        return pacing.hasSucceeded()
                ? pacing
                : context.cancellation().awaitCompletion(pacing).thenCompose(_ -> pacing);
    }

    private LoopFuture<Void> runStatements(List<KeyTransaction> targets) {
        boolean isOrdered = locksInKeyOrder
                || (targets.size() <= MAX_ORDERED_KEY_COUNT
                        && targets.stream().anyMatch(key -> key.phase == Phase.UNLOCKED));
        return startRound(targets, false, isOrdered ? 1 : MAX_CONCURRENT_REQUESTS);
    }

    private LoopFuture<Void> commitPrepared(List<KeyTransaction> targets) {
        return Futures.call(() -> context.cancellation().runUninterruptibly(() -> sendCommits(targets)));
    }

    private LoopFuture<Void> sendCommits(List<KeyTransaction> targets) {
        return startRound(targets, true, MAX_CONCURRENT_REQUESTS);
    }

    private LoopFuture<Void> startRound(List<KeyTransaction> targets, boolean commits, int maxConcurrency) {
        unsentCallCount = 0;
        unsentBytes = 0;
        return round.start(targets, commits, maxConcurrency);
    }

    private final class CommitDriver implements AtomicCommit.Driver<KeyTransaction> {
        @Override
        public ShardTransaction getTransaction(KeyTransaction key) {
            return key.shardTransaction;
        }

        @Override
        public LoopFuture<Void> runStatements(List<KeyTransaction> parts) {
            return flushKeys(parts);
        }

        @Override
        public LoopFuture<Void> sendCommits(List<KeyTransaction> parts) {
            return RowParticipant.this.sendCommits(parts);
        }

        @Override
        public LoopFuture<Void> awaitAdmission(int homeShardId) {
            return context.awaitCausalDependencies(homeShardId);
        }
    }
}
