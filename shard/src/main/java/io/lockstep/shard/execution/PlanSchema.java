package io.lockstep.shard.execution;

import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import java.util.List;

/** The table definitions from which a plan was compiled. Use it on the loop. */
public final class PlanSchema {
    private final List<Table> tables;

    /** A definition never returns after a change, so the definitions are current in every version up to this one. */
    private long validThroughVersion;

    /** {@code tables} is the result of {@link ShardPlan#listRelatedTables} at {@code catalogVersion}. */
    public PlanSchema(long catalogVersion, List<Table> tables) {
        this.tables = tables;
        this.validThroughVersion = catalogVersion;
    }

    public List<Table> tables() {
        return tables;
    }

    /**
     * Returns whether the definitions are known to be current at {@code shardVersion}. If {@code catalog} is older than
     * that version, a later catalog may still show that they are.
     */
    public boolean isValidAt(long shardVersion, Catalog catalog) {
        if (shardVersion > validThroughVersion && catalog.version() > validThroughVersion) {
            int tableId = tables.getFirst().id();
            if (catalog.findTable(tableId) != null
                    && ShardPlan.listRelatedTables(catalog, tableId).equals(tables)) {
                validThroughVersion = catalog.version();
            }
        }
        return shardVersion <= validThroughVersion;
    }
}
