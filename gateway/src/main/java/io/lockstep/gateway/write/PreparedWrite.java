package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.PreparedQuery;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.ImmutableKey;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An INSERT, UPDATE or DELETE, compiled as far as the gateway needs to route it. It belongs to one event loop. */
public final class PreparedWrite implements ShardCall.Replanner {
    private static final Object[] NO_ROW = {};

    /** Stores the computed parameters into the last elements of {@code context.parameters()}. */
    private interface ParameterComputation {
        LoopFuture<Void> compute(StatementContext context);
    }

    private final Command.Write command;
    private final Function<Catalog, Command.Write> rebinder;
    private final Table table;
    private final long catalogVersion;
    private final ShardPlan shardPlan;
    private final Evaluator shardKey;
    private final boolean hasComputedShardKey;
    private final @Nullable ParameterComputation computation;
    private final @Nullable PreparedQuery source;
    private final boolean mayChangeImmutableKey;
    private final @Nullable PreparedQuery firstKeyChange;
    private final boolean hasDependentRows;
    /** Takes the parameter count. Null unless the statement can move rows from one shard key value to others. */
    private final @Nullable IntFunction<ShardKeyUpdate> shardKeyUpdateFactory;

    /** Prepares {@code command}. {@code rebinder} binds its statement against a newer catalog. */
    public PreparedWrite(Catalog catalog, Command.Write command, Function<Catalog, Command.Write> rebinder) {
        this.command = command;
        this.rebinder = rebinder;
        table = catalog.getTable(command.plan().tableId());
        catalogVersion = catalog.version();
        shardPlan = ShardPlan.ofWrite(catalog, command.plan());
        shardKey = ExpressionCompiler.compile(command.plan().shardKey());
        hasComputedShardKey = Expressions.anyMatch(
                command.plan().shardKey(),
                node -> !(node instanceof Expression.Parameter
                        || node instanceof Expression.Literal
                        || (node instanceof Expression.Cast cast
                                && cast.operand().type().isInteger()
                                && cast.type().isInteger())));
        computation = command.computedParameters().isEmpty()
                ? null
                : compileParameters(catalog, command.computedParameters());
        source = command.source() == null ? null : new PreparedQuery(catalog, command.source());
        mayChangeImmutableKey = command.plan()
                .mayChangeColumns(table, ImmutableKey.of(catalog, table).columns());
        firstKeyChange = command.keyChangeCheck() == null
                ? null
                : new PreparedQuery(catalog, command.keyChangeCheck().planFirstViolation());
        hasDependentRows = changesParentKeys(catalog, table, command.plan());
        shardKeyUpdateFactory =
                command.plan() instanceof WritePlan.Update update && ShardKeyUpdate.isApplicable(catalog, update)
                        ? parameterCount -> new ShardKeyUpdate(catalog, update, parameterCount)
                        : null;
    }

    /** Queues the statement in the session's transaction. */
    public LoopFuture<WriteOutcome> execute(Session session, Object[] parameters) {
        session.transaction().isolation().recordWrite();
        if (source != null) {
            return source.open(session, parameters)
                    .thenCompose(rows -> new RowStreamWriter(session, this, parameters).writeAll(rows));
        }
        Object[] allParameters = computation == null ? parameters : extendParameters(parameters, NO_ROW);
        if (shardKeyUpdateFactory != null && session.settings().isPerKey()) {
            ShardKeyUpdate update = shardKeyUpdateFactory.apply(allParameters.length);
            return computeParameters(session, allParameters).thenCompose(_ -> update.execute(session, allParameters));
        }
        LoopFuture<Void> computed = computeParameters(session, allParameters);
        LoopFuture<WriteOutcome> queued = hasComputedShardKey
                ? computed.thenCompose(_ -> computeShardKey(session, allParameters))
                        .thenApply(key -> enqueueCall(session, key, allParameters))
                : computed.thenApply(_ -> enqueueCall(
                        session, encodeShardKey(new StatementContext(session, allParameters)), allParameters));
        // A refusal must precede the commit of the transaction's other keys.
        return mayChangeImmutableKey && session.settings().isPerKey()
                ? queued.thenCompose(
                        outcome -> session.coordinator().rows().flush().thenApply(_ -> outcome))
                : queued;
    }

    @Override
    public ShardPlan replan(Catalog catalog) {
        return ShardPlan.ofWrite(catalog, rebindPlan(catalog));
    }

    /** Like {@link #replan}, for a statement that may have committed rows, so that its names must keep their meaning. */
    ShardPlan replanRemainingRows(Catalog catalog) {
        WritePlan rebound = rebindPlan(catalog);
        if (!describeTarget(rebound).equals(describeTarget(command.plan()))) {
            throw createSchemaChangeError();
        }
        return ShardPlan.ofWrite(catalog, rebound);
    }

    private WritePlan rebindPlan(Catalog catalog) {
        Command.Write rebound = rebinder.apply(catalog);
        if (!describeInterface(rebound).equals(describeInterface(command))) {
            throw createSchemaChangeError();
        }
        return rebound.plan();
    }

