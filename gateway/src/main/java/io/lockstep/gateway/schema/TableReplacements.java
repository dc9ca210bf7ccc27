package io.lockstep.gateway.schema;

import com.google.common.collect.Lists;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/** Derives the definitions with which open shard transactions continue after a schema change of their own session. */
final class TableReplacements {
    private TableReplacements() {}

    /**
     * Returns the replacements for {@code tableIds}. Fails with 40001 if another session has changed one of them too.
     *
     * @param before the catalog against which the session bound its change
     * @param after the result of applying only that change
     * @param published a catalog of the cluster that includes the change
     */
    static List<Operation.TableReplacement> listReplacements(
            IntSet tableIds, Catalog before, Catalog after, Catalog published) {
        List<Operation.TableReplacement> replacements = new ArrayList<>();
        for (int tableId : tableIds) {
            List<Table> tables = listRelatedTables(published, tableId);
            if (!listVersions(tables, before).equals(listVersions(listRelatedTables(after, tableId), before))) {
                throw new SqlException(ShardResult.SCHEMA_CHANGED);
            }
            replacements.add(new Operation.TableReplacement(listRelatedTables(before, tableId), tables));
        }
        return replacements;
    }

    /** Returns no tables if {@code tableId} has been dropped. */
    static List<Table> listRelatedTables(Catalog catalog, int tableId) {
        return catalog.findTable(tableId) == null ? List.of() : ShardPlan.listRelatedTables(catalog, tableId);
    }

    /** Treats all ids that were assigned after {@code before} as equal, since unrelated DDL can shift them. */
    private static List<List<Object>> listVersions(List<Table> tables, Catalog before) {
        return Lists.transform(
                tables, table -> List.of(table.name(), table.revision(), Math.min(table.storageId(), before.nextId())));
    }
}
