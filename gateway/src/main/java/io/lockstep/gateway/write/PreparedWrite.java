package io.lockstep.gateway.write;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.PreparedQuery;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.ShardCall;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An INSERT, UPDATE or DELETE, compiled as far as the gateway needs to route it. It belongs to one event loop. */
public final class PreparedWrite implements ShardCall.Replanner {
    private static final Object[] NO_ROW = {};

    /** Stores one computed parameter into {@code context.parameters()[index]}. */
    private interface ParameterComputation {
        CompletableFuture<Void> compute(StatementContext context, int index);
    }

    private final Command.Write command;
    private final Function<Catalog, Command.Write> rebinder;
    private final Table table;
    private final long catalogVersion;
    private final ShardPlan shardPlan;
    private final Evaluator shardKey;
    private final List<ParameterComputation> computations;
    private final @Nullable PreparedQuery source;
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
        computations = command.computedParameters().stream()
                .map(expression -> compileParameter(catalog, expression))
                .toList();
        // A write makes what it has read permanent, so it must find all acknowledged rows, not only those that its
        // session has seen.
        source = command.source() == null ? null : new PreparedQuery(catalog, command.source(), true);
        shardKeyUpdateFactory =
                command.plan() instanceof WritePlan.Update update && ShardKeyUpdate.isApplicable(catalog, update)
                        ? parameterCount -> new ShardKeyUpdate(catalog, update, parameterCount)
                        : null;
    }

    /** Queues the statement in the session's transaction. */
    public CompletableFuture<WriteOutcome> execute(Session session, Object[] parameters) {
        session.transaction().isolation().recordWrite();
        if (source != null) {
            return source.open(session, parameters)
                    .thenCompose(rows -> new RowStreamWriter(session, this, parameters).writeAll(rows));
        }
        Object[] allParameters = computations.isEmpty() ? parameters : extendParameters(parameters, NO_ROW);
        if (shardKeyUpdateFactory != null && session.settings().isPerKey()) {
            ShardKeyUpdate update = shardKeyUpdateFactory.apply(allParameters.length);
            return computeParameters(session, allParameters).thenCompose(_ -> update.execute(session, allParameters));
        }
        return computeParameters(session, allParameters).thenApply(_ -> {
            ShardCall call = createCall(allParameters, null);
            session.transaction().enqueue(evaluateShardKey(session, allParameters), call);
            return new WriteOutcome(List.of(call), 0);
        });
    }

    @Override
    public ShardPlan replan(Catalog catalog) {
        Command.Write rebound = rebinder.apply(catalog);
        if (!describeInterface(rebound).equals(describeInterface(command))) {
            throw createSchemaChangeError();
        }
        return ShardPlan.ofWrite(catalog, rebound.plan());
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
        Object[] allParameters = Arrays.copyOf(parameters, parameters.length + sourceRow.length + computations.size());
        System.arraycopy(sourceRow, 0, allParameters, parameters.length, sourceRow.length);
        return allParameters;
    }

    CompletableFuture<Void> computeParameters(Session session, Object[] allParameters) {
        CompletableFuture<Void> result = Futures.DONE;
        for (int i = 0; i < computations.size(); i++) {
            ParameterComputation computation = computations.get(i);
            int index = allParameters.length - computations.size() + i;
            result = result.thenCompose(_ -> computation.compute(new StatementContext(session, allParameters), index));
        }
        return result;
    }

    ByteKey evaluateShardKey(Session session, Object[] allParameters) {
        return new ByteKey(
                KeyCodec.encodeValue(shardKey.evaluate(NO_ROW, new StatementContext(session, allParameters))));
    }

    ShardCall createCall(Object[] parameters, byte @Nullable [] packedRows) {
        return ShardCall.ofWrite(new ShardStatement(shardPlan, parameters, packedRows), catalogVersion, this);
    }

    /** Lists what the gateway has already relied on by the time that a shard rejects the plan. */
    private static List<Object> describeInterface(Command.Write write) {
        return List.of(
                write.plan().shardKey(),
                write.computedParameters(),
                write.source() == null ? List.of() : write.source().types(),
                write.plan().returning().stream().map(Expression::type).toList());
    }

    private static ParameterComputation compileParameter(Catalog catalog, Expression expression) {
        if (Expressions.containsSubquery(expression)) {
            PreparedQuery query =
                    new PreparedQuery(catalog, new Plan.Project(Plans.SINGLE_ROW, List.of(expression)), true);
            return (context, index) -> query.collectRows(context.session(), context.parameters())
                    .thenAccept(rows -> context.parameters()[index] = rows.getFirst()[0]);
        }
        Evaluator evaluator = ExpressionCompiler.compile(expression);
        return (context, index) -> context.runRestartable(() -> {
            context.parameters()[index] = evaluator.evaluate(NO_ROW, context);
            return Futures.DONE;
        });
    }
}
