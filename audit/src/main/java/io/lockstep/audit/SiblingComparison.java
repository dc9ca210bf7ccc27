package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Cancellable;
import java.util.function.Consumer;

/**
 * Compares a replica that does not have the cut of an audit with a sibling that equals the tables at that cut. Both are
 * read at a later cut, so a restart or a copy repeats the work of two replicas, and not the view's query.
 */
final class SiblingComparison implements Cancellable {
    private static final long TIMEOUT_NANOS = MINUTES.toNanos(2);
    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

    private final AuditContext context;
    private final ReplicaCheck check;
    private final ReplicaCheck siblingCheck;
    private final Runnable onDone;
    private final long startNanos;
    private Cancellable pin = Cancellable.NONE;
    private Cancellable step = Cancellable.NONE;
    private boolean isCancelled;

    private SiblingComparison(AuditContext context, ReplicaCheck check, ReplicaCheck siblingCheck, Runnable onDone) {
        this.context = context;
        this.check = check;
        this.siblingCheck = siblingCheck;
        this.onDone = onDone;
        this.startNanos = context.loop().nowNanos();
    }

    /** Records the outcome in {@code check}. */
    static Cancellable start(AuditContext context, ReplicaCheck check, ReplicaCheck siblingCheck, Runnable onDone) {
        var comparison = new SiblingComparison(context, check, siblingCheck, onDone);
        comparison.startAttempt();
        return comparison;
    }

    @Override
    public void cancel() {
        isCancelled = true;
        step.cancel();
        pin.cancel();
    }

    private void startAttempt() {
        AuditCutChoice.chooseCut(context, check.getRelationId(), cut -> {
            if (!isCancelled) {
                pin = context.views().pinCut(cut.number());
                runCheck(check.repeatAt(cut.number()), later -> onReplicaChecked(later, cut));
            }
        });
    }

    private void runCheck(ReplicaCheck later, Consumer<ReplicaCheck> onChecked) {
        step = later::cancelJob;
        later.runJob(/* bucketCount= */ 1, () -> onChecked.accept(later));
    }

    private void onReplicaChecked(ReplicaCheck later, Cut cut) {
        if (later.hasDigests()) {
            runCheck(siblingCheck.repeatAt(cut.number()), laterSibling -> {
                check.acceptIfEqual(later, laterSibling);
                finish();
            });
        } else if (!later.mayBeReadableLater()) {
            finish();
        } else if (context.loop().nowNanos() - startNanos < TIMEOUT_NANOS) {
            pin.cancel();
            step = context.loop().schedule(RETRY_DELAY_NANOS, this::startAttempt);
        } else {
            check.markTimedOut();
            finish();
        }
    }

    private void finish() {
        pin.cancel();
        onDone.run();
    }
}
