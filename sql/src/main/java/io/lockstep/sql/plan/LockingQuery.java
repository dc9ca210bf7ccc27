package io.lockstep.sql.plan;

import com.google.common.collect.Lists;
import io.lockstep.sql.catalog.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * A query with FOR UPDATE. It runs once, before its statement, which reads the result from the scan called {@code resultName}.
 * A <em>candidate</em> is the key columns of one result row, read without a lock.
 *
 * @param isOrdered whether the candidates must be locked in their order
 * @param bounds one row with the LIMIT and the OFFSET, which the other plans do not apply
 * @param candidates takes the statement's parameters, followed by the maximum number of rows
 * @param recheckOne the result rows of one candidate, each followed by its key columns. It takes the statement's parameters, followed by
 *     the candidate
 * @param recheckMany like {@code recheckOne}, with an array for each key column. It can return the rows of further candidates
 */
public record LockingQuery(
        String resultName,
        WaitPolicy waitPolicy,
        List<LockedTable> tables,
        boolean isOrdered,
        Plan bounds,
        Plan candidates,
        Plan recheckOne,
        Plan recheckMany) {
    /** What happens to a candidate that another transaction has locked. */
    public enum WaitPolicy {
        WAIT,
        NOWAIT,
        SKIP_LOCKED
    }

    /** {@code shardKeyIndex} is the index of the table's shard key among the columns of a candidate. */
    public record LockedTable(Table table, int shardKeyIndex) {}

    /** Returns those of {@code queries} whose results {@code plan} reads, directly or not. An unused WITH query locks nothing. */
    public static List<LockingQuery> selectReadQueries(List<LockingQuery> queries, Plan plan) {
        List<LockingQuery> selected = new ArrayList<>();
        List<Plan> readers = Lists.newArrayList(plan);
        for (LockingQuery query : queries.reversed()) {
            if (readers.stream()
                    .flatMap(reader -> Plans.getScans(reader).stream())
                    .anyMatch(scan ->
                            scan instanceof Plan.SystemScan && scan.name().equals(query.resultName))) {
                selected.addFirst(query);
                readers.add(query.combinePlans());
            }
        }
        return selected;
    }

    /** Returns a plan that scans all that this query reads. */
    public Plan combinePlans() {
        return new Plan.UnionAll(List.of(recheckOne, bounds));
    }
}
