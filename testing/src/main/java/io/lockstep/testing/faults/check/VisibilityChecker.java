package io.lockstep.testing.faults.check;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Read;
import java.util.List;

/** P1's bound: once all nodes have been up for 30 s, a view read includes every write acknowledged 30 s before it. */
final class VisibilityChecker implements Checker {
    static final long TIMEOUT_MICROS = SECONDS.toMicros(30);

    @Override
    public void checkHistory(History history, Violations violations) {
        RangeSet<Long> upPeriods = findUpPeriods(history);
        AcknowledgedPositions acknowledged = new AcknowledgedPositions(history);
        for (Read read : history.listOperations(Read.class)) {
            long startMicros = read.call().startMicros();
            if (upPeriods.encloses(Range.closed(startMicros - TIMEOUT_MICROS, startMicros))) {
                acknowledged.advanceTo(startMicros - TIMEOUT_MICROS).checkRead(read, violations);
            }
        }
    }

    private static RangeSet<Long> findUpPeriods(History history) {
        RangeSet<Long> periods = TreeRangeSet.create();
        List<AdminStatement> listings = history.listOperations(AdminStatement.class).stream()
                .filter(statement -> statement.kind() == AdminStatement.Kind.LIST_UNREADY_NODES)
                .toList();
        for (int index = 1; index < listings.size(); index++) {
            AdminStatement previous = listings.get(index - 1);
            AdminStatement current = listings.get(index);
            if (current.showsAllNodesUpSince(previous)) {
                periods.add(
                        Range.closed(previous.call().endMicros(), current.call().endMicros()));
            }
        }
        return periods;
    }
}
