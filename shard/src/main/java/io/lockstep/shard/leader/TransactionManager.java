package io.lockstep.shard.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.Operation.Mode;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The transactions of one leader between their steps: their locks, their memory, and their end by rollback or timeout. */
final class TransactionManager {
    private static final int SMALL_TRANSACTION_BYTES = 8 << 10;
    private static final long CONTENDED_IDLE_TIMEOUT_NANOS = SECONDS.toNanos(5);
    private static final long IDLE_TIMEOUT_NANOS = MINUTES.toNanos(10);
    private static final long DRAIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);
    private static final long DRAIN_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
    private static final SqlError TRANSACTION_LOST = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction was rolled back because its shard changed leader or it stayed idle while holding its lock");

    private final int shardId;
    private final LeaderServices services;
    private final TransactionStep.Context stepContext;
    private final BiConsumer<ActiveRequest, ShardResult> responder;
    private final LockTable locks = new LockTable();
    private final Map<Transaction.Id, Transaction> openTransactions = new LinkedHashMap<>();

    /** Idle transactions that have given up their lock, by shard key. They can resume until their tables are used under that key. */
    private final SetMultimap<ByteKey, Transaction> suspendedTransactions = LinkedHashMultimap.create();

    /** During a drain, the first steps of new interactive transactions. Admission limits their size. */
    private @Nullable List<Runnable> deferredStarts;

    TransactionManager(
            int shardId, LeaderServices services, LeaderLog log, BiConsumer<ActiveRequest, ShardResult> responder) {
        this.shardId = shardId;
        this.services = services;
        this.stepContext = new TransactionStep.Context(shardId, services, log, locks, this, responder);
        this.responder = responder;
    }

    void execute(ActiveRequest request, Operation.Execute operation, List<CompiledPlan> plans) {
        if (operation.transactionId() == 0) {
            Transaction transaction =
                    new Transaction(null, operation.mode() == Mode.READ ? List.of() : operation.shardKeys());
            new TransactionStep(stepContext, request, operation, plans, transaction).start();
            return;
        }
        Transaction.Id id = new Transaction.Id(request.message.clientId(), operation.transactionId());
        Transaction transaction = openTransactions.get(id);
        boolean startsTransaction = transaction == null && operation.keptStatementCount() < 0;
        if (startsTransaction && deferredStarts != null) {
            deferredStarts.add(() -> execute(request, operation, plans));
        } else if (startsTransaction) {
            transaction = new Transaction(id, operation.shardKeys());
            openTransactions.put(id, transaction);
            new TransactionStep(stepContext, request, operation, plans, transaction).start();
        } else if (transaction == null || transaction.runningStep != null) {
            responder.accept(request, ShardResult.ofError(shardId, TRANSACTION_LOST));
        } else {
            transaction.writeSet.rollbackTo(Math.max(0, operation.keptStatementCount()));
            new TransactionStep(stepContext, request, operation, plans, transaction).start();
        }
    }

    void drain(Runnable onDrained) {
        List<Runnable> starts = new ArrayList<>();
        deferredStarts = starts;
        awaitOpenTransactions(services.loop.nowNanos() + DRAIN_TIMEOUT_NANOS, () -> {
            deferredStarts = null;
            onDrained.run();
            // If the leadership has ended, the clients repeat these requests to the next leader.
            if (!stepContext.log().isClosed()) {
                starts.forEach(Runnable::run);
            }
        });
    }

    private void awaitOpenTransactions(long deadlineNanos, Runnable onEnded) {
        if (openTransactions.isEmpty() || services.loop.nowNanos() - deadlineNanos >= 0) {
            onEnded.run();
        } else {
            services.loop.schedule(DRAIN_POLL_INTERVAL_NANOS, () -> awaitOpenTransactions(deadlineNanos, onEnded));
        }
    }

    void adoptSchema(ActiveRequest request, Operation.AdoptSchema adoption) {
        Transaction transaction =
                openTransactions.get(new Transaction.Id(request.message.clientId(), adoption.transactionId()));
        if (transaction != null) {
            stepContext.log().advanceCatalog(adoption.catalogVersion());
            transaction.adoptSchema(adoption);
        }
        responder.accept(
                request, new ShardResult(shardId, 0, false, List.of(), transaction == null ? TRANSACTION_LOST : null));
    }

    void rollback(ActiveRequest request, long transactionId) {
        Transaction transaction = openTransactions.get(new Transaction.Id(request.message.clientId(), transactionId));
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
    void abortSuspendedConflicts(Transaction lockOwner, List<CompiledPlan> plans) {
        if (suspendedTransactions.isEmpty()) {
            return;
        }
        for (ByteKey key : lockOwner.claim.getKeys()) {
            suspendedTransactions.remove(key, lockOwner);
            for (Transaction suspended : List.copyOf(suspendedTransactions.get(key))) {
                if (suspended.usedSchemas.stream()
                        .anyMatch(used -> plans.stream()
                                .anyMatch(plan -> !Collections.disjoint(
                                        used.tables(), plan.schema().tables())))) {
                    abort(suspended, TRANSACTION_LOST);
                }
            }
        }
    }

    void abort(Transaction transaction, SqlError error) {
        if (transaction.runningStep != null) {
            transaction.runningStep.fail(error);
        }
        end(transaction);
    }

    void end(Transaction transaction) {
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
    boolean reserveMemory(Transaction transaction) {
        setReservedBytes(transaction, transaction.writeSet.sizeBytes());
        return transaction.reservedBytes <= SMALL_TRANSACTION_BYTES
                || services.openTransactionBytes <= services.getMaxOpenTransactionBytes();
    }

    private void setReservedBytes(Transaction transaction, long byteCount) {
        services.openTransactionBytes += byteCount - transaction.reservedBytes;
        transaction.reservedBytes = byteCount;
    }
}
