package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.MergedCuts;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Chooses the cut of an audit: the latest or, if an index of the relation merges cuts, the end of its current span. Several
 * such indexes have no common cut, so each audit takes one at random.
 */
final class AuditCutChoice {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final long TIMEOUT_NANOS = MINUTES.toNanos(1);

    private final AuditContext context;
    private final long minimumCut;
    private final long startNanos;
    private final long mergingDataflowId;
    private final Consumer<Cut> onChosen;

    private AuditCutChoice(AuditContext context, long minimumCut, long mergingDataflowId, Consumer<Cut> onChosen) {
        this.context = context;
        this.minimumCut = minimumCut;
        this.startNanos = context.loop().nowNanos();
        this.mergingDataflowId = mergingDataflowId;
        this.onChosen = onChosen;
    }

    static void chooseCut(AuditContext context, int relationId, Consumer<Cut> onChosen) {
        Cut latest = context.cluster().latestCut();
        List<Dataflow> merging = listSkippingDataflows(context, relationId, latest);
        if (merging.isEmpty()) {
            onChosen.accept(latest);
        } else {
            Dataflow chosen = merging.get(context.loop().random().nextInt(merging.size()));
            new AuditCutChoice(context, latest.number(), chosen.id(), onChosen).awaitSpanEnd();
        }
    }

    /** Chooses the end of the span of {@code dataflow} that contains {@code skippedCut}. No later span skips that end. */
    static void chooseSpanEnd(AuditContext context, Dataflow dataflow, Cut skippedCut, Consumer<Cut> onChosen) {
        new AuditCutChoice(context, skippedCut.number(), dataflow.id(), onChosen).awaitSpanEnd();
    }

    /** Ignores a span from cut 0, which only summarizes old spans. */
    static Optional<Dataflow> findDeferringDataflow(AuditContext context, int relationId, Cut cut) {
        return listSkippingDataflows(context, relationId, cut).stream()
                .filter(dataflow -> {
                    MergedCuts.Span span = dataflow.mergedCuts().findSpan(cut.number());
                    return span != null && span.firstCut() > 0 && dataflow.isReadableAt(cut.number());
                })
                .findFirst();
    }

    static List<Dataflow> listSkippingDataflows(AuditContext context, int relationId, Cut cut) {
        return context.cluster().metadata().dataflows().listByRelation(relationId).stream()
                .filter(dataflow -> dataflow.state() == Dataflow.State.ACTIVE && skipsCut(dataflow, cut))
                .toList();
    }

    static boolean skipsCut(Dataflow dataflow, Cut cut) {
        return dataflow.mergedCuts().roundUp(cut.number()) != cut.number();
    }

    private void awaitSpanEnd() {
        Cut latest = context.cluster().latestCut();
        Dataflow dataflow = context.cluster().metadata().dataflows().get(mergingDataflowId);
        long spanEnd =
                dataflow == null ? latest.number() : dataflow.mergedCuts().roundUp(minimumCut);
        if (spanEnd > latest.number() && context.loop().nowNanos() - startNanos < TIMEOUT_NANOS) {
            context.loop().schedule(POLL_INTERVAL_NANOS, this::awaitSpanEnd);
        } else {
            onChosen.accept(Objects.requireNonNullElse(context.cluster().findCut(spanEnd), latest));
        }
    }
}
