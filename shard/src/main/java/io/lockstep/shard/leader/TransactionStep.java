package io.lockstep.shard.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.Operation.Mode;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.shard.execution.Execution;
import io.lockstep.shard.execution.PlanSchema;
import io.lockstep.shard.state.RequestRecord;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Takes one request of a transaction through its stages: lock, execute, check references on other shards, then propose
 * or confirm. A transaction releases its locks when its entry is appended, not when it commits.
 */
final class TransactionStep {
    private static final int MAX_LOCK_WAITERS = 4096;
    private static final long CATALOG_TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final long CATALOG_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
    private static final SqlError TOO_MANY_LOCK_WAITERS = new SqlError(
            SqlState.INSUFFICIENT_RESOURCES,
            "more than " + MAX_LOCK_WAITERS + " transactions wait for this shard key value");
    private static final SqlError LOCK_TIMEOUT =
            new SqlError(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");

    /** What the steps of one leader share. */
    record Context(
            int shardId,
            LeaderServices services,
            LeaderLog log,
            LockTable locks,
            TransactionManager transactions,
            BiConsumer<ActiveRequest, ShardResult> responder) {}

    private final Context context;
    private final ActiveRequest request;
    private final Operation.Execute operation;
    private final List<CompiledPlan> plans;
    private final Transaction transaction;
    private Cancellable lockTimer = Cancellable.NONE;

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
        if (context.locks.acquire(transaction.claim, this::runStatements)) {
            runStatements();
        } else if (context.locks.countWaiters(transaction.claim) > MAX_LOCK_WAITERS) {
            context.services.overloadCounter.increment();
            abort(TOO_MANY_LOCK_WAITERS);
        } else {
            lockTimer = context.services.loop.schedule(operation.options().lockTimeoutNanos(), () -> {
                if (!isAborted()) {
                    abort(LOCK_TIMEOUT);
                }
            });
        }
    }

    /** Answers the request of a transaction that is being aborted. */
    void fail(SqlError error) {
        lockTimer.cancel();
        respond(ShardResult.ofError(context.shardId, error));
    }

    private void runStatements() {
        lockTimer.cancel();
        context.transactions.abortSuspendedConflicts(transaction, plans);
        for (CompiledPlan plan : plans) {
            context.log.advanceCatalog(plan.catalogVersion());
        }
        Execution execution = new Execution(
                context.shardId,
                context.services.cluster.metadata().shardCount(),
                operation,
                plans,
                transaction.writeSet,
                context.services.loop.random().nextLong(),
                context.services.secretRandom);
        if (areValid(plans)) {
            context.log.read(
                    request.isLarge() || transaction.writeSet.hasOpenStatement(),
                    execution::run,
                    () -> checkReferences(execution));
        } else {
            execution.failAt(0, ShardResult.STALE_PLAN);
            finish(execution);
        }
    }

    private void checkReferences(Execution execution) {
        context.services.references.check(
                execution.remoteReferences(),
                context.log.catalogVersion(),
                operation.options().waitTimeoutMillis(),
                (statementIndex, error) -> {
                    if (error != null) {
                        execution.failAt(statementIndex, error);
                    }
                    if (!isAborted()) {
                        finish(execution);
                    }
                });
    }

    private void finish(Execution execution) {
        Catalog catalog = context.services.cluster.metadata().catalog();
        for (PlanSchema schema : transaction.usedSchemas) {
            if (!schema.isValidAt(context.log.catalogVersion(), catalog)) {
                if (catalog.version() < context.log.catalogVersion()) {
                    finishAtCatalog(execution, context.log.catalogVersion(), context.services.loop.nowNanos());
                } else {
                    abort(ShardResult.SCHEMA_CHANGED);
                }
                return;
            }
        }
        if (operation.mode() == Mode.CONTINUE && !context.transactions.reserveMemory(transaction)) {
            abort(new SqlError(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "open transactions have exhausted the memory of shard " + context.shardId + "'s leader"));
            return;
        }
        boolean isStale = !areValid(plans);
        if (isStale) {
            execution.failAt(0, ShardResult.STALE_PLAN);
        }
        List<StatementResult> results = execution.results();
        SqlError error = execution.error();
        boolean commits = operation.mode() == Mode.COMMIT && error == null;
        if (commits && !transaction.writeSet.isEmpty()) {
            propose(results);
        } else {
            context.log.confirm(
                    request, index -> respond(new ShardResult(context.shardId, index, false, results, error)));
        }
        if (commits || transaction.id == null) {
            context.transactions.end(transaction);
        } else {
            transaction.becomeIdle(isStale ? List.of() : plans, context.services.loop.nowNanos());
        }
    }

    /** A plan can bring {@code version} to the log before this node knows which tables that version has changed. */
    private void finishAtCatalog(Execution execution, long version, long startNanos) {
        EventLoop loop = context.services.loop;
        if (isAborted()) {
            return;
        }
        if (context.services.cluster.metadata().catalog().version() >= version) {
            finish(execution);
        } else if (loop.nowNanos() - startNanos > CATALOG_TIMEOUT_NANOS) {
            abort(new SqlError(
                    SqlState.SERIALIZATION_FAILURE,
                    "the leader of shard " + context.shardId + " has not received schema version " + version));
        } else {
            loop.schedule(CATALOG_POLL_INTERVAL_NANOS, () -> finishAtCatalog(execution, version, startNanos));
        }
    }

    private void propose(List<StatementResult> results) {
        ShardMessage.Request message = request.message;
        RequestRecord requestRecord = new RequestRecord(
                message.clientId(),
                message.sequence(),
                message.lowestPendingSequence(),
                ActiveRequest.isKeptForRetry(results) ? results : null);
        context.log.propose(transaction.writeSet, requestRecord, index -> {
            context.services.commitCounter.increment();
            respond(new ShardResult(context.shardId, index, true, results, null));
        });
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

    private void abort(SqlError error) {
        context.transactions.abort(transaction, error);
    }

    private void respond(ShardResult result) {
        context.responder.accept(request, result);
    }
}
