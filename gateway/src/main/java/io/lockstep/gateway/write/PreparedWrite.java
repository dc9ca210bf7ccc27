package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import io.lockstep.gateway.query.PreparedQuery;
import io.lockstep.gateway.query.StatementContext;
import io.lockstep.gateway.session.FollowedTables;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.RowParticipant;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.pgwire.PackedParameters;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.GlobalConstraints;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An INSERT, UPDATE or DELETE, compiled as far as the gateway needs to route it. It belongs to one event loop. */
public final class PreparedWrite implements BatchedWrite {
    /** A key that is copied from fewer parameter bytes is too cheap to need the work meter. */
    private static final int MAX_UNMETERED_BYTES = 16 << 10;

    static final ByteKey NULL_KEY = new ByteKey(KeyCodec.encodeValue(null));

    /** The rest of a statement, which needs the results of all its calls. */
    interface Completion {
        LoopFuture<WriteOutcome> completeStatement(Session session, List<ShardCall> calls);
    }

    private final Command.Write command;
    private final Function<Catalog, Command.Write> rebinder;
    private final Table table;

    /** The tables that it references under other shard key values. */
    private final int[] remoteParentIds;

    private final ShardPlan shardPlan;
    private final UsedParameters usedParameters;
    /** The plan as shards run it: without the parameters that only the source reads. */
    private final WritePlan plan;

    private final PackedExpression shardKey;
    private final KeyContext keyContext = new KeyContext();
    private final boolean hasComputedShardKey;
    private final @Nullable ComputedParameters computedParameters;
    private final @Nullable PreparedQuery source;
    private final @Nullable WriteLocks locks;
    private final ScanningWrite.@Nullable Check moveCheck;
    private final GlobalConstraints constraints;
    private final ConstraintEnforcer enforcer;
    private final @Nullable GlobalUpsert globalUpsert;
    private final boolean hasDeferrableKeys;
    private final boolean isPart;
    private final boolean mayChangeShardKey;

    private final boolean hasDependentRows;
    private final boolean canRepeatShardKey;

    /** Null unless the statement is an UPDATE that can move rows to other shard key values. */
    private final @Nullable Supplier<ShardKeyUpdate> shardKeyUpdate;

    /** Null if the calls of the statement are all that it does, so that they may commit without a further look. */
    private final @Nullable Completion completion;

    /**
     * Prepares {@code command}, whose statement has {@code parameterCount} parameters. {@code rebinder} binds its
     * statement against a newer catalog.
     */
    public PreparedWrite(
            Catalog catalog, Command.Write command, int parameterCount, Function<Catalog, Command.Write> rebinder) {
        this(catalog, command, parameterCount, rebinder, null);
    }

    /** Prepares a part of another write if {@code partCompletion} is present. That replaces the enforcement of constraints. */
    PreparedWrite(
            Catalog catalog,
            Command.Write command,
            int parameterCount,
            Function<Catalog, Command.Write> rebinder,
            @Nullable Completion partCompletion) {
        this.command = command;
        this.rebinder = rebinder;
        table = catalog.getTable(command.plan().tableId());
        remoteParentIds = table.foreignKeys().stream()
                .filter(key -> key.referencesPrimaryKey()
                        && !key.isLocal(table)
                        && !(command.plan() instanceof WritePlan.Delete))
                .mapToInt(ForeignKey::parentTableId)
                .distinct()
                .toArray();
        usedParameters =
                UsedParameters.findUsedParameters(command.plan(), command.source() == null ? 0 : parameterCount);
        plan = usedParameters.renumberParameters(command.plan());
        shardPlan = ShardPlan.ofWrite(catalog, plan);
        shardKey = PackedExpression.compile(plan.shardKey());
        hasComputedShardKey = Expressions.anyMatch(
                command.plan().shardKey(),
                node -> !(node instanceof Expression.Parameter
                        || node instanceof Expression.Literal
                        || (node instanceof Expression.Cast cast
                                && cast.operand().type().isInteger()
                                && cast.type().isInteger())));
        computedParameters = command.computedParameters().isEmpty()
                ? null
                : new ComputedParameters(catalog, command.computedParameters());
        source = command.source() == null ? null : new PreparedQuery(catalog, command.source());
        PreparedQuery reads = source != null || computedParameters == null ? source : computedParameters.getQuery();
        locks = command.lockKeys() == null || reads == null
                ? null
                : new WriteLocks(catalog, table, reads, command.lockKeys());
        moveCheck = ScanningWrite.Check.prepare(catalog, command);
        constraints = findConstraints(catalog, plan);
        enforcer = new ConstraintEnforcer(catalog, constraints);
        isPart = partCompletion != null;
        completion = partCompletion != null || constraints.isEmpty() ? partCompletion : this::enforceConstraints;
        globalUpsert = partCompletion != null ? null : GlobalUpsert.prepare(catalog, plan);
        hasDeferrableKeys = !(plan instanceof WritePlan.Delete)
                && table.foreignKeys().stream().anyMatch(ForeignKey::isDeferrable);
        mayChangeShardKey = plan.mayChangeColumns(table, List.of(table.getShardKeyColumn()));

        hasDependentRows = changesParentKeys(catalog, table, command.plan());
        canRepeatShardKey = table.primaryKey().size() > 1 && namesSingleRows(table, command.plan(), parameterCount);

        shardKeyUpdate = mayChangeShardKey && plan instanceof WritePlan.Update && partCompletion == null
                ? Suppliers.memoize(() -> new ShardKeyUpdate(catalog, command, parameterCount, rebinder))
                : null;
    }

