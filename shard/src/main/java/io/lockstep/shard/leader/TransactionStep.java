package io.lockstep.shard.leader;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.CommitScope;
import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.Operation.Mode;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.shard.execution.Execution;
import io.lockstep.shard.execution.PlanSchema;
import io.lockstep.shard.execution.RemoteReference;
import io.lockstep.shard.execution.RemoteReferences;
import io.lockstep.shard.execution.TableSet;
import io.lockstep.shard.state.CommitRecord;
import io.lockstep.shard.state.PrepareRecord;
import io.lockstep.shard.state.RequestRecord;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one request of a transaction through its stages: lock, execute, check references on other shards, then propose
 * or confirm. A transaction releases its locks when its entry is appended, not when it commits.
 *
 * <p>Most transactions start and commit within one task of the loop, in which no other could observe their locks. So a
 * transaction on unused shard key values takes its locks only when it is about to outlast that task.
 */
final class TransactionStep {
    private static final int MAX_LOCK_WAITERS = 4096;
    private static final long CATALOG_TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final long CATALOG_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
    private static final SqlError TOO_MANY_LOCK_WAITERS = new SqlError(
            SqlState.INSUFFICIENT_RESOURCES,
            "more than " + MAX_LOCK_WAITERS + " transactions wait for this shard key value");
    private static final SqlError DISK_FULL = new SqlError(
            SqlState.INSUFFICIENT_RESOURCES, "the shard's disk is full; free space with DELETE, TRUNCATE or DROP");

    /** What the steps of one leader share. */
    record Context(
            int shardId,
            LeaderServices services,
            LeaderLog log,
            LockTable locks,
            ReferenceLocks referenceLocks,
            TransactionManager transactions,
            PrepareManager prepares,
            BiConsumer<ActiveRequest, ShardResult> responder) {}

    private final Context context;
    private final ActiveRequest request;
    private final Operation.Execute operation;
    private final List<CompiledPlan> plans;
    private final Transaction transaction;

    /** The other transactions whose changes and locks the commit includes, from when this step has its own locks. */
    private List<Transaction> joinedTransactions = List.of();

    private Cancellable lockTimer = Cancellable.NONE;
    private boolean isExecuting;

    /** See {@link ReferenceChecker#getRemovalCount}. */
    private long runRemovalCount;

    /** The references that no fence forbids, until this step has locked them or ended. */
    private @Nullable RemoteReferences unlockedReferences;

    TransactionStep(
            Context context,
            ActiveRequest request,
            Operation.Execute operation,
            List<CompiledPlan> plans,
            Transaction transaction) {
        this.context = context;
        this.request = request;
        this.operation = operation;
        this.plans = plans;
        this.transaction = transaction;
    }

    void start() {
        transaction.runningStep = this;
        if (operation.mode() == Mode.READ
                || (!transaction.isRegistered() && context.locks.areKeysUnused(operation.shardKeys()))) {
            runStatements();
            return;
        }
        context.transactions.register(transaction, operation);
        if (context.locks.acquire(transaction.getClaim(), listLockedTables(), this::onLocksAcquired)) {
            runStatements();
        } else if (operation.options().lockTimeoutMillis() == StatementOptions.NO_LOCK_WAIT) {
            failLockWait(ShardResult.LOCK_TIMEOUT);
        } else if (context.locks.countCompetingWaiters(transaction.getClaim()) > MAX_LOCK_WAITERS) {
            context.services.overloadCounter.increment();
            failLockWait(TOO_MANY_LOCK_WAITERS);
        } else {
            lockTimer = startLockTimer(() -> context.locks.listBlockers(transaction.getClaim()));
        }
    }

    private Cancellable startLockTimer(Supplier<List<LockId>> blockers) {
        long timeoutNanos = MILLISECONDS.toNanos(operation.options().lockTimeoutMillis());
        return timeoutNanos > 0 && timeoutNanos <= ShardTransaction.LOCK_POLL_INTERVAL_NANOS
                ? context.services.loop.schedule(timeoutNanos, () -> failLockWait(ShardResult.LOCK_TIMEOUT))
                : context.services.loop.schedule(
                        ShardTransaction.LOCK_POLL_INTERVAL_NANOS, () -> reportBlockers(blockers));
    }

