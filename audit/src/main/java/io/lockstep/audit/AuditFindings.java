package io.lockstep.audit;

import io.lockstep.protocol.cluster.AuditRecord;
import java.util.StringJoiner;

/** Collects the results for the dataflows of one relation. */
final class AuditFindings {
    private static final int MAX_DETAIL_LENGTH = 8000;

    private final StringJoiner detail = new StringJoiner("\n");
    private long omittedLineCount;
    private long rowCount;
    private long mismatchCount;

    void setRowCount(long value) {
        rowCount = value;
    }

    void addFinding(long differingRowCount, String description) {
        mismatchCount += differingRowCount;
        if (detail.length() < MAX_DETAIL_LENGTH) {
            detail.add(description);
        } else {
            omittedLineCount++;
        }
    }

    long getMismatchCount() {
        return mismatchCount;
    }

    String getDetail() {
        return detail + (omittedLineCount == 0 ? "" : "\nand " + omittedLineCount + " more");
    }

    AuditRecord toRecord(int relationId, String relationName, long cut, long finishedAtMicros) {
        return new AuditRecord(relationName, cut, rowCount, mismatchCount, finishedAtMicros, getDetail(), relationId);
    }
}
