package io.lockstep.gateway.session;

import io.lockstep.gateway.async.Futures;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.SessionCommand.Isolation;
import io.lockstep.sql.plan.SessionCommand.TransactionModes;
import io.lockstep.storage.ByteKey;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The modes of a session's current transaction, the accesses that they allow, and the cut that it may hold. */
public final class TransactionIsolation {
    private final Session session;
    private final Transaction transaction;

    // Null until BEGIN or SET TRANSACTION, so that the session's defaults apply.
    private @Nullable Isolation level;
    private @Nullable Boolean isReadOnly;

    private @Nullable Snapshot snapshot;
    private boolean hasReadWithoutLock;
    private boolean hasWrite;
    private boolean hasContinuedWrite;
    private boolean isUnrestricted;

    /** Whether a query string or pipeline has begun to read at one cut, which its last statement must use too. */
    private boolean hasImplicitCut;

    TransactionIsolation(Session session, Transaction transaction) {
        this.session = session;
        this.transaction = transaction;
    }

    public boolean isReadOnly() {
        return isReadOnly == null ? session.settings().isReadOnlyByDefault() : isReadOnly;
    }

    /** Returns whether all statements read at one cut. */
    public boolean holdsOneCut() {
        return hasImplicitCut || (transaction.mayContinue() && (isReadOnly() || isRepeatableReader()));
    }

    /** Returns whether a read without a lock must keep its cut for the rest of a query string or pipeline. */
    public boolean needsImplicitCut() {
        return (isReadOnly() || getLevel() != Isolation.READ_COMMITTED)
                && !session.coordinator().isInBlock()
                && transaction.mayContinue();
    }

    /** Must precede a schema change, whose result the catalog of that cut lacks. */
    public void releaseImplicitCut() {
        if (hasImplicitCut) {
            releaseCut();
        }
    }

    /** A user who cannot write gets repeatable reads from a cut, because a lock would let that user block writers. */
    private boolean isRepeatableReader() {
        return !session.isWriter() && getLevel() != Isolation.READ_COMMITTED;
    }

    /** Returns whether a read must hold the lock on its shard key value. */
    public boolean locksReads() {
        return isRepeatableWriter()
                && (isBlockOrWrite() || ((hasLock() || transaction.mayContinue()) && !hasReadWithoutLock));
    }

    /** Returns whether a query string or pipeline that has only read under another value must read {@code key} at a cut. */
    public boolean needsCutToRead(ByteKey key) {
        return isRepeatableWriter()
                && !isBlockOrWrite()
                && session.coordinator().rows().isAdditionalKey(key);
    }

    private boolean isBlockOrWrite() {
        return session.coordinator().isInBlock()
                || hasWrite
                || session.coordinator().rows().hasWrites();
    }

    private boolean hasLock() {
        return session.coordinator().rows().isActive();
    }

    private boolean isRepeatableWriter() {
        return !isReadOnly() && session.isWriter() && getLevel() != Isolation.READ_COMMITTED;
    }

    /** Runs {@code work} as under READ COMMITTED. A constraint needs the latest rows of any shard key value, at every level. */
    public <T> LoopFuture<T> runUnrestricted(Supplier<LoopFuture<T>> work) {
        if (isUnrestricted) {
            return Futures.call(work);
        }
        boolean hadReadWithoutLock = hasReadWithoutLock;
        return Futures.call(() -> {
                    checkLockAllowed();
                    isUnrestricted = true;
                    return work.get();
                })
                .whenComplete((_, _) -> {
                    isUnrestricted = false;
                    hasReadWithoutLock = hadReadWithoutLock;
                });
    }

    public boolean isUnrestricted() {
        return isUnrestricted;
    }

    Isolation getLevel() {
        if (isUnrestricted) {
            return Isolation.READ_COMMITTED;
        }
        return level == null
                ? SessionParameters.parseIsolation(session.settings().defaultIsolation())
                : level;
    }

    private boolean changesModes(TransactionModes modes) {
        return (modes.isolation() != null && modes.isolation() != getLevel())
                || (modes.isReadOnly() != null && modes.isReadOnly() != isReadOnly());
    }