    private TableSet listLockedTables() {
        TableSet tables = TableSet.EMPTY;
        for (CompiledPlan plan : plans) {
            tables = tables.union(plan.lockedTables());
        }
        return tables;
    }

    /** Must precede everything that lets another request run before this transaction has ended. */
    private void acquireDeferredLocks() {
        if (operation.mode() != Mode.READ && !transaction.isRegistered()) {
            context.transactions.register(transaction, operation);
            checkState(
                    context.locks.acquire(transaction.getClaim(), listLockedTables(), () -> {}),
                    "the deferred locks of %s are not free",
                    transaction.id);
        }
        if (unlockedReferences != null) {
            context.referenceLocks.addReferences(
                    transaction.id, operation.options().ownerId(), unlockedReferences);
            unlockedReferences = null;
        }
    }

    /** Fails only this request: the session may continue from a savepoint, with the locks of its earlier requests. */
    private void failLockWait(SqlError error) {
        lockTimer.cancel();
        if (!isAborted()) {
            transaction.becomeIdle(List.of());
            respond(ShardResult.ofError(context.shardId, error));
            context.locks.cancelWait(transaction.getClaim());
        }
    }

    private void reportBlockers(Supplier<List<LockId>> blockers) {
        lockTimer.cancel();
        if (!isAborted()) {
            transaction.becomeIdle(List.of());
            respond(ShardResult.ofLockWait(context.shardId, blockers.get()));
        }
    }

    /** Answers the request, and ends the transactions of this step. */
    void abort(SqlError error) {
        lockTimer.cancel();
        respond(ShardResult.ofError(context.shardId, error));
        endTransactions();
    }

    private void endTransactions() {
        context.transactions.end(transaction);
        for (int index = 0; index < joinedTransactions.size(); index++) {
            context.transactions.end(joinedTransactions.get(index));
        }
    }

    /** Returns false if a part of the commit has been lost. */
    private boolean tryJoinTransactions(CommitScope scope) {
        List<Transaction> joined = context.transactions.findJoinedTransactions(request, scope);
        if (joined == null
                || (scope.globalId() != null
                        && !isPrepare()
                        && !scope.globalId().equals(transaction.globalId))) {
            return false;
        }
        joinedTransactions = joined;
        joined.forEach(other -> other.runningStep = this);
        return true;
    }

    private boolean isPrepare() {
        return operation.scope() != null && operation.scope().isPrepareOn(context.shardId);
    }

    /** Runs within the task of the request that released the locks. */
    private void onLocksAcquired() {
        context.services.loop.taskTracker().runForOwner(request.taskOwner, this::runStatements);
    }

    private void runStatements() {
        lockTimer.cancel();
        if (operation.scope() != null && !tryJoinTransactions(operation.scope())) {
            abort(ShardResult.TRANSACTION_LOST);
            return;
        }

        for (CompiledPlan plan : plans) {
            context.log.advanceCatalog(plan.catalogVersion());
        }
        runRemovalCount = context.services.references.getRemovalCount();
        Execution execution = context.services.takeExecution();
        execution.start(
                context.shardId,
                context.services.cluster.metadata().shardCount(),
                operation,
                plans,
                transaction.writeSet,
                context.services.loop.random().nextLong());
        execution.setMayHaveRemovedParents(
                context.prepares.hasOutdatedPrepares() || operation.options().mayHaveRemovedParents());
        if (!joinedTransactions.isEmpty()) {
            execution.joinWriteSets(
                    joinedTransactions.stream().map(other -> other.writeSet).toList());
        }
        if (context.services.isDiskAlmostFull(context.shardId) && plans.stream().anyMatch(CompiledPlan::mayAddData)) {
            finish(execution, DISK_FULL);
        } else if (areValid(plans)) {
            execution.setMemoryAllowance(
                    Math.min(
                            context.services.getMaxWriteSetHeapBytes(),
                            transaction.writeSet.estimateHeapBytes() + LargeExecution.computeUnreservedBytes(request)),
                    /* includesBuffers= */ true);
            startFirstRun(execution);
        } else {
            finish(execution, ShardResult.STALE_PLAN);
        }
    }

    /** Returns whether another thread may be changing the write set. */
    boolean isExecuting() {
        return isExecuting;
    }

