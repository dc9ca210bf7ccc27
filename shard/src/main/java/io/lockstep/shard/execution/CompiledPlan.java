package io.lockstep.shard.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import java.util.Collections;

/** A {@link ShardPlan} ready to run. {@link #run} may be called from any thread. */
public final class CompiledPlan {
    /** Runs one statement. */
    interface Runner {
        void run(Operation.Call call, StatementContext context);
    }

    private final ShardPlan.Definition definition;
    private final Runner runner;
    private long lastValidVersion;

    public CompiledPlan(ShardPlan.Definition definition) {
        this.definition = definition;
        this.lastValidVersion = definition.catalogVersion();
        CompiledTable table = CompiledTable.compileAll(definition.tables());
        this.runner = definition.write() != null
                ? new WriteRunner(table, definition.write())
                : new QueryRunner(table, requireNonNull(definition.query()));
    }

    public long catalogVersion() {
        return definition.catalogVersion();
    }

    /** Returns whether both plans may access one table, directly or through foreign keys. */
    public boolean sharesTableWith(CompiledPlan other) {
        return !Collections.disjoint(
                Lists.transform(definition.tables(), Table::id), Lists.transform(other.definition.tables(), Table::id));
    }

    /**
     * Returns whether the plan may run on a shard at {@code shardVersion}. A later version qualifies if {@code catalog}
     * shows that it left the plan's tables unchanged, so unrelated DDL aborts no transaction. Call it on the loop.
     */
    public boolean isValidAt(long shardVersion, Catalog catalog) {
        if (shardVersion == definition.catalogVersion() || shardVersion == lastValidVersion) {
            return true;
        }
        int tableId = definition.tables().getFirst().id();
        if (catalog.version() == shardVersion
                && catalog.findTable(tableId) != null
                && ShardPlan.listRelatedTables(catalog, tableId).equals(definition.tables())) {
            lastValidVersion = shardVersion;
            return true;
        }
        return false;
    }

    void run(Operation.Call call, StatementContext context) {
        runner.run(call, context);
    }
}