    /** Prepares a part of a write that enforces the constraints itself. All parts must use one schema version, so a schema change fails it. */
    static PreparedWrite ofPart(Catalog catalog, WritePlan plan) {
        return new PreparedWrite(
                catalog,
                new Command.Write(plan, null, List.of(), null),
                0,
                _ -> {
                    throw createSchemaChangeError();
                },
                (_, calls) -> {
                    calls.forEach(ShardCall::takeReportedRows);
                    return LoopFuture.completedFuture(new CombinedOutcome(calls, 0));
                });
    }

    /** Queues the statement in the session's transaction. */
    public LoopFuture<WriteOutcome> execute(Session session, PackedParameters parameters) {
        checkTarget(session);
        session.transaction().isolation().recordWrite();
        var _ = deferKeys(session);
        return (completion != null || shardKeyUpdate != null || locks != null || moveCheck != null)
                        && session.transaction().isSingleStatement()
                ? RestartableWrite.execute(session, shardPlan.catalogVersion(), () -> executeOnce(session, parameters))
                : executeOnce(session, parameters);
    }

    /** Precedes an execution, and returns whether that skips a foreign key. The end of a single statement is its commit anyway. */
    boolean deferKeys(Session session) {
        return hasDeferrableKeys
                && !session.transaction().isSingleStatement()
                && DeferredReferences.deferKeys(session, table);
    }

    LoopFuture<WriteOutcome> executeOnce(Session session, PackedParameters parameters) {
        if (shardKeyUpdate != null && !session.settings().isSingleKey()) {
            return shardKeyUpdate.get().execute(session, parameters);
        }

        if (source == null && computedParameters == null) {
            return enqueueWrite(session, parameters.toByteArray());
        }
        if (source == null) {
            byte[] packed = parameters.toByteArray();
            return runWithLocks(session, parameters::decode, locking -> writeComputedRow(session, packed, locking));
        }
        boolean isSingleStatement = session.transaction().isSingleStatement();
        Object[] values = parameters.decode();
        Function<@Nullable ScanningWrite, LoopFuture<WriteOutcome>> attempt = scanning -> runWithLocks(
                session,
                () -> values,
                locking -> writeSourceRows(session, values, locking, scanning, isSingleStatement));
        return moveCheck == null ? attempt.apply(null) : ScanningWrite.execute(session, moveCheck, attempt);
    }

    private LoopFuture<WriteOutcome> runWithLocks(
            Session session,
            Supplier<Object[]> parameters,
            Function<@Nullable LockingWrite, LoopFuture<WriteOutcome>> body) {
        return locks == null ? body.apply(null) : LockingWrite.execute(session, locks, parameters.get(), body);
    }

    void checkTarget(Session session) {
        if (table.isFollowed()) {
            FollowedTables.checkChange(session, table);
        }
    }

    private LoopFuture<WriteOutcome> writeSourceRows(
            Session session,
            Object[] parameters,
            @Nullable LockingWrite locking,
            @Nullable ScanningWrite scanning,
            boolean isSingleStatement) {
        StatementContext context = new StatementContext(session, parameters);
        if (session.transaction().constraints().isRunningSteps()) {
            // The source of a referential action only finds the values under which the shards evaluate its condition.
            context.allowDeletedRows();
        }
        return SessionWork.compute(session, () -> usedParameters.encodeValues(parameters))
                .thenCompose(packed -> requireNonNull(source)
                        .open(context)
                        .thenCompose(rows -> new RowStreamWriter(
                                        session, this, parameters, packed, locking, isSingleStatement)
                                .writeAll(rows, keys -> {
                                    if (scanning != null && context.getScanCut() != null) {
                                        scanning.enqueueChecks(context.getScanCut(), keys);
                                    }
                                })));
    }