    private void startFirstRun(Execution execution) {
        isExecuting = true;
        if (!request.isLarge() && !transaction.writeSet.hasOpenStatement() && context.log.tryReadOnLoop(execution)) {
            onFirstRunEnded(execution);
            return;
        }
        acquireDeferredLocks();
        context.log.readOffLoop(request, execution, () -> {
            if (!context.log.isClosed()) {
                onFirstRunEnded(execution);
            }
        });
    }

    private void onFirstRunEnded(Execution execution) {
        if (LargeExecution.isRequired(execution, transaction.writeSet)) {
            acquireDeferredLocks();
            new LargeExecution(
                            context.services,
                            context.log,
                            request,
                            transaction.writeSet,
                            execution,
                            operation.mode() == Mode.COMMIT,
                            this::isAborted,
                            () -> checkReferences(execution))
                    .start();
        } else {
            checkReferences(execution);
        }
    }

    private void checkReferences(Execution execution) {
        isExecuting = false;
        if (isAborted()) {
            return;
        }
        checkMoves(execution);
        RemoteReferences references = execution.remoteReferences();
        List<LockId.Rows> blockers = context.referenceLocks.listFenceHolders(
                transaction.id, operation.options().ownerId(), references);
        if (blockers.isEmpty() && !execution.getFences().isEmpty()) {
            acquireDeferredLocks();
            blockers = context.referenceLocks.addFences(
                    transaction.id, operation.options().ownerId(), execution.getFences());
        }
        if (!blockers.isEmpty()) {
            restartAfterRelease(execution, blockers);
            return;
        }
        unlockedReferences = references.size() == 0 ? null : references;
        List<RemoteReference> unknown = context.services.references.listUnknown(
                references, context.shardId, runRemovalCount, operation.options());
        if (unknown.isEmpty() || operation.options().parentParts().isEmpty()) {
            checkCommittedParents(execution, unknown);
            return;
        }
        acquireDeferredLocks();
        UncommittedParents.findChangedParents(
                        context.services.otherShards,
                        request.message.clientId(),
                        operation.options().parentParts(),
                        unknown)
                .addCallbacks(existenceByKey -> checkChangedParents(execution, unknown, existenceByKey), failure -> {
                    execution.failAt(unknown.getFirst().statementIndex(), SqlException.convertFailure(failure));
                    checkSchema(execution);
                });
    }

    private void checkMoves(Execution execution) {
        for (int index = 0; index < execution.results().size(); index++) {
            if (plans.get(index).getConstraint() instanceof ConstraintPlan.CheckMoves check
                    && context.log
                            .moves()
                            .hasMoveAfter(
                                    decodeScanIndex(operation.calls().get(index)),
                                    check.tableId(),
                                    operation.shardKeys())) {
                if (check.failsOnMove()) {
                    execution.failAt(index, ShardResult.ROW_MOVED);
                } else {
                    execution.results().set(index, StatementResult.ofRowCount(1));
                }
            }
        }
    }

    private static long decodeScanIndex(Operation.Call call) {
        return (Long)
                requireNonNull(RowCodec.decode(call.parameters(), call.parametersOffset(), call.parametersLength())[0]);
    }

    /** Undoes the statements, and runs them again after the first blocker. Its cascade may need the locks of this request meanwhile. */
    private void restartAfterRelease(Execution execution, List<LockId.Rows> blockers) {
        acquireDeferredLocks();
        execution.failAt(0, ShardResult.LOCK_TIMEOUT);
        context.services.recycleExecution(execution);
        joinedTransactions.forEach(other -> other.becomeIdle(List.of()));
        joinedTransactions = List.of();
        Cancellable timer = startLockTimer(() -> List.copyOf(blockers));
        Cancellable listener = context.referenceLocks.addReleaseListener(
                blockers.getFirst(), () -> context.services.loop.execute(this::restart));
        lockTimer = () -> {
            timer.cancel();
            listener.cancel();
        };
        context.locks.retainTables(transaction.getClaim(), transaction.usedTables);
    }

    private void restart() {
        if (!isAborted()) {
            lockTimer.cancel();
            context.services.loop.taskTracker().runForOwner(request.taskOwner, this::start);
        }
    }

