package io.lockstep.protocol.cluster;

/**
 * The result of comparing one view with the primary: a row of {@code lockstep.audits}.
 *
 * @param finishedAtMicros microseconds since the Unix epoch
 * @param detail the differing keys and replicas, or an empty string
 * @param relationId 0 if an earlier release has recorded the audit
 */
public record AuditRecord(
        String viewName,
        long cut,
        long rowCount,
        long mismatchCount,
        long finishedAtMicros,
        String detail,
        int relationId) {}
