package io.lockstep.gateway.write;

import io.lockstep.gateway.session.ShardCall;
import java.util.List;

/**
 * The result of a write statement, which is known only once the transaction has sent its calls.
 *
 * @param bulkRowCount the rows that were committed outside the transaction
 */
public record WriteOutcome(List<ShardCall> calls, long bulkRowCount) {
    public boolean hasSucceeded() {
        for (ShardCall call : calls) {
            if (!call.hasResult()) {
                return false;
            }
        }
        return true;
    }

    public long countRows() {
        long rowCount = bulkRowCount;
        for (ShardCall call : calls) {
            rowCount += call.getResult().rowCount();
        }
        return rowCount;
    }

    public List<Object[]> decodeReturnedRows() {
        return calls.stream()
                .flatMap(call -> call.getResult().decodeRows().stream())
                .toList();
    }
}
