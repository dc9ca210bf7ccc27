package io.lockstep.audit;

import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.Cut;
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
            auditAtCut(commonIds, latest);
        });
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
                workers.releaseWorkers();
                onEnd.run();
            }
        }
    }
}
