package io.lockstep.gateway.query;

import com.google.common.collect.SetMultimap;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.ByteKey;
import java.util.Set;

/**
 * The shard key values under which one execution of a query can read its tables.
 *
 * @param unkeyedTableIds the tables with a scan that does not name its values
 * @param tableIdsByKey the tables of the other scans
 */
public record ScannedKeys(Set<Integer> unkeyedTableIds, SetMultimap<ByteKey, Integer> tableIdsByKey) {
    /** Returns whether the query can read a row of any table under {@code key}. */
    public boolean containsKey(ByteKey key) {
        return !unkeyedTableIds.isEmpty() || tableIdsByKey.containsKey(key);
    }

    boolean containsKey(Table table, ByteKey key) {
        return unkeyedTableIds.contains(table.id()) || tableIdsByKey.containsEntry(key, table.id());
    }
}
