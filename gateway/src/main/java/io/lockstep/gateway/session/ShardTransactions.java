package io.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.storage.ByteKey;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shard key values that a transaction locks, with the statements that have not been sent yet. Statements are sent
 * as late as possible, so that a pipelined transaction reaches its shard as one request. There is more than one key
 * only under {@code per_key} atomicity.
 */
final class ShardTransactions implements ShardTransaction.LockWaitListener, LockWaitReporter.Wait {
    private static final int MAX_KEY_COUNT = 10_000;
    private static final int MAX_CONCURRENT_REQUESTS = 256;
    private static final int FULL_CALL_COUNT = 1024;
    private static final long FULL_BYTES = 1 << 20;

    /** Up to this many keys are locked one after another, so that applications can avoid deadlocks by their order. */
    private static final int MAX_ORDERED_KEY_COUNT = 64;

    /** The transaction on the shard of one key. */
    private static final class Participant {

        final ShardTransaction transaction;
        final List<ShardCall> unsentCalls = new ArrayList<>(4);
        boolean isLocked;
        boolean hasWrites;
        boolean isCommitted;
        boolean isMoveSource;
        boolean isMoveDestination;

        /** The index of the first write among the statements in effect. */
        int firstWriteIndex = Integer.MAX_VALUE;

        @Nullable
        SqlError error;

        Participant(ShardTransaction transaction) {
            this.transaction = transaction;
        }

        void rollBackTo(int keptStatementCount) {
            transaction.rollbackTo(keptStatementCount);
            if (firstWriteIndex >= keptStatementCount) {
                firstWriteIndex = Integer.MAX_VALUE;
                hasWrites = false;
            }
        }

        long getFirstUnsentPosition() {
            return unsentCalls.isEmpty()
                    ? Long.MAX_VALUE
                    : unsentCalls.getFirst().queuePosition();
        }
    }

    private final Session session;
    private final Map<ByteKey, Participant> participants = LinkedHashMap.newLinkedHashMap(1);
    private final IntSet usedTableIds = new IntArraySet(4);
    private long callCount;
    private int unsentCallCount;
    private long unsentBytes;
    private long totalBytes;

    /** The session's memory for the results of some keys, while it waits for those of others. */
    private long heldResultBytes;

    private boolean isPrepared;
    private boolean locksInKeyOrder;
    private @Nullable LockWaitReporter waitReporter;
    /** The error of a write, which stands until a rollback to a savepoint. */
    private @Nullable SqlError failure;

    ShardTransactions(Session session) {
        this.session = session;
    }

    Set<ByteKey> keys() {
        return participants.keySet();
    }

    IntSet usedTableIds() {
        return usedTableIds;
    }

    Stream<LockId> streamRowLocks() {
        return participants.values().stream()
                .map(participant -> participant.transaction)
                .filter(ShardTransaction::isOpen)
                .map(ShardTransaction::getLockId);
    }

    List<LockId> listRowLocks(List<byte[]> shardKeys) {
        return shardKeys.stream()
                .map(key -> participants.get(new ByteKey(key)))
                .filter(Objects::nonNull)
                .map(participant -> participant.transaction.getLockId())
                .toList();
    }

    @Override
    public Stream<LockId> streamAwaitedLocks() {
        return participants.values().stream().flatMap(participant -> participant.transaction.listBlockers().stream());
    }

    @Override
    public boolean isAbortable() {
        return !locksInKeyOrder && streamRowLocks().findAny().isPresent();
    }

    @Override
    public boolean onLockWait() {
        if (waitReporter == null) {
            waitReporter = new LockWaitReporter(session, ShardTransaction.LOCK_POLL_INTERVAL_NANOS, this);
        }
        return session.cancellation().reason() == null;
    }

