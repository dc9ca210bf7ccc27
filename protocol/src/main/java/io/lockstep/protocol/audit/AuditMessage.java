package io.lockstep.protocol.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.runtime.Message;
import io.lockstep.sql.SqlError;

/** The messages of {@link Service#AUDIT}. */
public sealed interface AuditMessage extends Message {
    /** A worker answers each {@link Verify} within this time. */
    long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

    /** Starts an audit or asks for its outcome. The worker cancels it once the request is no longer repeated. */
    record Verify(long requestId, int relationId) implements AuditMessage {}

    record Running() implements AuditMessage {}

    record Finished(AuditRecord audit) implements AuditMessage {}

    record Failed(SqlError error) implements AuditMessage {}
}
