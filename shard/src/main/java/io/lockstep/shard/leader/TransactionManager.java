package io.lockstep.shard.leader;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.Operation.Mode;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.Cancellable;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.shard.execution.Execution;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.shard.state.RequestRecord;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request's statements through their stages: lock, execute, check references on other shards, then propose or
 * confirm. A transaction releases its locks when its entry is appended, not when it commits.
 */
final class TransactionManager {
    private static final int MAX_LOCK_WAITERS = 4096;
    private static final int SMALL_TRANSACTION_BYTES = 8 << 10;
    private static final long CONTENDED_IDLE_TIMEOUT_NANOS = SECONDS.toNanos(5);
    private static final long IDLE_TIMEOUT_NANOS = MINUTES.toNanos(10);
    private static final SqlError TRANSACTION_LOST = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction was rolled back because its shard changed leader or it stayed idle while holding its lock");
    private static final SqlError SCHEMA_CHANGED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "a table that the transaction used was altered concurrently");

    private record TransactionId(long clientId, long number) {}

    private static final class Transaction {
        final @Nullable TransactionId id;
        final LockTable.Claim claim;
        final WriteSet writeSet = new WriteSet();
        /** The plans of earlier requests. */
        final List<CompiledPlan> usedPlans = new ArrayList<>();

        @Nullable
        Step runningStep;

        long idleSinceNanos;
        long reservedBytes;

        Transaction(@Nullable TransactionId id, List<byte[]> lockedKeys) {
            this.id = id;
            this.claim = new LockTable.Claim(lockedKeys);
        }
    }

    private final int shardId;
    private final LeaderServices services;
    private final LeaderLog log;
    private final BiConsumer<ActiveRequest, ShardResult> responder;
    private final LockTable locks = new LockTable();
    private final Map<TransactionId, Transaction> openTransactions = new LinkedHashMap<>();

    /** Idle transactions that have given up their lock, by shard key. They can resume until their tables are used under that key. */
    private final SetMultimap<ByteKey, Transaction> suspendedTransactions = LinkedHashMultimap.create();

    TransactionManager(
            int shardId, LeaderServices services, LeaderLog log, BiConsumer<ActiveRequest, ShardResult> responder) {
        this.shardId = shardId;
        this.services = services;
        this.log = log;
        this.responder = responder;
    }

    void execute(ActiveRequest request, Operation.Execute operation, List<CompiledPlan> plans) {
        if (operation.transactionId() == 0) {
            Transaction transaction =
                    new Transaction(null, operation.mode() == Mode.READ ? List.of() : operation.shardKeys());
            new Step(request, operation, plans, transaction).acquireLocks();
            return;
        }
        TransactionId id = new TransactionId(request.message.clientId(), operation.transactionId());
        Transaction transaction = openTransactions.get(id);
        if (transaction == null && operation.keptStatementCount() < 0) {
            transaction = new Transaction(id, operation.shardKeys());
            openTransactions.put(id, transaction);
            new Step(request, operation, plans, transaction).acquireLocks();
        } else if (transaction == null || transaction.runningStep != null) {
            responder.accept(request, ShardResult.ofError(shardId, TRANSACTION_LOST));
        } else {
            transaction.writeSet.rollbackTo(Math.max(0, operation.keptStatementCount()));
            Step step = new Step(request, operation, plans, transaction);
            if (transaction.claim.isHeld()) {
                step.runStatements();
            } else {
                step.acquireLocks();
            }
        }
    }

    void rollback(ActiveRequest request, long transactionId) {
        Transaction transaction = openTransactions.get(new TransactionId(request.message.clientId(), transactionId));
        if (transaction != null) {
            abort(transaction, new SqlError(SqlState.QUERY_CANCELED, "the transaction was rolled back"));
        }
        responder.accept(request, new ShardResult(shardId, 0, false, List.of(), null));
    }

    /**
     * An idle transaction keeps its lock for long only while nobody waits for it. The waiter may be another connection
     * of the same client that writes unrelated tables, so losing the lock does not abort the transaction yet.
     */
    void abortIdleTransactions() {
        long now = services.loop.nowNanos();
        for (Transaction transaction : List.copyOf(openTransactions.values())) {
            long idleNanos = transaction.runningStep == null ? now - transaction.idleSinceNanos : 0;
            if (idleNanos > IDLE_TIMEOUT_NANOS) {
                end(transaction);
            } else if (idleNanos > CONTENDED_IDLE_TIMEOUT_NANOS
                    && transaction.claim.isHeld()
                    && locks.countWaiters(transaction.claim) > 0) {
                suspendedTransactions.put(transaction.claim.getFirstKey(), transaction);
                locks.release(transaction.claim);
            }
        }
    }

    /** Aborts the suspended transactions whose reads or writes {@code lockOwner} may invalidate with {@code plans}. */
    private void abortSuspendedConflicts(Transaction lockOwner, List<CompiledPlan> plans) {
        for (ByteKey key : lockOwner.claim.getKeys()) {
            suspendedTransactions.remove(key, lockOwner);
            for (Transaction suspended : List.copyOf(suspendedTransactions.get(key))) {
                if (suspended.usedPlans.stream().anyMatch(used -> plans.stream().anyMatch(used::sharesTableWith))) {
                    abort(suspended, TRANSACTION_LOST);
                }
            }
        }
    }

    private void abort(Transaction transaction, SqlError error) {
        Step step = transaction.runningStep;
        if (step != null) {
            step.lockTimer.cancel();
            responder.accept(step.request, ShardResult.ofError(shardId, error));
        }
        end(transaction);
    }

    private void end(Transaction transaction) {
        transaction.runningStep = null;
        if (transaction.id != null) {
            openTransactions.remove(transaction.id);
            suspendedTransactions.remove(transaction.claim.getFirstKey(), transaction);
        }
        setReservedBytes(transaction, 0);
        locks.release(transaction.claim);
    }

    void close() {
        openTransactions.values().forEach(transaction -> setReservedBytes(transaction, 0));
    }

    /** Accounts for the write set of a transaction that stays open, and returns whether the node can hold it. */
    private boolean reserveMemory(Transaction transaction) {
        setReservedBytes(transaction, transaction.writeSet.sizeBytes());
        return transaction.reservedBytes <= SMALL_TRANSACTION_BYTES
                || services.openTransactionBytes <= services.getMaxOpenTransactionBytes();
    }

    private void setReservedBytes(Transaction transaction, long byteCount) {
        services.openTransactionBytes += byteCount - transaction.reservedBytes;
        transaction.reservedBytes = byteCount;
    }

    /** One request of a transaction. */
    private final class Step {
        private final ActiveRequest request;
        private final Operation.Execute operation;
        private final List<CompiledPlan> plans;
        private final Transaction transaction;
        private Cancellable lockTimer = Cancellable.NONE;

        Step(ActiveRequest request, Operation.Execute operation, List<CompiledPlan> plans, Transaction transaction) {
            this.request = request;
            this.operation = operation;
            this.plans = plans;
            this.transaction = transaction;
            transaction.runningStep = this;
        }

        private boolean isAborted() {
            return log.isClosed() || !equals(transaction.runningStep);
        }

        void acquireLocks() {
            if (locks.acquire(transaction.claim, this::runStatements)) {
                runStatements();
            } else if (locks.countWaiters(transaction.claim) > MAX_LOCK_WAITERS) {
                services.overloadCounter.increment();
                abort(
                        transaction,
                        new SqlError(
                                SqlState.INSUFFICIENT_RESOURCES,
                                "more than " + MAX_LOCK_WAITERS + " transactions wait for this shard key value"));
            } else {
                lockTimer = services.loop.schedule(operation.options().lockTimeoutNanos(), () -> {
                    if (!isAborted()) {
                        abort(
                                transaction,
                                new SqlError(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout"));
                    }
                });
            }
        }

        void runStatements() {
            lockTimer.cancel();
            if (!suspendedTransactions.isEmpty()) {
                abortSuspendedConflicts(transaction, plans);
            }
            for (CompiledPlan plan : plans) {
                log.advanceCatalog(plan.catalogVersion());
            }
            Execution execution = new Execution(
                    shardId,
                    services.cluster.metadata().shardCount(),
                    operation,
                    plans,
                    transaction.writeSet,
                    services.loop.random().nextLong());
            if (areValid(plans)) {
                log.read(request.isLarge(), execution::run, () -> checkReferences(execution));
            } else {
                execution.failAt(0, ShardResult.STALE_PLAN);
                finish(execution);
            }
        }

        private void checkReferences(Execution execution) {
            services.references.check(
                    execution.remoteReferences(),
                    log.catalogVersion(),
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
            if (!areValid(transaction.usedPlans)) {
                abort(transaction, SCHEMA_CHANGED);
                return;
            }
            if (operation.mode() == Mode.CONTINUE && !reserveMemory(transaction)) {
                abort(
                        transaction,
                        new SqlError(
                                SqlState.INSUFFICIENT_RESOURCES,
                                "open transactions have exhausted the memory of shard " + shardId + "'s leader"));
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
                propose(request, transaction.writeSet, results);
            } else {
                log.confirm(
                        request,
                        index -> responder.accept(request, new ShardResult(shardId, index, false, results, error)));
            }
            if (commits || transaction.id == null) {
                end(transaction);
            } else {
                plans.stream()
                        .distinct()
                        .filter(plan -> !isStale && !transaction.usedPlans.contains(plan))
                        .forEach(transaction.usedPlans::add);
                transaction.runningStep = null;
                transaction.idleSinceNanos = services.loop.nowNanos();
            }
        }
    }

    private void propose(ActiveRequest request, WriteSet writeSet, List<StatementResult> results) {
        ShardMessage.Request message = request.message;
        RequestRecord requestRecord = new RequestRecord(
                message.clientId(),
                message.sequence(),
                message.lowestPendingSequence(),
                ActiveRequest.isKeptForRetry(results) ? results : null);
        log.propose(writeSet, requestRecord, index -> {
            services.commitCounter.increment();
            responder.accept(request, new ShardResult(shardId, index, true, results, null));
        });
    }

    private boolean areValid(List<CompiledPlan> plans) {
        for (CompiledPlan plan : plans) {
            if (!plan.isValidAt(
                    log.catalogVersion(), services.cluster.metadata().catalog())) {
                return false;
            }
        }
        return true;
    }
}
