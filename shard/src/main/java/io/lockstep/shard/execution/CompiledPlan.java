package io.lockstep.shard.execution;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.sql.plan.GlobalConstraints;
import io.lockstep.sql.plan.WritePlan;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link ShardPlan} ready to run. {@link #run} may be called from any thread. */
public final class CompiledPlan {
    /** Runs one statement. */
    interface Runner {
        void run(Operation.Call call, StatementContext context);
    }

    private final ShardPlan.Definition definition;
    private final Runner runner;
    private final PlanSchema schema;
    private final TableSet lockedTables;

    public CompiledPlan(ShardPlan.Definition definition) {
        this.definition = definition;
        this.schema = new PlanSchema(definition.catalogVersion(), definition.tables());
        this.lockedTables = new TableSet(definition.lockedTableIds());
        WritePlan write = definition.write();
        CompiledTable table = CompiledTable.compileAll(
                definition.tables(),
                write == null
                        ? Map.of()
                        : GlobalConstraints.find(definition.tables(), write).tablesById());
        if (write != null) {
            this.runner = new WriteRunner(table, write);
        } else if (definition.constraint() != null) {
            this.runner = ConstraintRunners.create(table, definition.constraint());
        } else {
            this.runner = new QueryRunner(table, requireNonNull(definition.query()));
        }
    }

    public long catalogVersion() {
        return definition.catalogVersion();
    }

    public TableSet lockedTables() {
        return lockedTables;
    }

    public boolean mayAddData() {
        return definition.write() instanceof WritePlan.Insert
                || definition.write() instanceof WritePlan.Update
                || (definition.constraint() instanceof ConstraintPlan.IndexEntries entries
                        && entries.action() == ConstraintPlan.EntryAction.CLAIM);
    }

    public @Nullable ConstraintPlan getConstraint() {
        return definition.constraint();
    }

    public PlanSchema schema() {
        return schema;
    }

    void run(Operation.Call call, StatementContext context) {
        runner.run(call, context);
    }
}
