package io.lockstep.gateway.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The cluster-wide advisory locks of one session. The controller records the owners; this class counts reentries. */
public final class AdvisoryLocks {
    private static final int MAX_LOCK_COUNT = 1024;
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    /** An older grant may expire before the {@link LockWatchdog} notices, so it is requested again. */
    private static final long MAX_GRANT_AGE_NANOS = SECONDS.toNanos(5);

    /** Outlasts an election of the controller. An unlock that takes longer continues in the background. */
    private static final long RELEASE_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** An acquisition waits as long for the earlier unlocks as for its own request. */
    private static final long EARLIER_UNLOCKS_TIMEOUT_NANOS = SECONDS.toNanos(15);

    /** How long a request may outlast lock_timeout, so that a short one does not fail on a free lock. */
    private static final long REQUEST_GRACE_PERIOD_NANOS = SECONDS.toNanos(1);

    private static final SqlError LOCK_TIMEOUT =
            new SqlError(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
    private static final SqlError UNLOCK_PENDING = new SqlError(
            SqlState.LOCK_NOT_AVAILABLE,
            "timed out waiting for the controller to release an earlier advisory lock of this session");
    private static final SqlError LOCKS_LOST = new SqlError(
            SqlState.CONNECTION_FAILURE,
            "terminating connection because its advisory locks may have expired while the node had no contact with the controller");

    private final LockContext session;
    private final LockWatchdog watchdog;
    private final Multiset<String> sessionLocks = LinkedHashMultiset.create();
    private final Set<String> transactionLocks = new LinkedHashSet<>();

    /** What the running statement has added to {@link #sessionLocks}. */
    private final Multiset<String> statementLocks = LinkedHashMultiset.create();

    /** What it has removed of the earlier statements' acquisitions. */
    private final Multiset<String> statementUnlocks = LinkedHashMultiset.create();

    /** The unlocks of its abandoned attempts, which cannot be undone and so are not repeated. */
    private final Multiset<String> completedUnlocks = LinkedHashMultiset.create();

    /** Requests are sent one at a time, so that a late unlock cannot release a newer acquisition. */
    private LoopFuture<?> lastRequest = LoopFuture.DONE;

    public AdvisoryLocks(LockContext session) {
        this.session = session;
        Lane lane = session.lane();
        watchdog = new LockWatchdog(
                lane.loop(),
                () -> !sessionLocks.isEmpty() || !transactionLocks.isEmpty(),
                () -> lane.cluster().isConnected()
                        && lane.cluster().metadata().isLive(lane.runtime().nodeId()),
                () -> session.connection().terminate(LOCKS_LOST));
    }

    public LoopFuture<Boolean> tryLock(String key, boolean isTransactionScoped) {
        session.cancellation().throwIfCancelled();
        if (!isHeld(key) && sessionLocks.elementSet().size() + transactionLocks.size() >= MAX_LOCK_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can hold at most " + MAX_LOCK_COUNT + " advisory locks");
        }
        LoopFuture<Boolean> acquisition = isHeld(key) ? LoopFuture.completedFuture(true) : acquireAfterUnlocks(key);
        return acquisition.thenApply(isAcquired -> {
            if (session.cancellation().reason() != null) {
                releaseIfUnused(key);
            } else if (isAcquired) {
                (isTransactionScoped ? transactionLocks : sessionLocks).add(key);
                statementLocks.add(key, isTransactionScoped ? 0 : 1);
                watchdog.start();
            }
            session.cancellation().throwIfCancelled();
            return isAcquired;
        });
    }

    public LoopFuture<Void> lock(String key, boolean isTransactionScoped) {
        long startNanos = session.lane().loop().nowNanos();
        long timeoutNanos = session.settings().lockTimeoutNanos();
        LoopFuture<Void> acquisition = tryLock(key, isTransactionScoped)
                .thenCompose(_ -> Futures.repeatWhile(() -> !isHeld(key), () -> {
                    if (timeoutNanos > 0 && session.lane().loop().nowNanos() - startNanos >= timeoutNanos) {
                        throw new SqlException(LOCK_TIMEOUT);
                    }
                    return session.sleep(POLL_INTERVAL_NANOS)
                            .thenCompose(_ -> tryLock(key, isTransactionScoped))
                            .thenAccept(_ -> {});
                }));
        Cancellable timer = timeoutNanos == 0
                ? Cancellable.NONE
                : session.lane()
                        .loop()
                        .schedule(
                                timeoutNanos + REQUEST_GRACE_PERIOD_NANOS,
                                () -> session.cancellation().cancel(LOCK_TIMEOUT));
        return LockWaitReporter.reportUntil(
                session, new LockId.Advisory(key), acquisition.whenComplete((_, _) -> timer.cancel()));
    }

    /** Undoes one session-level acquisition, and returns whether there was one. */
    public LoopFuture<Boolean> unlock(String key) {
        boolean isReplay = !statementLocks.contains(key) && completedUnlocks.remove(key);
        boolean wasHeld = isReplay || sessionLocks.remove(key);
        if (wasHeld && !statementLocks.remove(key)) {
            statementUnlocks.add(key);
        }
        if (wasHeld && !isReplay) {
            releaseIfUnused(key);
        }
        return awaitUnlocks(RELEASE_TIMEOUT_NANOS).thenApply(_ -> wasHeld);
    }

    /** Undoes one session-level acquisition by the running statement, if it has not unlocked it. */
    public void undoLock(String key) {
        if (statementLocks.remove(key) && sessionLocks.remove(key)) {
            releaseIfUnused(key);
        }
    }

    public void beginStatement() {
        statementLocks.clear();
        statementUnlocks.clear();
        completedUnlocks.clear();
    }

    public void restartStatement() {
        List.copyOf(statementLocks).forEach(this::undoLock);
        completedUnlocks.addAll(statementUnlocks);
        statementUnlocks.clear();
    }

    public LoopFuture<?> releaseSessionLocks() {
        statementLocks.clear();
        return releaseAll(sessionLocks.elementSet());
    }

    public LoopFuture<Void> releaseTransactionLocks() {
        return transactionLocks.isEmpty()
                ? LoopFuture.DONE
                : releaseAll(transactionLocks).thenAccept(_ -> {});
    }

    public Stream<LockId> streamHeldLocks() {
        return Stream.concat(sessionLocks.elementSet().stream(), transactionLocks.stream())
                .map(LockId.Advisory::new);
    }

    private LoopFuture<?> releaseAll(Set<String> keys) {
        List<String> releasedKeys = List.copyOf(keys);
        keys.clear();
        releasedKeys.forEach(this::releaseIfUnused);
        return awaitUnlocks(RELEASE_TIMEOUT_NANOS);
    }

    /**
     * Waits for the unlocks so far, which continue if {@code timeoutNanos} or a new cancellation ends the wait. Never fails,
     * because the transaction may have committed.
     */
    private LoopFuture<Void> awaitUnlocks(long timeoutNanos) {
        if (lastRequest.isDone()) {
            return LoopFuture.DONE;
        }
        LoopFuture<Void> wait = new LoopFuture<>();
        Runnable endWait = () -> wait.complete(null);
        Cancellable timer = session.lane().loop().schedule(timeoutNanos, endWait);
        Futures.addCallback(lastRequest, _ -> endWait.run());
        return session.cancellation().addListener(wait, endWait).whenComplete((_, _) -> timer.cancel());
    }

    private LoopFuture<Boolean> acquireAfterUnlocks(String key) {
        return awaitUnlocks(EARLIER_UNLOCKS_TIMEOUT_NANOS)
                .thenCompose(_ -> session.cancellation()
                        .startOperation(() -> lastRequest.isDone()
                                ? sendTryLock(key)
                                : LoopFuture.failedFuture(new SqlException(UNLOCK_PENDING))));
    }

    private boolean isHeld(String key) {
        return sessionLocks.contains(key) || transactionLocks.contains(key);
    }

    private LoopFuture<Boolean> sendTryLock(String key) {
        long sentNanos = session.lane().loop().nowNanos();
        return session.lane()
                .controller()
                .tryLock(session.sessionId(), key, false)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        // The outcome is unknown, so the lock may have been granted.
                        releaseIfUnused(key);
                    }
                })
                .thenCompose(
                        isAcquired -> isAcquired && session.lane().loop().nowNanos() - sentNanos > MAX_GRANT_AGE_NANOS
                                ? sendTryLock(key)
                                : LoopFuture.completedFuture(isAcquired));
    }

    private void releaseIfUnused(String key) {
        if (!isHeld(key)) {
            lastRequest = lastRequest.handleCompose(
                    (_, _) -> session.lane().controller().unlock(session.sessionId(), key, false));
        }
    }
}