    private void checkChangedParents(
            Execution execution, List<RemoteReference> unknown, Map<ByteKey, Boolean> existenceByKey) {
        if (isAborted()) {
            return;
        }
        List<RemoteReference> unchanged = new ArrayList<>();
        for (RemoteReference reference : unknown) {
            Boolean exists = existenceByKey.get(reference.storageKey());
            if (exists == null) {
                unchanged.add(reference);
            } else if (!exists) {
                execution.failAt(
                        reference.statementIndex(), reference.violation().get());
                break;
            }
        }
        checkCommittedParents(execution, unchanged);
    }

    private void checkCommittedParents(Execution execution, List<RemoteReference> unknown) {
        if (isAborted()) {
            return;
        }
        if (unknown.isEmpty()) {
            checkSchema(execution);
            return;
        }
        acquireDeferredLocks();
        context.services.references.check(
                unknown, context.log.catalogVersion(), operation.options(), (statementIndex, error) -> {
                    if (error != null) {
                        execution.failAt(statementIndex, error);
                    }
                    checkSchema(execution);
                });
    }

    private void checkSchema(Execution execution) {
        if (isAborted()) {
            return;
        }
        Catalog catalog = context.services.cluster.metadata().catalog();
        long version = context.log.catalogVersion();
        long writtenVersion = computeWrittenCatalogVersion();
        if (!context.services.cluster.storedCatalogVersion().requireVersion(writtenVersion)) {
            acquireDeferredLocks();
            awaitCatalog(
                    execution,
                    writtenVersion,
                    context.services.cluster.storedCatalogVersion()::requireVersion,
                    context.services.loop.nowNanos());
        } else if (areSchemasValidAt(version, catalog)) {
            finish(execution, areValid(plans) ? null : ShardResult.STALE_PLAN);
        } else if (catalog.version() < version) {
            acquireDeferredLocks();
            awaitCatalog(execution, version, this::hasReceivedCatalog, context.services.loop.nowNanos());
        } else {
            finish(execution, ShardResult.SCHEMA_CHANGED);
        }
    }

    private boolean areSchemasValidAt(long version, Catalog catalog) {
        for (int index = 0; index < joinedTransactions.size(); index++) {
            if (!joinedTransactions.get(index).isSchemaValidAt(version, catalog)) {
                return false;
            }
        }
        return transaction.isSchemaValidAt(version, catalog);
    }

    /** Returns the catalog version that the node must have stored before the changes of this step may enter the log. */
    private long computeWrittenCatalogVersion() {
        if (operation.mode() == Mode.READ) {
            return 0;
        }
        long version = transaction.schemaOwnerId == null ? 0 : context.log.catalogVersion();
        for (CompiledPlan plan : plans) {
            version = Math.max(version, plan.catalogVersion());
        }
        return version;
    }

    private boolean hasReceivedCatalog(long version) {
        return context.services.cluster.metadata().catalog().version() >= version;
    }

    /** Ends the step. A {@code schemaError} undoes all its statements. */
    private void finish(Execution execution, @Nullable SqlError schemaError) {
        boolean keepsChanges = operation.mode() == Mode.CONTINUE || isPrepare();
        if (keepsChanges || schemaError != null || execution.error() != null) {
            acquireDeferredLocks();
        }
        if (schemaError != null) {
            execution.failAt(0, schemaError);
        } else if (keepsChanges && joinedTransactions.isEmpty() && !context.transactions.reserveMemory(transaction)) {
            execution.failAt(
                    0,
                    new SqlError(
                            SqlState.INSUFFICIENT_RESOURCES,
                            "open transactions have exhausted the memory of shard " + context.shardId + "'s leader"));
        }
        List<StatementResult> results = execution.results();
        SqlError error = execution.error();
        unlockedReferences = null;
        context.services.recycleExecution(execution);
        boolean commits = operation.mode() == Mode.COMMIT && error == null;
        if (commits && isPrepare()) {
            prepare(results);
            return;
        }
        EntryFormat.HeaderPrefix prefix = commits ? createCommitPrefix() : null;
        if (commits && (!transaction.writeSet.isEmpty() || prefix != null)) {
            context.log.moves().addMoves(propose(prefix, results), transaction.writeSet.listMoveSources());
        } else {
            long changeBytes = keepsChanges && error == null ? transaction.writeSet.sizeBytes() : 0;
            context.log.confirm(
                    request,
                    index ->
                            respond(new ShardResult(context.shardId, index, false, results, error, null, changeBytes)));
        }
        if (commits || operation.mode() == Mode.READ) {
            context.services.recycleWriteSet(transaction.writeSet);
            endTransactions();
            return;
        }
        joinedTransactions.forEach(other -> other.becomeIdle(List.of()));
        if (schemaError == null) {
            transaction.becomeIdle(plans);
        } else {
            // The new plans may need more tables, or wait for the session that changed the schema and needs these
            // locks.
            transaction.becomeIdle(List.of());
            context.locks.retainTables(transaction.getClaim(), transaction.usedTables);
        }
    }

