package io.lockstep.sql.plan;

import com.google.common.collect.Iterables;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The best way for a shard to find a table's rows.
 *
 * @param localIndex the index whose {@link Table#getStorageOrder} {@code path} refers to, or null for the primary key
 */
public record TableAccess(@Nullable Index localIndex, AccessPath path) {
    public static TableAccess choose(Table table, Expression filter, List<SortKey> order) {
        TableAccess best = new TableAccess(null, AccessPath.analyze(table.getPrimaryKeyOrder(), filter, order));
        if (best.path.isPointLookup()) {
            return best;
        }
        for (Index index : Iterables.filter(table.localIndexes(), index -> !table.isGlobal(index))) {
            AccessPath candidate = AccessPath.analyze(table.getStorageOrder(index), filter, order);
            if (candidate.getScore() > best.path.getScore()) {
                best = new TableAccess(index, candidate);
            }
        }
        return best;
    }
}