    public void setModes(TransactionModes modes) {
        // DDL that a script has published before its BEGIN does not depend on the modes.
        if (changesModes(modes)
                && (hasReadWithoutLock || hasLock() || session.schema().hasUnpublishedChanges())) {
            throw new SqlException(SqlState.ACTIVE_SQL_TRANSACTION, "transaction modes must be set before any query");
        }
        level = modes.isolation() == null ? getLevel() : modes.isolation();
        isReadOnly = modes.isReadOnly() == null ? isReadOnly() : modes.isReadOnly();
    }

    /** Returns an action that restores the current modes. */
    Runnable createSavepoint() {
        Isolation savedLevel = level;
        Boolean wasReadOnly = isReadOnly;
        return () -> {
            level = savedLevel;
            isReadOnly = wasReadOnly;
            if (!holdsOneCut()) {
                releaseCut();
            }
        };
    }

    /** Records the start of a write statement, whose own reads come before its lock. */
    public void recordWrite() {
        hasWrite = true;
        hasContinuedWrite |= transaction.mayContinue();
        session.freshness().recordWrite();
    }

    /** Returns whether a write has run that was not the last statement, even one that locked nothing. */
    boolean hasContinuedWrite() {
        return hasContinuedWrite;
    }

    /** Records a read of a view or of unlocked rows, if the isolation level allows one. */
    public void recordReadWithoutLock() {
        if (isRepeatableWriter() && isBlockOrWrite()) {
            throw createIsolationError();
        }
        // The rows that were read under the lock are the same at the cut, since the lock lasts until the commit.
        hasImplicitCut |= needsImplicitCut() || (isRepeatableWriter() && hasLock());
        hasReadWithoutLock = true;
    }

    public boolean allowsSeveralKeys() {
        return getLevel() == Isolation.READ_COMMITTED && !session.settings().isSingleKey();
    }

    /** Throws unless this transaction may write under more than one shard key value. */
    public void checkSecondKey() {
        if (getLevel() != Isolation.READ_COMMITTED) {
            throw createIsolationError();
        }
        if (session.settings().isSingleKey()) {
            throw new SqlException(
                            SqlState.INVALID_TRANSACTION_STATE,
                            "a transaction can write under only one shard key value")
                    .withHint("Use one transaction per value, or SET lockstep.atomicity = 'transaction'.");
        }
    }

    /** Returns the cut that a read-only block holds, or null before its first read. */
    public @Nullable Snapshot getHeldSnapshot() {
        return snapshot;
    }

    /** Returns the cut for a statement to read at. Pass it to {@link #releaseSnapshot} afterwards. */
    public LoopFuture<Snapshot> acquireSnapshot(CutCoverage required) {
        if (snapshot != null) {
            if (!session.token().isCoveredBy(snapshot.cut())) {
                throw new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "the token is newer than cut " + snapshot.cut().number()
                                        + ", which this transaction holds")
                        .withHint("Set the token before the transaction's first read.");
            }
            return LoopFuture.completedFuture(snapshot);
        }
        return Snapshot.acquire(session, required).thenApply(acquired -> {
            snapshot = holdsOneCut() ? acquired : null;
            return acquired;
        });
    }

    public void releaseSnapshot(Snapshot released) {
        if (!released.equals(snapshot)) {
            released.close();
        }
    }

    boolean hasReadWithoutLock() {
        return hasReadWithoutLock;
    }

    /** Throws unless the earlier reads allow this transaction to take a lock. */
    void checkLockAllowed() {
        if (hasReadWithoutLock && getLevel() != Isolation.READ_COMMITTED) {
            throw createIsolationError();
        }
    }

    private void releaseCut() {
        if (snapshot != null) {
            snapshot.close();
        }
        snapshot = null;
        hasImplicitCut = false;
    }

    void reset() {
        releaseCut();
        level = null;
        isReadOnly = null;
        hasReadWithoutLock = false;
        hasWrite = false;
        hasContinuedWrite = false;
    }

    private static SqlException createIsolationError() {
        return new SqlException(
                        SqlState.INVALID_TRANSACTION_STATE,
                        "a read-write transaction above READ COMMITTED can access only the table rows of one shard key value")
                .withHint("Use BEGIN READ ONLY to read views and other values at one cut, or READ COMMITTED.");
    }
}