    /** A plan can bring {@code version} to the log before this node knows which tables that version has changed. */
    private void awaitCatalog(Execution execution, long version, LongPredicate isAvailable, long startNanos) {
        EventLoop loop = context.services.loop;
        if (isAborted()) {
            return;
        }
        if (isAvailable.test(version)) {
            checkSchema(execution);
        } else if (loop.nowNanos() - startNanos > CATALOG_TIMEOUT_NANOS) {
            finish(
                    execution,
                    new SqlError(
                            SqlState.SERIALIZATION_FAILURE,
                            "the leader of shard " + context.shardId + " has not received schema version " + version));
        } else {
            loop.schedule(CATALOG_POLL_INTERVAL_NANOS, () -> awaitCatalog(execution, version, isAvailable, startNanos));
        }
    }

    private EntryFormat.@Nullable HeaderPrefix createCommitPrefix() {
        CommitScope scope = operation.scope();
        UUID schemaOwnerId = transaction.schemaOwnerId;
        if (scope != null && scope.globalId() != null) {
            long historyNumber = context.services.cluster.latestCut().getHistoryNumber();
            return new CommitRecord(
                            scope.globalId().nonce(),
                            historyNumber,
                            scope.prepares(),
                            schemaOwnerId,
                            context.referenceLocks.listFences(
                                    Stream.concat(Stream.of(transaction), joinedTransactions.stream())
                                            .map(part -> part.id)))
                    .toHeaderPrefix();
        }
        return schemaOwnerId == null ? null : EntryFormat.HeaderPrefix.ofSchemaTransaction(schemaOwnerId);
    }

    /** Passes the locks of the transactions to their prepare entry. */
    private void prepare(List<StatementResult> results) {
        List<Transaction> parts = Lists.asList(transaction, joinedTransactions.toArray(Transaction[]::new));
        List<LockClaim> claims = parts.stream().map(Transaction::getClaim).toList();
        PrepareRecord record = context.prepares.createRecord(
                requireNonNull(requireNonNull(operation.scope()).globalId()), claims);
        List<PlanSchema> schemas = Stream.concat(
                        plans.stream().map(CompiledPlan::schema),
                        parts.stream().flatMap(part -> part.usedSchemas.stream()))
                .distinct()
                .toList();
        context.prepares.addPrepare(
                propose(record.toHeaderPrefix(), results),
                record,
                claims,
                schemas,
                transaction.writeSet.listMoveSources());
        context.services.recycleWriteSet(transaction.writeSet);
        parts.forEach(context.transactions::unregister);
        claims.forEach(context.locks::cancelWait);
    }

    private long propose(EntryFormat.@Nullable HeaderPrefix prefix, List<StatementResult> results) {
        ShardMessage.Request message = request.message;
        long index = context.log.propose(
                transaction.writeSet,
                prefix,
                new RequestRecord(message.clientId(), message.sequence(), message.lowestPendingSequence()),
                ActiveRequest.isKeptForRetry(results) ? results : null);
        context.log.chargeProposal(index, request);
        context.log.awaitCommit(index, () -> {
            if (!isPrepare()) {
                context.services.commitCounter.increment();
            }
            respond(new ShardResult(context.shardId, index, true, results, null));
        });
        return index;
    }

    private boolean areValid(List<CompiledPlan> checkedPlans) {
        for (CompiledPlan plan : checkedPlans) {
            if (!plan.schema()
                    .isValidAt(
                            context.log.catalogVersion(),
                            context.services.cluster.metadata().catalog())) {
                return false;
            }
        }
        return true;
    }

    private boolean isAborted() {
        return context.log.isClosed() || !equals(transaction.runningStep);
    }

    private void respond(ShardResult result) {
        context.responder.accept(request, result);
    }
}