    static SqlException createSchemaChangeError() {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE, "could not serialize access due to a concurrent schema change");
    }

    int tableId() {
        return command.plan().tableId();
    }

    ShardPlan shardPlan() {
        return shardPlan;
    }

    long catalogVersion() {
        return catalogVersion;
    }

    boolean returnsRows() {
        return !command.plan().returning().isEmpty();
    }

    @Nullable
    UpsertKeys createUpsertKeys() {
        return UpsertKeys.create(table, command.plan());
    }

    /** Returns the statement's parameters, then {@code sourceRow}, then a slot for each computed parameter. */
    Object[] extendParameters(Object[] parameters, Object[] sourceRow) {
        Object[] allParameters = Arrays.copyOf(
                parameters,
                parameters.length
                        + sourceRow.length
                        + command.computedParameters().size());
        System.arraycopy(sourceRow, 0, allParameters, parameters.length, sourceRow.length);
        return allParameters;
    }

    LoopFuture<Void> computeParameters(Session session, Object[] allParameters) {
        return computation == null
                ? LoopFuture.DONE
                : Futures.call(() -> computation.compute(new StatementContext(session, allParameters)));
    }

    LoopFuture<ByteKey> computeShardKey(Session session, Object[] allParameters) {
        return new StatementContext(session, allParameters).evaluateShardKey(shardKey);
    }

    ByteKey encodeShardKey(StatementContext context) {
        return context.encodeShardKey(shardKey);
    }

    private WriteOutcome enqueueCall(Session session, ByteKey key, Object[] allParameters) {
        ShardCall call = createCall(allParameters);
        session.transaction().enqueue(key, call);
        return new WriteOutcome(List.of(call), 0);
    }

    ShardCall createCall(Object[] allParameters) {
        return ShardCall.ofWrite(new ShardStatement(shardPlan, allParameters), this);
    }

    ShardCall createRowsCall(Object[] parameters, byte[] packedRows, boolean isPartial) {
        return ShardCall.ofWrite(
                new ShardStatement(shardPlan, RowCodec.encode(parameters), packedRows, isPartial), this);
    }

    /** Returns whether a shard may refuse the statement because it changes an {@link ImmutableKey}. */
    boolean mayChangeImmutableKey() {
        return mayChangeImmutableKey;
    }

    /** Returns whether {@link #checkKeyChanges} predicts that refusal. */
    boolean canCheckKeyChanges() {
        return !mayChangeImmutableKey || firstKeyChange != null;
    }

    LoopFuture<Void> checkKeyChanges(Session session, Object[] parameters) {
        return firstKeyChange == null
                ? LoopFuture.DONE
                : firstKeyChange.collectRows(session, parameters).thenAccept(rows -> {
                    if (!rows.isEmpty()) {
                        throw new SqlException(
                                requireNonNull(command.keyChangeCheck()).error());
                    }
                });
    }

    /** Returns whether a foreign key can make the outcome for one source row depend on another under its shard key. */
    boolean hasDependentRows() {
        return hasDependentRows;
    }

    private static boolean changesParentKeys(Catalog catalog, Table table, WritePlan plan) {
        boolean removesKeys = plan instanceof WritePlan.Delete || plan.mayChangeColumns(table, table.primaryKey());
        return catalog.tables().stream()
                .filter(child -> removesKeys || (plan instanceof WritePlan.Insert && child.id() == table.id()))
                .flatMap(child -> child.foreignKeys().stream().filter(key -> key.isLocal(child)))
                .anyMatch(key -> key.parentTableId() == table.id());
    }

    /** Lists what the gateway has already relied on by the time that a shard rejects the plan. */
    private static List<Object> describeInterface(Command.Write write) {
        return List.of(
                write.plan().shardKey(),
                write.computedParameters(),
                write.source() == null ? List.of() : write.source().types(),
                write.plan().returning().stream().map(Expression::type).toList());
    }

    /** Lists the table of {@code plan} and the clauses that name its columns, without the defaults of the other ones. */
    private static List<Object> describeTarget(WritePlan plan) {
        if (!(plan instanceof WritePlan.Insert insert)) {
            return List.of(plan);
        }
        int width = insert.values().size();
        Map<Integer, Expression> inputs = Maps.filterValues(
                Maps.toMap(Plans.getOrdinals(width), insert.values()::get),
                value -> Expressions.anyMatch(value, Expression.Parameter.class::isInstance));
        // The columns of "excluded" follow those of the table, so an added column shifts them.
        Optional<WritePlan.OnConflict> onConflict = Optional.ofNullable(insert.onConflict())
                .map(clause -> clause.mapExpressions(expression ->
                        Expressions.remapColumns(expression, column -> column < width ? column : width - column - 1)));
        return List.of(insert.tableId(), inputs, onConflict);
    }

    /** All subqueries are part of one query, so that they read at one snapshot. */
    private static ParameterComputation compileParameters(Catalog catalog, List<Expression> expressions) {
        if (expressions.stream().anyMatch(Expressions::containsSubquery)) {
            PreparedQuery query = new PreparedQuery(catalog, new Plan.Project(Plans.SINGLE_ROW, expressions));
            return context -> query.collectRows(context.session(), context.parameters())
                    .thenAccept(rows -> storeParameters(context, rows.getFirst()));
        }
        Evaluator[] evaluators = ExpressionCompiler.compileAll(expressions);
        return context -> context.runRestartable(() -> context.evaluate(() -> {
                    Object[] values = Evaluator.evaluateAll(evaluators, NO_ROW, context);
                    ValueCosts.chargeRow(values);
                    return values;
                })
                .thenAccept(values -> storeParameters(context, values)));
    }

    private static void storeParameters(StatementContext context, Object[] values) {
        System.arraycopy(values, 0, context.parameters(), context.parameters().length - values.length, values.length);
    }
}
