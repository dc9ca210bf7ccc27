package io.lockstep.gateway.query;

import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.type.DateTimes;
import java.util.List;
import java.util.stream.Stream;

/** The system view {@code lockstep.audit_status}, whose rows come from the coordinator of the audits. */
final class AuditStatusView {
    static final String COLUMNS = "view_name text, checked_at timestamptz, is_overdue bool, failure text, "
            + "running text, jobs_done int8, jobs_total int8, rows_read int8";

    private AuditStatusView() {}

    static LoopFuture<List<Object[]>> fetchRows(Session session) {
        return session.cancellation()
                .startOperation(session.lane().audits()::fetchStatuses)
                .thenApply(statuses -> {
                    Catalog catalog = session.lane().cluster().metadata().catalog();
                    return statuses.stream()
                            .flatMap(status -> Stream.ofNullable(catalog.findRelation(status.relationId()))
                                    .map(relation -> createRow(relation.name(), status)))
                            .toList();
                });
    }

    private static Object[] createRow(String name, AuditStatus status) {
        AuditStatus.Progress progress = status.progress();
        return new Object[] {
            name,
            status.checkedAtMicros() == 0 ? null : DateTimes.fromUnixMicros(status.checkedAtMicros()),
            status.isOverdue(),
            status.failure(),
            progress == null ? null : progress.isBackground() ? "continuous" : "verify",
            progress == null ? null : (Object) (long) progress.finishedJobCount(),
            progress == null ? null : (Object) (long) progress.jobCount(),
            progress == null ? null : (Object) progress.rowCount()
        };
    }
}
