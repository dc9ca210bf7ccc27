package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.sql.SqlError;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Knows the running passes of this node and the last outcome for each relation, and raises the alerts. */
final class AuditMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(AuditMonitor.class);
    private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(5);

    /** Fetching the recorded audits also fetches the status of every replica. */
    private static final long FETCH_INTERVAL_NANOS = MINUTES.toNanos(1);

    /** A rebuild, a failover or an overload fails single audits, which needs no operator. */
    private static final int TRANSIENT_FAILURES_BEFORE_ALERT = 3;

    private static final int PASS_TIMES_BEFORE_ALERT = 2;

    private static final class History {
        /** A relation that has never been compared is due from this time. */
        final long knownSinceMicros;

        long checkedAtMicros;
        long failedAtMicros;
        int failureCount;

        @Nullable
        String failure;

        boolean isReportedOverdue;

        History(long knownSinceMicros) {
            this.knownSinceMicros = knownSinceMicros;
        }

        void recordComparison(long finishedAtMicros) {
            checkedAtMicros = Math.max(checkedAtMicros, finishedAtMicros);
            if (finishedAtMicros >= failedAtMicros) {
                failureCount = 0;
                failure = null;
            }
        }
    }

    private final AuditContext context;
    private final Set<AuditPass> passes = new LinkedHashSet<>();
    private final Map<Integer, History> historiesByRelationId = new HashMap<>();
    private final AtomicInteger overdueCount = new AtomicInteger();
    private final AtomicInteger failingCount = new AtomicInteger();

    /** When this node last learned of the audits that others have recorded, or null if not since it became the coordinator. */
    private @Nullable Long fetchedNanos;

    AuditMonitor(AuditContext context) {
        this.context = context;
        MeterRegistry metrics = context.runtime().metrics();
        Gauge.builder("lockstep.audit.overdue.views", overdueCount::get).register(metrics);
        Gauge.builder("lockstep.audit.failing.views", failingCount::get).register(metrics);
    }

    /** Starts an {@link AuditPass} whose progress and outcomes this monitor observes. */
    AuditPass startPass(AuditMode mode, Collection<Integer> relationIds, AuditPass.Listener listener, Runnable onEnd) {
        var observer = new AuditPass.Listener() {
            @Override
            public void onFinished(int relationId, AuditRecord audit) {
                getHistory(relationId).recordComparison(audit.finishedAtMicros());
                listener.onFinished(relationId, audit);
            }

            @Override
            public void onError(int relationId, SqlError error) {
                recordFailure(relationId, error);
                listener.onError(relationId, error);
            }
        };
        AuditPass pass = new AuditPass(context, mode, relationIds, observer, () -> {
            passes.removeIf(AuditPass::hasEnded);
            onEnd.run();
        });
        passes.add(pass);
        context.loop().execute(pass::start);
        return pass;
    }

    List<AuditStatus> listStatuses() {
        return AuditPlacement.listRelationIds(context.cluster().metadata()).stream()
                .map(relationId -> {
                    History history = getHistory(relationId);
                    return new AuditStatus(
                            relationId,
                            history.checkedAtMicros,
                            isOverdue(history),
                            history.failure,
                            findProgress(relationId));
                })
                .toList();
    }

    void scheduleRefresh() {
        context.loop().schedule(REFRESH_INTERVAL_NANOS, () -> {
            refreshAlerts();
            scheduleRefresh();
        });
    }

    private void refreshAlerts() {
        if (!context.isCoordinator()) {
            fetchedNanos = null;
            overdueCount.set(0);
            failingCount.set(0);
            return;
        }
        List<Integer> relationIds =
                AuditPlacement.listRelationIds(context.cluster().metadata());
        historiesByRelationId.keySet().retainAll(Set.copyOf(relationIds));
        List<Integer> overdueIds =
                relationIds.stream().filter(id -> isOverdue(getHistory(id))).toList();
        for (int relationId : relationIds) {
            History history = getHistory(relationId);
            if (isOverdue(history) && !history.isReportedOverdue) {
                LOG.warn(
                        "Relation {} has not been audited for twice audit_pass_seconds; see lockstep.audit_status",
                        relationId);
            }
            history.isReportedOverdue = isOverdue(history);
        }
        overdueCount.set(overdueIds.size());
        failingCount.set((int) relationIds.stream()
                .filter(id -> getHistory(id).failure != null)
                .count());
        if (fetchedNanos == null || context.loop().nowNanos() - fetchedNanos >= FETCH_INTERVAL_NANOS) {
            fetchRecordedAudits();
        }
    }

    /** An earlier coordinator may have compared a relation, and may still be finishing its pass. */
    private void fetchRecordedAudits() {
        context.controller()
                .fetchStatus()
                .addCallbacks(
                        status -> {
                            fetchedNanos = context.loop().nowNanos();
                            status.audits()
                                    .forEach(audit ->
                                            getHistory(audit.relationId()).recordComparison(audit.finishedAtMicros()));
                        },
                        failure -> LOG.debug("Could not fetch the recorded audits: {}", failure.getMessage()));
    }

    private void recordFailure(int relationId, SqlError error) {
        History history = getHistory(relationId);
        history.failedAtMicros = context.loop().wallClockMicros();
        if (++history.failureCount >= TRANSIENT_FAILURES_BEFORE_ALERT || !RelationAudit.isTransient(error)) {
            history.failure = error.message();
        }
        LOG.atLevel(history.failure == null ? Level.DEBUG : Level.WARN)
                .log("Could not audit relation {}: {} (SQLSTATE {})", relationId, error.message(), error.sqlState());
    }

    private boolean isOverdue(History history) {
        long sinceMicros = history.checkedAtMicros == 0 ? history.knownSinceMicros : history.checkedAtMicros;
        return fetchedNanos != null
                && context.loop().wallClockMicros() - sinceMicros
                        > PASS_TIMES_BEFORE_ALERT * NANOSECONDS.toMicros(context.getTargetPassNanos());
    }

    /** Prefers an audit on demand, for which somebody waits. */
    private AuditStatus.@Nullable Progress findProgress(int relationId) {
        return passes.stream()
                .flatMap(pass -> Stream.ofNullable(pass.findProgress(relationId)))
                .min(Comparator.comparing(AuditStatus.Progress::isBackground))
                .orElse(null);
    }

    private History getHistory(int relationId) {
        return historiesByRelationId.computeIfAbsent(
                relationId, _ -> new History(context.loop().wallClockMicros()));
    }
}
