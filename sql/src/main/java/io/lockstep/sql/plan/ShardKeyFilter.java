package io.lockstep.sql.plan;

import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A filter on a table, split for routing. The one conjunct that names the shard key's values, if there is one, becomes
 * {@code value} or {@code valueArray}. Every other conjunct, including any range of the key, is in {@code otherConjuncts}.
 *
 * @param value the only shard key value that can match
 * @param valueArray an array of the shard key values that can match, which may contain nulls and duplicates
 */
public record ShardKeyFilter(
        @Nullable Expression value, @Nullable Expression valueArray, List<Expression> otherConjuncts) {
    public static ShardKeyFilter split(Table table, Expression filter) {
        return new AccessPathAnalyzer(table.getPrimaryKeyOrder(), filter).splitShardKey();
    }
}