    private LoopFuture<WriteOutcome> writeComputedRow(Session session, byte[] packed, @Nullable LockingWrite locking) {
        return requireNonNull(computedParameters)
                .computeValues(session, () -> MeteredRows.decodeRow(packed, 0, packed.length))
                .thenCompose(computed -> {
                    byte[] parameters = Bytes.concat(packed, computed);
                    LoopFuture<Void> check = locking == null
                            ? LoopFuture.DONE
                            : computeShardKey(session, parameters).thenAccept(key -> locking.checkKeys(Stream.of(key)));
                    return check.thenCompose(_ -> enqueueWrite(session, parameters));
                });
    }

    private LoopFuture<WriteOutcome> enqueueWrite(Session session, byte[] parameters) {
        if (globalUpsert != null) {
            GlobalUpsert.Execution upsert = globalUpsert.start(session);
            return upsert.addRow(parameters).thenCompose(_ -> upsert.finish());
        }

        return hasComputedShardKey || parameters.length > MAX_UNMETERED_BYTES
                ? computeShardKey(session, parameters).thenCompose(key -> enqueueCall(session, key, parameters))
                : enqueueCall(session, keyContext.encodeShardKey(shardKey, parameters), parameters);
    }

    @Override
    public ShardPlan replan(Catalog catalog) {
        return ShardPlan.ofWrite(catalog, usedParameters.renumberParameters(rebindPlan(catalog)));
    }

    @Override
    public ShardPlan replanRemainingRows(Catalog catalog) {
        WritePlan rebound = rebindPlan(catalog);
        if (!describeTarget(rebound).equals(describeTarget(command.plan()))) {
            throw createSchemaChangeError();
        }
        return ShardPlan.ofWrite(catalog, usedParameters.renumberParameters(rebound));
    }

    private WritePlan rebindPlan(Catalog catalog) {
        Command.Write rebound = rebinder.apply(catalog);
        // The statement may have read its table through a view.
        boolean hasReadRows =
                source != null || command.computedParameters().stream().anyMatch(Expressions::containsSubquery);
        boolean isEmptied = catalog.getTable(rebound.plan().tableId()).storageId() != table.storageId();
        if ((isEmptied && (hasReadRows || mayHaveIdsFromBeforeRestart(catalog)))
                || !describeInterface(rebound).equals(describeInterface(command))
                || !findConstraints(catalog, rebound.plan()).equals(constraints)
                || !UsedParameters.findUsedParameters(rebound.plan(), usedParameters.parameterCount())
                        .equals(usedParameters)) {
            throw createSchemaChangeError();
        }
        return rebound.plan();
    }

    /** After TRUNCATE ... RESTART IDENTITY, the table's sequences return the values that this write has drawn again. Any restart may be that one. */
    private boolean mayHaveIdsFromBeforeRestart(Catalog catalog) {
        return command.computedParameters().stream()
                        .anyMatch(value -> Expressions.anyMatch(value, Expressions::isSideEffectCall))
                && catalog.listDependents(table.id(), Sequence.class).stream()
                        .anyMatch(sequence -> sequence.getCounterId() != sequence.id());
    }

    private static GlobalConstraints findConstraints(Catalog catalog, WritePlan plan) {
        return GlobalConstraints.find(ShardPlan.listRelatedTables(catalog, plan.tableId()), plan);
    }

