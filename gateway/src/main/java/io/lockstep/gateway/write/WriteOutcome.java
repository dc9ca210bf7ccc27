package io.lockstep.gateway.write;

import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.sql.type.ValueCosts;
import java.util.ArrayList;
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

    public long sumReturnedBytes() {
        long byteCount = 0;
        for (ShardCall call : calls) {
            byteCount += call.getResult().packedRows().length;
        }
        return byteCount;
    }

    public List<Object[]> decodeReturnedRows() {
        if (calls.size() == 1 && sumReturnedBytes() >= LargeArrays.MIN_BYTES) {
            ValueCosts.chargeValue(calls.getFirst().getResult().packedRows(), 1);
            return calls.getFirst().getResult().decodeRowsLazily();
        }
        List<Object[]> rows = new ArrayList<>(calls.size());
        for (ShardCall call : calls) {
            ValueCosts.chargeValue(call.getResult().packedRows(), 1);
            rows.addAll(call.getResult().decodeRows());
        }
        return rows;
    }
}
