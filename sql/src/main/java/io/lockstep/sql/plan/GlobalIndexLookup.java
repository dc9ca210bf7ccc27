package io.lockstep.sql.plan;

import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expressions;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A search for rows through a global unique index, all of whose keys a filter fixes. {@code path} selects its entries. */
public record GlobalIndexLookup(Index index, AccessPath path) {
    /** Returns null if no index of {@code table} applies to {@code query}, or if the query names its shard key values. */
    public static @Nullable GlobalIndexLookup choose(Table table, ScanQuery query) {
        for (Index index : table.listGlobalIndexes()) {
            ComputedIndex computed = new ComputedIndex(
                    new Plan.TableScan(table, Plans.getOrdinals(table.columns().size())),
                    index.expressions(),
                    Objects.requireNonNullElse(index.predicate(), Expressions.TRUE));
            ScanQuery stored = computed.tryRewrite(query);
            List<SortKey> keys =
                    Plans.mapAll(computed.toStoredKeys(index.keys()), key -> SortKey.ascending(key.column()));
            AccessPath path = stored == null ? null : AccessPath.analyze(keys, stored.filter(), List.of());
            if (path != null
                    && path.hasWholeKeys()
                    && query.getAccessPath(table.getPrimaryKeyOrder()).prefix().isEmpty()) {
                return new GlobalIndexLookup(index, path);
            }
        }
        return null;
    }
}
