package io.lockstep.gateway.write;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.ScannedKeys;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.ByteKey;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One execution of a write that reads tables under the shard key values that it writes, and so must lock them first. An
 * attempt whose rows belong to other values than it has locked starts over with those.
 */
final class LockingWrite {
    /** A query such as one with an unordered LIMIT may never choose the same values twice. The last attempt accepts any. */
    private static final int MAX_ATTEMPT_COUNT = 8;

    private static final SqlError KEYS_NOT_LOCKED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the statement read a shard key value before locking it");

    private final Session session;
    private final WriteLocks locks;
    private final ScannedKeys scannedKeys;
    private final Function<LockingWrite, LoopFuture<WriteOutcome>> body;
    private final boolean isWholeTransaction;

    /** The values that the current attempt locks before it reads. */
    private List<ByteKey> keys = List.of();

    /** Those of them that the transaction had not locked before. */
    private List<ByteKey> addedKeys = List.of();

    private int attemptCount = 1;

    private LockingWrite(
            Session session,
            WriteLocks locks,
            ScannedKeys scannedKeys,
            boolean isWholeTransaction,
            Function<LockingWrite, LoopFuture<WriteOutcome>> body) {
        this.session = session;
        this.locks = locks;
        this.scannedKeys = scannedKeys;
        this.isWholeTransaction = isWholeTransaction;
        this.body = body;
    }

    /** {@code body} runs the reads, and calls {@link #checkKeys} or {@link #releaseSearchedKeys} before its first write. */
    static LoopFuture<WriteOutcome> execute(
            Session session,
            WriteLocks locks,
            Object[] parameters,
            Function<LockingWrite, LoopFuture<WriteOutcome>> body) {
        boolean isWholeTransaction = session.transaction().isSingleStatement();
        return locks.evaluateScannedKeys(session, parameters).thenCompose(scannedKeys -> {
            LockingWrite write = new LockingWrite(session, locks, scannedKeys, isWholeTransaction, body);
            return locks.findKeys(session, parameters).thenCompose(found -> {
                write.keys = write.selectLockableKeys(found.stream());
                return write.runAttempt();
            });
        });
    }

    /** Ends the attempt if it has read under one of {@code writtenKeys} without the lock, and could have had it. */
    void checkKeys(Stream<ByteKey> writtenKeys) {
        List<ByteKey> requiredKeys = selectLockableKeys(writtenKeys);
        if (requiredKeys.isEmpty() || attemptCount == MAX_ATTEMPT_COUNT) {
            releaseSearchedKeys();
        } else if (!getRows().getLockedKeys().containsAll(requiredKeys)) {
            keys = requiredKeys;
            throw new SqlException(KEYS_NOT_LOCKED);
        }
    }

    /** Precedes writes to values that are not locked yet, whose waits could otherwise cause a deadlock. */
    void releaseSearchedKeys() {
        if (!locks.isNamed()) {
            releaseUnwrittenKeys();
        }
    }

    private LoopFuture<WriteOutcome> runAttempt() {
        // In a block the application chooses the order of the values that it names. Otherwise key order prevents
        // deadlocks.
        List<ByteKey> orderedKeys = locks.isNamed() && session.coordinator().isInBlock()
                ? keys
                : keys.stream().sorted().toList();
        addedKeys = keys.stream()
                .filter(key -> !getRows().getLockedKeys().contains(key))
                .toList();

        locks.enqueueLocks(session, orderedKeys);
        return Futures.call(() -> body.apply(this))
                .thenApply(this::finishAttempt)
                .exceptionallyCompose(this::retry);
    }

    private WriteOutcome finishAttempt(WriteOutcome outcome) {
        // A value without rows must not use up the only one of the transaction.
        if (isWholeTransaction
                || !locks.isNamed()
                || !session.transaction().isolation().allowsSeveralKeys()) {
            releaseUnwrittenKeys();
        }
        return outcome;
    }

    private LoopFuture<WriteOutcome> retry(Throwable failure) {
        if (Futures.isError(failure, KEYS_NOT_LOCKED)) {
            releaseUnwrittenKeys();
            attemptCount++;
            session.restartStatement();
            return runAttempt();
        }
        if (Futures.isError(failure, ShardResult.STALE_PLAN)
                || Futures.hasSqlState(failure, SqlState.SNAPSHOT_TOO_OLD)) {
            // The statement starts again and takes its own locks. These would bind a new plan to the old schema.
            if (isWholeTransaction) {
                var _ = getRows().abort();
            } else {
                releaseUnwrittenKeys();
            }
        }
        return LoopFuture.failedFuture(failure);
    }

    /** Returns those of {@code candidates} under which the statement reads, or none if it may not lock them all. */
    private List<ByteKey> selectLockableKeys(Stream<ByteKey> candidates) {
        List<ByteKey> selected = candidates
                .filter(key -> !key.equals(PreparedWrite.NULL_KEY) && scannedKeys.containsKey(key))
                .distinct()
                .limit(WriteLocks.MAX_KEY_COUNT + 1)
                .toList();
        // Where a second value is an error, it is one only if the statement has a row for it.
        boolean isLockable = session.transaction().isolation().allowsSeveralKeys()
                ? selected.size() <= WriteLocks.MAX_KEY_COUNT
                : selected.size() == 1 && (!addedKeys.isEmpty() || !getRows().isAdditionalKey(selected.getFirst()));
        return isLockable ? selected : List.of();
    }

    /** A transaction above READ COMMITTED keeps the lock on what it has read. */
    private void releaseUnwrittenKeys() {
        if (!session.transaction().isolation().locksReads()) {
            getRows().releaseUnwrittenKeys(addedKeys);
        }
    }

    private RowParticipant getRows() {
        return session.coordinator().rows();
    }
}
