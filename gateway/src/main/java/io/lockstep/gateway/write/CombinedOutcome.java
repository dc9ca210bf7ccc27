package io.lockstep.gateway.write;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.WriteOutcome;
import java.util.List;

/**
 * The result of a write statement that takes several calls.
 *
 * @param bulkRowCount the rows that were committed outside the transaction
 */
record CombinedOutcome(List<ShardCall> calls, long bulkRowCount) implements WriteOutcome {
    CombinedOutcome withCalls(List<ShardCall> addedCalls) {
        return new CombinedOutcome(ImmutableList.copyOf(Iterables.concat(calls, addedCalls)), bulkRowCount);
    }

    @Override
    public boolean hasSucceeded() {
        return calls.stream().allMatch(ShardCall::hasSucceeded);
    }

    @Override
    public long countRows() {
        return bulkRowCount + calls.stream().mapToLong(ShardCall::countRows).sum();
    }

    @Override
    public long sumReturnedBytes() {
        return calls.stream().mapToLong(ShardCall::sumReturnedBytes).sum();
    }

    @Override
    public List<Object[]> decodeReturnedRows() {
        return calls.size() == 1
                ? calls.getFirst().decodeReturnedRows()
                : calls.stream()
                        .flatMap(call -> call.decodeReturnedRows().stream())
                        .toList();
    }
}
