package io.lockstep.gateway.write;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.function.Supplier;

/**
 * One execution of an UPDATE or DELETE that scans for its shard key values before it locks them. Meanwhile another transaction can move a
 * row to another value. So an attempt that has found values and changed no row, and thus had no effect, scans again.
 */
final class ScanningWrite {
    /** Bounds the scans of a statement whose rows other transactions keep taking first. */
    private static final int MAX_ATTEMPT_COUNT = 8;

    private final Session session;
    private final boolean isFlushedByBody;
    private final Supplier<LoopFuture<WriteOutcome>> body;
    private final long initialProgress;
    private int attemptCount;

    private ScanningWrite(Session session, boolean isFlushedByBody, Supplier<LoopFuture<WriteOutcome>> body) {
        this.session = session;
        this.isFlushedByBody = isFlushedByBody;
        this.body = body;
        initialProgress = session.progress();
    }

    /** Returns whether {@code command} scans its table for its rows, with a condition that may be evaluated again. */
    static boolean canScanAgain(Command.Write command) {
        Plan source = command.source();
        Expression filter = command.plan().findFilter();
        return source != null
                && filter != null
                && !Expressions.isVolatile(filter)
                && !Expressions.callsVolatileFunction(source)
                && Plans.scansTable(source, command.plan().tableId());
    }

    /** With {@code isFlushedByBody}, an outcome of {@code body} has unsent calls only if it has changed rows. */
    static LoopFuture<WriteOutcome> execute(
            Session session, boolean isFlushedByBody, Supplier<LoopFuture<WriteOutcome>> body) {
        return new ScanningWrite(session, isFlushedByBody, body).runAttempt();
    }

    private LoopFuture<WriteOutcome> runAttempt() {
        attemptCount++;
        boolean isSingleStatement = session.transaction().isSingleStatement();
        return body.get().thenCompose(outcome -> {
            if (!((CombinedOutcome) outcome).hasOnlyCalls()) {
                return LoopFuture.completedFuture(outcome);
            }
            return awaitRowCount(outcome, isSingleStatement)
                    .thenCompose(
                            _ -> outcome.hasSucceeded() && outcome.countRows() == 0 && attemptCount < MAX_ATTEMPT_COUNT
                                    ? retry()
                                    : LoopFuture.completedFuture(outcome));
        });
    }

    /** A statement that is its whole transaction sends its calls with the commit, which saves a round trip. */
    private LoopFuture<Void> awaitRowCount(WriteOutcome outcome, boolean isSingleStatement) {
        if (isFlushedByBody) {
            return LoopFuture.DONE;
        }
        if (!isSingleStatement) {
            return session.coordinator().rows().flush();
        }
        return session.coordinator().commitStatementPart().thenRun(() -> {
            if (outcome.countRows() > 0) {
                session.coordinator().recordCommittedRows();
            }
        });
    }

    private LoopFuture<WriteOutcome> retry() {
        session.restoreProgress(initialProgress);
        session.restartStatement();
        return runAttempt();
    }
}
