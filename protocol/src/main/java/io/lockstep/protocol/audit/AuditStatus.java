package io.lockstep.protocol.audit;

import org.jspecify.annotations.Nullable;

/**
 * What the coordinator knows about the audits of one relation: a row of {@code lockstep.audit_status}.
 *
 * @param checkedAtMicros when the last comparison finished, in microseconds since the Unix epoch, or 0 if none has
 * @param isOverdue whether no comparison has finished for twice the target pass time
 * @param failure why the audits fail, or null unless they do so repeatedly or for a lasting reason
 * @param progress that of the running audit, or null
 */
public record AuditStatus(
        int relationId,
        long checkedAtMicros,
        boolean isOverdue,
        @Nullable String failure,
        @Nullable Progress progress) {
    /**
     * The jobs that an audit needs. Those that it shares with other relations count for each.
     *
     * @param rowCount the rows that the jobs have read from tables, exchanges and replicas so far
     */
    public record Progress(boolean isBackground, int finishedJobCount, int jobCount, long rowCount) {
        public Progress add(Progress other) {
            return new Progress(
                    isBackground,
                    finishedJobCount + other.finishedJobCount,
                    jobCount + other.jobCount,
                    rowCount + other.rowCount);
        }
    }
}
