package io.lockstep.shard.execution;

import io.lockstep.protocol.shard.TransactionLimits;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;

/** The size limits of statements and transactions. */
enum SizeLimit {
    KEY("key", Table.MAX_KEY_BYTES),
    ROW("row", 16 << 20),
    TRANSACTION(TransactionLimits.SIZE_SUBJECT, WriteSet.MAX_BYTES),
    RESULT(TransactionLimits.RESULT_SUBJECT, 64 << 20);

    private final String subject;
    private final int maxBytes;

    SizeLimit(String subject, int maxBytes) {
        this.subject = subject;
        this.maxBytes = maxBytes;
    }

    void check(long byteCount) {
        if (byteCount > maxBytes) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    subject + " of " + byteCount + " bytes exceeds the limit of " + maxBytes + " bytes");
        }
    }
}