    public static SqlException createSchemaChangeError() {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE, "could not serialize access due to a concurrent schema change");
    }

    @Override
    public int[] getRemoteParentIds() {
        return remoteParentIds;
    }

    /** Returns whether the statement continues after its calls, which therefore must not commit by themselves. */
    boolean needsResults() {
        return completion != null;
    }

    /** Returns whether another write enforces the constraints of this one, once it has ended. */
    boolean isPart() {
        return isPart;
    }

    ConstraintEnforcer enforcer() {
        return enforcer;
    }

    @Nullable
    GlobalUpsert globalUpsert() {
        return globalUpsert;
    }

    boolean referencesOwnTable() {
        return table.foreignKeys().stream().anyMatch(key -> key.parentTableId() == table.id());
    }

    boolean isInsert() {
        return plan instanceof WritePlan.Insert;
    }

    int tableId() {
        return command.plan().tableId();
    }

    @Override
    public ShardPlan shardPlan() {
        return shardPlan;
    }

    boolean isRestore() {
        return plan instanceof WritePlan.Insert insert && insert.isRestore();
    }

    /** Returns whether a shard must see all rows of the statement, to refuse a second change of one of them. */
    boolean mayAffectRowTwice() {
        return plan instanceof WritePlan.Insert insert
                && insert.onConflict() != null
                && !insert.onConflict().assignments().isEmpty();
    }

    boolean returnsRows() {
        return !command.plan().returning().isEmpty();
    }

    @Nullable
    UpsertKeys createUpsertKeys() {
        return UpsertKeys.create(table, plan);
    }

    @Nullable
    ComputedParameters computedParameters() {
        return computedParameters;
    }

    PackedExpression shardKey() {
        return shardKey;
    }

    LoopFuture<ByteKey> computeShardKey(Session session, byte[] parameters) {
        KeyContext context = new KeyContext(session);
        return SessionWork.compute(session, () -> {
            WorkMeter.chargeWork(parameters.length);
            return context.encodeShardKey(shardKey, parameters);
        });
    }

    private LoopFuture<WriteOutcome> enqueueCall(Session session, ByteKey key, byte[] parameters) {
        if (!isInsert() && key.equals(NULL_KEY)) {
            return LoopFuture.completedFuture(new CombinedOutcome(List.of(), 0));
        }
        ShardCall call = createCall(parameters, /* isPartial= */ false);
        RowParticipant rows = session.coordinator().rows();
        if (rows.mayHaveChangedParents(remoteParentIds)
                && (rows.getLockedKeys().size() > 1 || rows.isAdditionalKey(key))) {
            return rows.flush()
                    .thenCompose(_ -> {
                        session.transaction().enqueue(key, call);
                        return rows.flushChildren(remoteParentIds);
                    })
                    .thenCompose(_ -> finishCall(session, call));
        }
        session.transaction().enqueue(key, call);
        return finishCall(session, call);
    }

    private LoopFuture<WriteOutcome> finishCall(Session session, ShardCall call) {
        return completion == null ? LoopFuture.completedFuture(call) : finishCalls(session, List.of(call));
    }

    /** Ends the statement, all of whose {@code calls} have been queued. */
    LoopFuture<WriteOutcome> finishCalls(Session session, List<ShardCall> calls) {
        Completion rest = completion;
        if (rest == null) {
            return LoopFuture.completedFuture(new CombinedOutcome(calls, 0));
        }
        session.recordProgress();
        return session.coordinator().rows().flush().thenCompose(_ -> rest.completeStatement(session, calls));
    }

    private LoopFuture<WriteOutcome> enforceConstraints(Session session, List<ShardCall> calls) {
        return enforcer.enforceOnCalls(session, calls).thenApply(new CombinedOutcome(calls, 0)::withCalls);
    }

    ShardCall createCall(byte[] parameters, boolean isPartial) {
        return ShardCall.ofWrite(shardPlan, parameters, null, isPartial, this);
    }

    ShardCall createRowsCall(byte[] parameters, byte[] packedRows, boolean isPartial) {
        return ShardCall.ofWrite(shardPlan, parameters, packedRows, isPartial, this::replanRemainingRows);
    }

    /** Returns whether a shard may refuse a row because an upsert changes its shard key. */
    boolean mayChangeShardKey() {
        return mayChangeShardKey;
    }

    /** Returns whether a foreign key can make the outcome for one source row depend on another under its shard key. */
    boolean hasDependentRows() {
        return hasDependentRows;
    }

    /** Returns whether several source rows can change different rows under one shard key value. */
    boolean canRepeatShardKey() {
        return canRepeatShardKey;
    }

    /** The source of an UPDATE or DELETE gives either each shard key value once, or whole primary keys. */
    private static boolean namesSingleRows(Table table, WritePlan plan, int parameterCount) {
        Expression filter = plan.findFilter();
        return filter == null
                || Expressions.splitConjuncts(filter).stream()
                        .anyMatch(conjunct -> conjunct
                                        instanceof
                                        Expression.Comparison(
                                                var _,
                                                Expression.Column column,
                                                Expression.Parameter parameter)
                                && column.index() == table.primaryKey().getLast()
                                && parameter.index() >= parameterCount);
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
                write.source() == null ? List.of() : Plans.stripTables(write.source()),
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
}