    /** Adds a participant for {@code key}, and queues {@code call}, if present. */
    void add(ByteKey key, @Nullable ShardCall call) {
        Participant participant = participants.get(key);
        if (participant == null) {
            if (participants.size() == MAX_KEY_COUNT) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "a transaction can lock at most " + MAX_KEY_COUNT + " shard key values");
            }
            participant = new Participant(session.lane().shards().begin(List.of(key.bytes()), this));
            participants.put(key, participant);
        }
        if (call != null) {
            call.setQueuePosition(callCount++);
            participant.unsentCalls.add(call);
            usedTableIds.add(call.statement().plan().tableId());
            participant.hasWrites |= call.isWrite();
            unsentCallCount++;
            long callBytes = call.estimateBytes();
            unsentBytes += callBytes;
            totalBytes += callBytes;
        }
    }

    void recordRowMove(ByteKey sourceKey, ByteKey destinationKey) {
        if (sourceKey.equals(destinationKey)) {
            return;
        }
        Participant source = requireNonNull(participants.get(sourceKey));
        Participant destination = requireNonNull(participants.get(destinationKey));
        if (source.isMoveDestination || destination.isMoveSource) {
            throw new SqlException(
                            SqlState.INVALID_TRANSACTION_STATE,
                            "a transaction cannot move rows both to and from one shard key value")
                    .withHint("Run each UPDATE of the shard key in its own transaction.");
        }
        source.isMoveSource = true;
        destination.isMoveDestination = true;
    }

    boolean isFull() {
        return unsentCallCount >= FULL_CALL_COUNT || unsentBytes >= FULL_BYTES;
    }

    /** Returns whether a write has failed or not run, so that the client gets an error for it and not for its COMMIT. */
    boolean hasUnfinishedWrite() {
        return participants.values().stream()
                .flatMap(participant -> participant.unsentCalls.stream())
                .anyMatch(ShardCall::isWrite);
    }

    boolean mayHaveCommitted() {
        return participants.values().stream().anyMatch(participant -> participant.isCommitted)
                || (failure != null && failure.sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN));
    }

    LoopFuture<Void> flush() {
        return sendAll(
                participants.values().stream()
                        .filter(participant -> !participant.isLocked || !participant.unsentCalls.isEmpty())
                        .toList(),
                false);
    }

    /** Sends the published form of the change from {@code before} to {@code after} to every participant. Requires a flush. */
    LoopFuture<Void> adoptSchema(Catalog before, Catalog after) {
        return session.token().awaitNode().thenCompose(_ -> {
            Catalog published = session.lane().cluster().metadata().catalog();
            List<Operation.TableReplacement> replacements =
                    TableReplacements.listReplacements(usedTableIds, before, after, published);
            return runConcurrently(
                    List.copyOf(participants.values()),
                    participant -> session.callShard(callback ->
                                    participant.transaction.adoptSchema(published.version(), replacements, callback))
                            .thenAccept(_ -> {}));
        });
    }

    /** Runs the remaining statements, waits for admission, and confirms that every participant is open and can commit. */
    LoopFuture<Void> prepareCommit() {
        return flush().thenCompose(_ -> awaitAdmission(SessionToken.NO_SHARD))
                .thenCompose(_ -> sendAll(List.copyOf(participants.values()), false))
                .thenRun(() -> isPrepared = true);
    }

    /**
     * Commits each key. Several keys are prepared first, except outside a block while no lock is held: then each takes only one
     * request, and the failure of its statements does not stop the others.
     */
    LoopFuture<Void> commit(boolean isInBlock) {
        if (participants.isEmpty()) {
            return LoopFuture.DONE;
        }
        List<Participant> all = new ArrayList<>(participants.values());
        Participant first = all.getFirst();
        LoopFuture<Void> readiness;
        if (isPrepared) {
            readiness = LoopFuture.DONE;
        } else if (all.size() == 1) {
            readiness = first.hasWrites ? awaitAdmission(first.transaction.shardId()) : LoopFuture.DONE;
        } else if (first.isLocked) {
            readiness = prepareCommit();
        } else {
            readiness = isInBlock
                    ? lockInKeyOrder().thenCompose(_ -> prepareCommit())
                    : awaitAdmission(SessionToken.NO_SHARD);
        }
        return readiness.thenCompose(_ -> isPrepared ? commitPrepared(all) : sendAll(all, true));
    }

    /** Returns whether a key is only locked, as by FOR UPDATE. */
    boolean hasKeyWithoutWrites() {
        return participants.values().stream().anyMatch(participant -> !participant.hasWrites);
    }

    /** Commits the keys with writes, keeps the others locked, and returns whether any key has committed. */
    LoopFuture<Boolean> commitWrittenKeys() {
        List<Participant> written = participants.values().stream()
                .filter(participant -> participant.hasWrites)
                .toList();
        return prepareCommit().thenCompose(_ -> commitPrepared(written)).thenApply(_ -> {
            isPrepared = false;
            totalBytes = 0;
            return participants.values().removeIf(participant -> participant.hasWrites);
        });
    }

    private LoopFuture<Void> commitPrepared(List<Participant> targets) {
        return session.cancellation().runUninterruptibly(() -> sendAll(targets, true));
    }

    /** Runs the statements of a transaction that knows all its keys. Such transactions cannot deadlock among themselves. */
    private LoopFuture<Void> lockInKeyOrder() {
        locksInKeyOrder = true;
        return sendAll(List.copyOf(new TreeMap<>(participants).values()), false);
    }

    private LoopFuture<Void> awaitAdmission(int shardId) {
        LoopFuture<Void> pacing = session.lane().transactionPacer().admit(usedTableIds, totalBytes);
        if (pacing.hasSucceeded()) {
            return session.token().awaitAdmission(shardId);
        }
        return session.cancellation()
                .awaitCompletion(pacing)
                .thenCompose(_ -> pacing)
                .thenCompose(_ -> session.token().awaitAdmission(shardId));
    }

    /** Returns the number of statements in effect under each key. Requires a flush. */
    int[] createSavepoint() {
        return participants.values().stream()
                .mapToInt(participant -> participant.transaction.statementCount())
                .toArray();
    }

    /**
     * Undoes what followed {@code savepoint}.
     *
     * @param keepsLocks whether the keys that were locked after {@code savepoint} stay locked
     */
    void rollBackTo(int[] savepoint, boolean keepsLocks) {
        Iterator<Participant> remaining = participants.values().iterator();
        for (int index = 0; remaining.hasNext(); index++) {
            Participant participant = remaining.next();
            if (index < savepoint.length) {
                participant.rollBackTo(savepoint[index]);
            } else if (keepsLocks && participant.transaction.holdsLock()) {
                participant.rollBackTo(0);
                participant.isLocked = true;
            } else {
                participant.transaction.rollback();
                remaining.remove();
            }
            participant.unsentCalls.clear();
            participant.error = null;
        }
        failure = null;
        unsentCallCount = 0;
        unsentBytes = 0;
    }

    private LoopFuture<Void> sendAll(List<Participant> targets, boolean commits) {
        if (failure != null) {
            throw new SqlException(failure);
        }
        session.cancellation().throwIfCancelled();
        unsentCallCount = 0;
        unsentBytes = 0;
        LoopFuture<Void> replies;
        if (targets.size() == 1) {
            replies = send(targets.getFirst(), commits);
        } else if (commits && targets.stream().anyMatch(participant -> participant.isMoveSource)) {
            replies = commitMoveSourcesLast(targets);
        } else if (!commits && (locksInKeyOrder || locksInStatementOrder(targets))) {
            replies = Futures.forEach(targets, participant -> send(participant, false));
        } else {
            replies = sendConcurrently(targets, commits);
        }
        // A commit in flight may still succeed, so a cancellation only ends lock waits and costly
        // expressions, and the replies decide.
        return session.cancellation()
                .addListener(replies, () -> {
                    for (Participant participant : targets) {
                        participant.transaction.cancelEvaluation();
                        if (!participant.isLocked) {
                            participant.transaction.rollback();
                        }
                    }
                })
                .thenRun(() -> finishRequests(targets, commits));
    }

    private static boolean locksInStatementOrder(List<Participant> targets) {
        return targets.size() <= MAX_ORDERED_KEY_COUNT
                && targets.stream().anyMatch(participant -> !participant.isLocked);
    }

    /** Commits the deletion of moved rows only once a cut covers their insertion, so that no read misses a row. */
    private LoopFuture<Void> commitMoveSourcesLast(List<Participant> targets) {
        List<Participant> sources =
                targets.stream().filter(target -> target.isMoveSource).toList();
        List<Participant> others =
                targets.stream().filter(target -> !target.isMoveSource).toList();
        return sendConcurrently(others, true)
                .thenCompose(_ -> others.stream().allMatch(participant -> participant.isCommitted)
                        ? session.token()
                                .awaitAdmission(SessionToken.NO_SHARD)
                                .thenCompose(_ -> sendConcurrently(sources, true))
                        : LoopFuture.DONE)
                .exceptionally(cause -> {
                    sources.getFirst().error = Futures.toSqlError(cause);
                    return null;
                });
    }

    private LoopFuture<Void> sendConcurrently(List<Participant> targets, boolean commits) {
        return runConcurrently(
                targets,
                participant -> send(participant, commits).thenRun(() -> {
                    if (commits) {
                        // A failed key must not keep its lock while another one waits.
                        participant.transaction.rollback();
                    }
                }));
    }

    private static LoopFuture<Void> runConcurrently(
            List<Participant> targets, Function<Participant, LoopFuture<Void>> request) {
        Iterator<Participant> queue = targets.iterator();
        return LoopFuture.allOf(IntStream.range(0, Math.min(targets.size(), MAX_CONCURRENT_REQUESTS))
                .mapToObj(_ -> Futures.repeatWhile(queue::hasNext, () -> request.apply(queue.next())))
                .toList());
    }

    /** Never fails: the outcome is recorded in {@code participant}. */
    private LoopFuture<Void> send(Participant participant, boolean commits) {
        participant.error = session.cancellation().reason();
        if (participant.error != null) {
            return LoopFuture.DONE;
        }
        List<ShardStatement> statements = new ArrayList<>(participant.unsentCalls.size());
        for (ShardCall call : participant.unsentCalls) {
            statements.add(call.statement());
        }
        LoopFuture<ShardResult> reply = new LoopFuture<>();
        if (commits) {
            participant.transaction.commit(statements, session.createStatementOptions(), reply::complete);
        } else {
            participant.transaction.execute(statements, session.createStatementOptions(), reply::complete);
        }
        return reply.thenCompose(result -> handleReply(participant, result, commits));
    }

    private LoopFuture<Void> handleReply(Participant participant, ShardResult result, boolean commits) {
        session.token().addResult(result);
        if (!commits && participants.size() > 1 && !tryHoldResults(participant, result)) {
            return LoopFuture.DONE;
        }
        List<ShardCall> calls = participant.unsentCalls;
        int firstIndex =
                participant.transaction.statementCount() - result.statements().size();
        for (int i = 0; i < result.statements().size(); i++) {
            if (calls.get(i).isWrite()) {
                participant.firstWriteIndex = Math.min(participant.firstWriteIndex, firstIndex + i);
            }
            calls.get(i).setResult(result.statements().get(i));
        }
        calls.subList(0, result.statements().size()).clear();
        participant.error = result.error();
        participant.isLocked |= result.error() == null;
        participant.isCommitted = commits && result.error() == null;
        List<ShardCall> staleWrites = result.isStalePlan() ? ShardCall.findOldestWrites(calls) : List.of();
        if (staleWrites.isEmpty()) {
            return LoopFuture.DONE;
        }
        return Futures.call(() -> ShardCall.replanAll(session, staleWrites))
                .thenCompose(_ -> send(participant, commits))
                .exceptionally(cause -> {
                    participant.error = Futures.toSqlError(cause);
                    return null;
                });
    }

    /** Counts the rows of {@code result}, or fails {@code participant} with 53200. A rollback then undoes its statements. */
    private boolean tryHoldResults(Participant participant, ShardResult result) {
        long byteCount = StatementResult.sumPackedBytes(result.statements());
        try {
            session.connection().memory().reserve(byteCount, "the results of several shard key values");
            heldResultBytes += byteCount;
            return true;
        } catch (SqlException e) {
            participant.error = e.error();
            return false;
        }
    }

    private void finishRequests(List<Participant> targets, boolean commits) {
        if (heldResultBytes > 0) {
            session.connection().memory().release(heldResultBytes);
            heldResultBytes = 0;
        }
        if (waitReporter != null) {
            waitReporter.cancel();
            waitReporter = null;
        }
        throwFirstError(targets, commits);
    }

    private void throwFirstError(List<Participant> targets, boolean commits) {
        // The cancellation may have rolled back a request that went on to succeed.
        SqlError error = commits ? null : session.cancellation().reason();
        int committedCount = 0;
        long failedPosition = Long.MAX_VALUE;
        for (Participant participant : targets) {
            committedCount += participant.isCommitted ? 1 : 0;
            if (participant.error != null) {
                // The client gets the error as the reply to the earliest statement that failed.
                error = error != null && participant.getFirstUnsentPosition() < failedPosition
                        ? PartialCommits.chooseError(participant.error, error)
                        : PartialCommits.chooseError(error, participant.error);
                failedPosition = Math.min(failedPosition, participant.getFirstUnsentPosition());
            }
        }
        if (error != null) {
            error = PartialCommits.chooseError(session.cancellation().reason(), error);
            if (committedCount > 0) {
                error = PartialCommits.describe(
                        error, "the writes under " + committedCount + " of " + targets.size() + " shard key values");
            }
            // Only queries report a stale plan, and their statement starts over.
            if (error.equals(ShardResult.STALE_PLAN)) {
                targets.forEach(participant -> participant.unsentCalls.removeIf(call -> !call.isWrite()));
            } else {
                failure = error;
            }
            throw new SqlException(error);
        }
    }
}
