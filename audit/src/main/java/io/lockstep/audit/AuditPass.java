package io.lockstep.audit;

import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Audits several relations together, so that they share their table scans. Each has its own outcome. */
final class AuditPass {
    /** Receives one outcome for each relation that is not cancelled. */
    interface Listener {
        void onFinished(int relationId, AuditRecord audit);

        void onError(int relationId, SqlError error);
    }

    private final AuditContext context;
    private final PassWorkers workers;
    private final Set<Integer> openRelationIds;
    private final Listener listener;
    private final Runnable onEnd;
    private final Map<Integer, RelationAudit> auditsByRelationId = new HashMap<>();
    private Cancellable spanListener = Cancellable.NONE;

    /** {@code relationIds} is not empty. {@code onEnd} runs once all have an outcome or are cancelled. */
    AuditPass(
            AuditContext context, AuditMode mode, Collection<Integer> relationIds, Listener listener, Runnable onEnd) {
        this.context = context;
        this.workers = new PassWorkers(context, mode);
        this.openRelationIds = new LinkedHashSet<>(relationIds);
        this.listener = listener;
        this.onEnd = onEnd;
    }

    /**
     * Connects to the nodes before it chooses the cut. The pin must reach each of them while it still has that cut, and
     * hundreds of new connections take longer.
     */
    void start() {
        workers.connectToNodes(() -> {
            Cut latest = context.cluster().latestCut();
            List<Integer> commonIds = new ArrayList<>();
            for (int relationId : List.copyOf(openRelationIds)) {
                if (AuditCutChoice.listSkippingDataflows(context, relationId, latest)
                        .isEmpty()) {
                    commonIds.add(relationId);
                } else {
                    AuditCutChoice.chooseCut(context, relationId, cut -> auditAtCut(List.of(relationId), cut));
                }
            }
            if (!hasEnded()) {
                Set<Integer> unmovedIds = new LinkedHashSet<>(commonIds);
                spanListener = context.cluster()
                        .addMetadataListener(context.loop(), () -> moveSkippedAudits(unmovedIds, latest));
            }
            auditAtCut(commonIds, latest);
        });
    }

    /**
     * A deferred fan-out makes an index skip cuts that exist already, and during a burst it would do so in every attempt.
     * Such an audit moves to the end of that span, while the shards still have it.
     */
    private void moveSkippedAudits(Set<Integer> relationIds, Cut cut) {
        for (int relationId : List.copyOf(relationIds)) {
            RelationAudit audit = auditsByRelationId.get(relationId);
            Optional<Dataflow> deferring = AuditCutChoice.findDeferringDataflow(context, relationId, cut);
            if (audit != null && deferring.isPresent()) {
                relationIds.remove(relationId);
                auditsByRelationId.remove(relationId);
                audit.stop();
                AuditCutChoice.chooseSpanEnd(
                        context, deferring.get(), cut, spanEnd -> auditAtCut(List.of(relationId), spanEnd));
            }
        }
    }

    boolean hasEnded() {
        return openRelationIds.isEmpty();
    }

    void cancelRelation(int relationId) {
        Optional.ofNullable(auditsByRelationId.get(relationId)).ifPresent(RelationAudit::stop);
        closeRelation(relationId, () -> {});
    }

    /** Returns null unless the relation is being audited. */
    AuditStatus.@Nullable Progress findProgress(int relationId) {
        RelationAudit audit = auditsByRelationId.get(relationId);
        return audit == null ? null : audit.getProgress();
    }

    private void auditAtCut(List<Integer> candidateIds, Cut cut) {
        List<Integer> relationIds =
                candidateIds.stream().filter(openRelationIds::contains).toList();
        if (relationIds.isEmpty()) {
            return;
        }
        var shared = new RelationAudit.SharedResources(
                workers,
                cut,
                new ReferenceRun(context, workers, cut),
                new SharedPin(context.scanner().pin(cut)),
                new SharedPin(context.views().pinCut(cut.number())),
                context.memory().getDigestBytesPerPass() / openRelationIds.size());
        List<RelationAudit> audits = new ArrayList<>();
        for (int relationId : relationIds) {
            audits.add(new RelationAudit(
                    context,
                    relationId,
                    shared,
                    audit -> closeRelation(relationId, () -> listener.onFinished(relationId, audit)),
                    error -> closeRelation(relationId, () -> listener.onError(relationId, error))));
            auditsByRelationId.put(relationId, audits.getLast());
        }
        audits.forEach(RelationAudit::start);
        shared.reference().start();
    }

    private void closeRelation(int relationId, Runnable reportOutcome) {
        if (openRelationIds.remove(relationId)) {
            auditsByRelationId.remove(relationId);
            boolean isLast = openRelationIds.isEmpty();
            reportOutcome.run();
            if (isLast) {
                spanListener.cancel();
                workers.releaseWorkers();
                onEnd.run();
            }
        }
    }
}
