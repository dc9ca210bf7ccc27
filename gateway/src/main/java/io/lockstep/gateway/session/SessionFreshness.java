package io.lockstep.gateway.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.ConfirmedCuts;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.token.Token;
import io.lockstep.pgwire.ArrivalTimes.Arrival;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;

/** A session's part in {@link ReadFreshness}: its reads follow all acknowledged writes, and its commits precede all later reads. */
public final class SessionFreshness {
    private static final long CONNECTION_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    private final Session session;
    private final Lane lane;
    private final ConfirmedCuts confirmedCuts;

    /** The token covers the writes that were acknowledged before the connection's input up to this offset was sent. */
    private long freshInputOffset;

    private boolean hasStatementStart;
    private long statementStartNanos;
    private boolean hasWrites;

    SessionFreshness(Session session, Lane lane) {
        this.session = session;
        this.lane = lane;
        this.confirmedCuts = lane.resources().confirmedCuts();
    }

    /** Returns whether the session's {@code lockstep.read_consistency}, or else the cluster's, is {@code latest}. */
    public boolean readsLatest() {
        Boolean setting = session.settings().readsLatest();
        return setting == null ? getClusterFreshness().readsLatest() : setting;
    }

    /** Must precede each statement, which may not reuse the cuts or the shard positions that an earlier one has fetched. */
    public void beginStatement() {
        hasStatementStart = false;
        session.token().resetFreshness();
    }

    /** Makes the token cover what a read must see, apart from the positions that it already has. */
    public LoopFuture<Void> refreshToken() {
        return readsLatest() ? refreshTokenAsOf(lane.loop().nowNanos()) : LoopFuture.DONE;
    }

    private LoopFuture<Void> refreshTokenAsOf(long startNanos) {
        confirmedCuts.recordRead();
        if (!hasStatementStart || !session.token().reusesFreshness()) {
            hasStatementStart = true;
            statementStartNanos = startNanos;
        }
        return addConfirmedCut(statementStartNanos, /* waitedNanos= */ 0);
    }

    /**
     * Like {@link #refreshToken}, but a page read that follows another began when it arrived, and shares that time with the
     * others of its packet. So the time that it has queued counts toward its wait.
     */
    public LoopFuture<Void> refreshTokenForPage() {
        if (session.connection().getDispatchedByteCount() <= freshInputOffset) {
            confirmedCuts.recordRead();
            return LoopFuture.DONE;
        }
        if (!readsLatest()) {
            return LoopFuture.DONE;
        }
        Arrival arrival = freshInputOffset == 0
                ? new Arrival(
                        session.connection().getReceivedByteCount(), lane.loop().nowNanos())
                : session.connection().findArrival();
        long inputOffset = arrival.endOffset();
        LoopFuture<Void> refresh = refreshTokenAsOf(arrival.timeNanos());
        if (!refresh.hasSucceeded()) {
            return refresh.thenRun(() -> freshInputOffset = inputOffset);
        }
        freshInputOffset = inputOffset;
        return refresh;
    }

    /** Must precede any statement that is not a page read. It may wait for a lock, or replace the token. */
    public void endPageReads() {
        freshInputOffset = 0;
    }

    /** Records a statement that writes rows or changes the schema. One that changes nothing may have seen a commit that is in no cut. */
    public void recordWrite() {
        hasWrites = true;
    }

    /** Precedes a commit. Without the controller it could not be acknowledged, and an error before it is safe to retry. */
    LoopFuture<Void> awaitController() {
        if (canAcknowledgeCommits()) {
            return LoopFuture.DONE;
        }
        long deadlineNanos = lane.loop().nowNanos() + session.settings().waitTimeoutNanos();
        return Futures.repeatWhile(() -> !canAcknowledgeCommits(), () -> {
            if (lane.loop().nowNanos() - deadlineNanos >= 0) {
                throw new SqlException(
                        SqlState.LOCK_NOT_AVAILABLE,
                        "lockstep.wait_timeout expired: node %d has lost the controller, which commits need under read_consistency = 'latest'"
                                .formatted(lane.runtime().nodeId()));
            }
            return session.sleep(CONNECTION_POLL_INTERVAL_NANOS);
        });
    }

    private boolean canAcknowledgeCommits() {
        return lane.cluster().isConnected() || !getClusterFreshness().delaysCommits();
    }

    /** Waits, if the transaction has committed writes, until every read under {@code latest} sees them. Fails only with 08007. */
    LoopFuture<Void> finishTransaction(boolean isCommitted) {
        boolean hasCommittedWrites = hasWrites && isCommitted;
        hasWrites = false;
        // Without a lease, the cluster may have switched to 'latest' without this node.
        if (!hasCommittedWrites
                || (lane.leaseWaiters().hasLease() && !getClusterFreshness().delaysCommits())) {
            return LoopFuture.DONE;
        }
        return Futures.call(session.token()::awaitCommitCoverage)
                .thenCompose(_ -> awaitStalenessBound())
                .exceptionally(failure -> {
                    throw new SqlException(new SqlError(
                                    SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                                    "the transaction has committed, but other sessions may not see it yet: "
                                            + Futures.toSqlError(failure).message())
                            .withHint("Do not repeat it. It becomes visible when this node reaches the controller."));
                });
    }

    /** The metadata is at least as new as the covering cut, so its bound includes every confirmation of an earlier cut. */
    private LoopFuture<Void> awaitStalenessBound() {
        long waitNanos = getClusterFreshness().computeCommitWaitNanos();
        if (waitNanos == 0) {
            return LoopFuture.DONE;
        }
        LoopFuture<Void> expiry = new LoopFuture<>();
        lane.loop().schedule(waitNanos, () -> expiry.complete(null));
        return expiry;
    }

    private LoopFuture<Void> addConfirmedCut(long startNanos, long waitedNanos) {
        if (!getClusterFreshness().coversAcknowledgedWrites()) {
            return session.token().addCutOfAllShards();
        }
        long cutNumber = confirmedCuts.findCut(startNanos);
        if (cutNumber != Token.NO_CUT) {
            session.token().importCut(cutNumber);
            return LoopFuture.DONE;
        }
        long waitStartNanos = lane.loop().nowNanos() - waitedNanos;
        return session.cancellation()
                .awaitOperation(lane.confirmationWaiters().awaitConfirmation(startNanos))
                .thenCompose(isConfirmed -> {
                    long elapsedNanos = lane.loop().nowNanos() - waitStartNanos;
                    if (!isConfirmed && elapsedNanos >= session.settings().waitTimeoutNanos()) {
                        throw new SqlException(
                                        SqlState.LOCK_NOT_AVAILABLE,
                                        "lockstep.wait_timeout expired: the controller has not confirmed its latest cut")
                                .withHint("Reads under lockstep.read_consistency = 'session' need no controller.");
                    }
                    return addConfirmedCut(startNanos, elapsedNanos);
                });
    }

    private ReadFreshness getClusterFreshness() {
        return lane.cluster().metadata().settings().freshness();
    }
}
