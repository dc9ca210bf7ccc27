package io.lockstep.gateway.write;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.MoveChecks;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.TransactionIsolation;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.storage.ByteKey;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One execution of an UPDATE or DELETE that scans for its shard key values before it locks them. Meanwhile another transaction can move a
 * row to another value. So an attempt ends with {@link MoveChecks}, and is undone and repeated if one fails.
 */
final class ScanningWrite {
    /** Later attempts keep their locks, so that no row can leave those values again. That risks a deadlock with a row that returns. */
    private static final int OPTIMISTIC_ATTEMPT_COUNT = 2;

    private static final int MAX_ATTEMPT_COUNT = 16;

    /** The check of one prepared statement. */
    record Check(ShardCall.Replanner planner, ShardPlan plan) {
        /** Returns null unless {@code command} scans its table for the rows that it changes. */
        static @Nullable Check prepare(Catalog catalog, Command.Write command) {
            Plan source = command.source();
            int tableId = command.plan().tableId();
            if (source == null || command.plan().findFilter() == null || !Plans.scansTable(source, tableId)) {
                return null;
            }
            ShardCall.Replanner planner =
                    InternalStatements.createPlanner(new ConstraintPlan.CheckMoves(tableId, /* failsOnMove= */ true));
            return new Check(planner, planner.replan(catalog));
        }
    }

    private final Session session;
    private final Check check;
    private final Function<ScanningWrite, LoopFuture<WriteOutcome>> body;
    private final boolean isSingleStatement;
    private final long initialProgress;
    private int[] savepoint = {};
    private int attemptCount;
    private List<ShardCall> checkCalls = List.of();

    private ScanningWrite(Session session, Check check, Function<ScanningWrite, LoopFuture<WriteOutcome>> body) {
        this.session = session;
        this.check = check;
        this.body = body;
        isSingleStatement = session.transaction().isSingleStatement();
        initialProgress = session.progress();
    }

    /** {@code body} calls {@link #enqueueChecks} after its last write, unless it has committed rows. */
    static LoopFuture<WriteOutcome> execute(
            Session session, Check check, Function<ScanningWrite, LoopFuture<WriteOutcome>> body) {
        ScanningWrite write = new ScanningWrite(session, check, body);
        return write.getRows().flush().thenCompose(_ -> {
            write.savepoint = write.getRows().createSavepoint();
            return write.runAttempt();
        });
    }

    void enqueueChecks(Cut scanCut, Collection<ByteKey> shardKeys) {
        checkCalls = MoveChecks.enqueueChecks(
                session, scanCut, shardKeys, packed -> ShardCall.ofDeferredCheck(check.plan, packed, check.planner));
    }

    private LoopFuture<WriteOutcome> runAttempt() {
        attemptCount++;
        checkCalls = List.of();
        return Futures.call(() -> body.apply(this))
                .thenCompose(outcome -> runChecks(outcome).thenApply(_ -> outcome))
                .exceptionallyCompose(this::retry);
    }

    /** A statement that is its whole transaction sends its calls with the commit, which saves a round trip. */
    private LoopFuture<Void> runChecks(WriteOutcome outcome) {
        if (checkCalls.stream().allMatch(ShardCall::hasSucceeded)) {
            return LoopFuture.DONE;
        }
        if (!isSingleStatement || !isOptimistic()) {
            return getRows().flush();
        }
        return session.coordinator().commitStatementPart().thenRun(() -> {
            if (outcome.countRows() > 0) {
                session.coordinator().recordCommittedRows();
            }
        });
    }

    private LoopFuture<WriteOutcome> retry(Throwable failure) {
        if (!Futures.isError(failure, ShardResult.ROW_MOVED)) {
            return LoopFuture.failedFuture(failure);
        }
        if (attemptCount == MAX_ATTEMPT_COUNT) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access, because other transactions changed the shard keys of the statement's rows in each of "
                            + MAX_ATTEMPT_COUNT + " attempts");
        }
        if (isSingleStatement && isOptimistic()) {
            session.coordinator().abortStatement();
        } else {
            TransactionIsolation isolation = session.transaction().isolation();
            getRows()
                    .rollBackTo(
                            savepoint, isolation.locksReads() || (!isOptimistic() && isolation.allowsSeveralKeys()));
        }
        session.restoreProgress(initialProgress);
        session.restartStatement();
        return runAttempt();
    }

    private boolean isOptimistic() {
        return attemptCount <= OPTIMISTIC_ATTEMPT_COUNT;
    }

    private RowParticipant getRows() {
        return session.coordinator().rows();
    }
}
