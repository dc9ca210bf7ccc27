package io.lockstep.sql.plan;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.WritePlan.Lock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link BoundStatement} asks the gateway to do. */
public sealed interface Command
        permits SessionCommand,
                Command.Query,
                Command.Write,
                Command.CopyFrom,
                Command.CopyTo,
                Command.Export,
                Command.Subscribe,
                Command.Explain,
                Command.DeclareCursor,
                Command.Execute,
                Command.Ddl,
                Command.RefreshView,
                Command.DefineUser,
                Command.AlterSystem {
    /** A SELECT with an optimized plan. With FOR UPDATE, {@code lock} must be taken before it runs. */
    record Query(Plan plan, @Nullable Lock lock) implements Command {}

    /**
     * INSERT, UPDATE or DELETE. {@code plan} is executed once per row of {@code source}, or once if there is none. Its
     * parameters are the statement's, then the columns of the source row, then {@code computedParameters}.
     *
     * @param source the rows of a multi-row INSERT, or the shard key values of an UPDATE or DELETE without a single one
     * @param computedParameters what only the gateway can evaluate (sequences, session functions, subqueries, a random
     *     shard key), over the parameters before them. If there is a source, it evaluates the subqueries instead
     *
     * @param lockKeys the shard key values to lock before {@code source} and {@code computedParameters} run
     */
    record Write(
            WritePlan plan,
            @Nullable Plan source,
            List<Expression> computedParameters,
            @Nullable LockKeys lockKeys) implements Command {

        /** Returns a plan that contains the source and the computed parameters. */
        public Plan combineReads() {
            return new Plan.Project(source == null ? Plans.SINGLE_ROW : source, computedParameters);
        }

        public Write withLockKeys(@Nullable LockKeys keys) {
            return new Write(plan, source, computedParameters, keys);
        }
    }

    /**
     * How to find the shard key values of a write.
     *
     * @param query null if the write's reads have no side effects, so that running them without locks finds the values
     * @param isNamed whether constants and parameters fix the values, so that they cannot change while the write waits
     */
    record LockKeys(@Nullable Plan query, boolean isNamed) {}

    /** COPY FROM STDIN. The fields of each row, of the types of {@code columns}, are the parameters of {@code insert}. */
    record CopyFrom(Write insert, List<ResultColumn> columns, CopyOptions options) implements Command {}

    record CopyTo(Plan plan, List<ResultColumn> columns, CopyOptions options) implements Command {}

    /** {@code COPY (EXPORT storage_id SHARDS first TO last AT 'snapshot') TO STDOUT}, which returns stored rows for a backup. */
    record Export(int storageId, int firstShardId, int lastShardId, String snapshot, CopyOptions options)
            implements Command {}

    /** {@code COPY (SUBSCRIBE relation, ... [AFTER cut]) TO STDOUT}. */
    record Subscribe(List<Integer> relationIds, @Nullable Long afterCut, CopyOptions options) implements Command {}

    /** EXPLAIN or, if it {@code executes} the statement, EXPLAIN ANALYZE. */
    record Explain(BoundStatement statement, boolean executes) implements Command {}

    record DeclareCursor(String name, boolean isHoldable, BoundStatement query) implements Command {}

    /** EXECUTE. The arguments are not yet coerced to the prepared statement's parameter types. */
    record Execute(String name, List<Expression> arguments) implements Command {}

    /**
     * A schema change.
     *
     * @param change null if IF [NOT] EXISTS left nothing to do
     * @param rowChecks the checks of new constraints, to run before the change and again once the shards enforce it
     */
    record Ddl(@Nullable CatalogChange change, List<String> notices, List<RowCheck> rowChecks) implements Command {}

    /** Fails with {@code error} if {@code violations} returns a row. */
    record RowCheck(Plan violations, SqlError error) {}

    record RefreshView(int viewId) implements Command {}

    /** CREATE USER if {@code isNew}, else ALTER USER or GRANT. A null attribute stays unchanged. */
    record DefineUser(
            String name,
            boolean isNew,
            @Nullable String password,
            @Nullable Privilege privilege) implements Command {}

    /** {@code ALTER SYSTEM SET name = value}: changes a cluster-wide setting. */
    record AlterSystem(String name, String value) implements Command {}
}
