package io.lockstep.shard.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.CommitScope;
import io.lockstep.protocol.shard.GlobalTransactionId;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.Operation.Mode;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The transactions of one leader between their steps: their locks, their memory, and their end by rollback or lease expiry. */
final class TransactionManager {
    private static final int SMALL_TRANSACTION_BYTES = 8 << 10;

    /** The objects of a transaction, its empty write set and its locks. */
    private static final int TRANSACTION_OVERHEAD_BYTES = 1 << 10;

    // A tick is half a second.
    private static final int CONTENDED_LEASE_TICKS = 20;
    private static final int LEASE_TICKS = 60;
    private static final int ABANDONED_WAIT_TICKS = 2;

    private static final long DRAIN_RETRY_DELAY_NANOS = SECONDS.toNanos(5);
    private static final long DRAIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);
    private static final long DRAIN_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

    private static final LockId.Rows READ_ID = new LockId.Rows(0, 0);

    private final int shardId;
    private final LeaderServices services;
    private final TransactionStep.Context stepContext;
    private final BiConsumer<ActiveRequest, ShardResult> responder;
    private final LockTable locks;
    private final ReferenceLocks referenceLocks;
    private final Map<GlobalTransactionId, Transaction> undecidedTransactions = new HashMap<>();
    private final Map<LockId.Rows, Transaction> openTransactions = new LinkedHashMap<>();

    /** During a drain, the first steps of new interactive transactions. Admission limits their size. */
    private @Nullable List<Runnable> deferredStarts;

    private long nextDrainNanos;

    TransactionManager(
            int shardId,
            LeaderServices services,
            LeaderLog log,
            LockTable locks,
            ReferenceLocks referenceLocks,
            PrepareManager prepares,
            BiConsumer<ActiveRequest, ShardResult> responder) {
        this.shardId = shardId;
        this.services = services;
        this.locks = locks;
        this.referenceLocks = referenceLocks;
        this.stepContext =
                new TransactionStep.Context(shardId, services, log, locks, referenceLocks, this, prepares, responder);
        this.responder = responder;
        this.nextDrainNanos = services.loop.nowNanos();
    }

    void execute(ActiveRequest request, Operation.Execute operation, List<CompiledPlan> plans) {
        if (operation.mode() == Mode.READ) {
            Transaction transaction = new Transaction(READ_ID, request.sender.nodeId(), services.takeWriteSet());
            new TransactionStep(stepContext, request, operation, plans, transaction).start();
            return;
        }
        LockId.Rows id = new LockId.Rows(request.message.clientId(), operation.transactionId());
        Transaction transaction = openTransactions.isEmpty() ? null : openTransactions.get(id);
        boolean startsTransaction = transaction == null && operation.keptStatementCount() < 0;
        if (startsTransaction && deferredStarts != null) {
            deferredStarts.add(() -> execute(request, operation, plans));
        } else if (startsTransaction) {
            transaction = new Transaction(id, request.sender.nodeId(), services.takeWriteSet());
            new TransactionStep(stepContext, request, operation, plans, transaction).start();
        } else if (transaction == null || transaction.runningStep != null) {
            responder.accept(request, ShardResult.ofError(shardId, ShardResult.TRANSACTION_LOST));
        } else {
            transaction.writeSet.rollbackTo(Math.max(0, operation.keptStatementCount()));
            new TransactionStep(stepContext, request, operation, plans, transaction).start();
        }
    }

    /** Returns whether no interactive transaction is open, or a {@link #drain}, which delays the new ones, is likely to end them all. */
    boolean canDrain() {
        long now = services.loop.nowNanos();
        return openTransactions.values().stream()
                .filter(transaction -> transaction.isInteractive)
                .allMatch(
                        transaction -> now - nextDrainNanos >= 0 && now - transaction.startNanos < DRAIN_TIMEOUT_NANOS);
    }

    void drain(Runnable onDrained) {
        List<Runnable> starts = new ArrayList<>();
        deferredStarts = starts;
        awaitOpenTransactions(services.loop.nowNanos() + DRAIN_TIMEOUT_NANOS, () -> {
            deferredStarts = null;
            nextDrainNanos = services.loop.nowNanos() + DRAIN_RETRY_DELAY_NANOS;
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
        Transaction transaction = findTransaction(request, adoption.transactionId());
        if (transaction != null) {
            stepContext.log().advanceCatalog(adoption.catalogVersion());
            transaction.adoptSchema(adoption);
        }
        responder.accept(
                request,
                new ShardResult(
                        shardId, 0, false, List.of(), transaction == null ? ShardResult.TRANSACTION_LOST : null));
    }

    void attachSchemaChanges(ActiveRequest request, Operation.AttachSchemaChanges attachment) {
        Transaction transaction = findTransaction(request, attachment.transactionId());
        if (transaction != null) {
            transaction.schemaOwnerId = attachment.ownerId();
        }
        responder.accept(
                request,
                new ShardResult(
                        shardId, 0, false, List.of(), transaction == null ? ShardResult.TRANSACTION_LOST : null));
    }

    /** Aborts the open transaction to which the schema changes of {@code ownerId} are attached, if there is one. */
    void abortSchemaTransaction(UUID ownerId) {
        List.copyOf(openTransactions.values()).stream()
                .filter(transaction -> ownerId.equals(transaction.schemaOwnerId))
                .forEach(transaction -> abort(transaction, ShardResult.TRANSACTION_LOST));
    }

    void assignGlobalId(ActiveRequest request, Operation.AssignGlobalId assignment) {
        Transaction transaction = findTransaction(request, assignment.transactionId());
        if (transaction == null && assignment.isOpen()) {
            responder.accept(request, ShardResult.ofError(shardId, ShardResult.TRANSACTION_LOST));
            return;
        }
        if (transaction == null && deferredStarts != null) {
            deferredStarts.add(() -> assignGlobalId(request, assignment));
            return;
        }
        if (transaction == null) {
            transaction = new Transaction(
                    new LockId.Rows(request.message.clientId(), assignment.transactionId()),
                    request.sender.nodeId(),
                    services.takeWriteSet());
            register(transaction, assignment.shardKeys());
        }
        if (transaction.globalId == null) {
            transaction.globalId =
                    new GlobalTransactionId(shardId, services.loop.random().nextLong());
            transaction.isInteractive = true;
            undecidedTransactions.put(transaction.globalId, transaction);
        }
        StatementResult nonce = StatementResult.ofRows(List.<Object[]>of(new Object[] {transaction.globalId.nonce()}));
        responder.accept(request, new ShardResult(shardId, 0, false, List.of(nonce), null));
    }

    /** Returns whether this leader may still append the commit entry of {@code globalId}. No other leader ever does. */
    boolean isUndecided(GlobalTransactionId globalId) {
        return undecidedTransactions.containsKey(globalId);
    }

    void abortIfUndecided(GlobalTransactionId globalId) {
        Transaction transaction = undecidedTransactions.get(globalId);
        if (transaction != null) {
            abort(transaction, ShardResult.SCHEMA_CHANGED);
        }
    }

    /** Returns the transactions that {@code scope} joins to the commit of {@code request}, or null if one cannot commit. */
    @Nullable
    List<Transaction> findJoinedTransactions(ActiveRequest request, CommitScope scope) {
        List<Transaction> joined = new ArrayList<>();
        for (long transactionId : scope.joinedTransactionIds()) {
            Transaction transaction = findTransaction(request, transactionId);
            if (transaction == null || transaction.runningStep != null || transaction.writeSet.hasOpenStatement()) {
                return null;
            }
            joined.add(transaction);
        }
        return joined;
    }

    void rollback(ActiveRequest request, long transactionId) {
        Transaction transaction = findTransaction(request, transactionId);
        if (transaction != null) {
            abort(transaction, new SqlError(SqlState.QUERY_CANCELED, "the transaction was rolled back"));
        }
        responder.accept(request, new ShardResult(shardId, 0, false, List.of(), null));
    }

    void renewLeases(ActiveRequest request, long[] transactionIds) {
        for (long transactionId : transactionIds) {
            Transaction transaction = findTransaction(request, transactionId);
            if (transaction != null) {
                transaction.ticksSinceRenewal = 0;
            }
        }
        responder.accept(request, new ShardResult(shardId, 0, false, List.of(), null));
    }

    /** Ends what gateways have abandoned. Only this leader could commit such a transaction, so no clock affects safety. */
    void onTick() {
        for (Transaction transaction : List.copyOf(openTransactions.values())) {
            if (transaction.runningStep != null) {
                continue;
            }
            if (services.peerHealth.isStopped(transaction.gatewayNodeId)) {
                // Nobody waits for the lease of a process that has ended. If it still runs, its next renewal undoes
                // this.
                transaction.ticksSinceRenewal = Math.max(transaction.ticksSinceRenewal, CONTENDED_LEASE_TICKS);
            }
            if (++transaction.ticksSinceRenewal
                    > (transaction.globalId != null
                                    || locks.isContended(transaction.getClaim())
                                    || referenceLocks.isContended(transaction.id)
                            ? CONTENDED_LEASE_TICKS
                            : LEASE_TICKS)) {
                end(transaction);
            } else if (++transaction.idleTickCount > ABANDONED_WAIT_TICKS) {
                locks.cancelWait(transaction.getClaim());
            }
        }
        locks.onTick();
    }

    @Nullable
    Transaction findTransaction(LockId.Rows id) {
        return openTransactions.get(id);
    }

    private @Nullable Transaction findTransaction(ActiveRequest request, long transactionId) {
        return openTransactions.get(new LockId.Rows(request.message.clientId(), transactionId));
    }

    private void abort(Transaction transaction, SqlError error) {
        TransactionStep step = transaction.runningStep;
        if (step == null) {
            end(transaction);
        } else {
            step.abort(error);
        }
    }

    void register(Transaction transaction, Operation.Execute operation) {
        if (!transaction.isRegistered()) {
            register(transaction, operation.shardKeys());
        }
        transaction.getClaim().sharedLocks =
                Objects.requireNonNullElse(operation.options().sharedLocks(), transaction.getClaim().sharedLocks);
    }

    private void register(Transaction transaction, List<byte[]> shardKeys) {
        transaction.claim = new LockClaim(transaction.id, shardKeys);
        transaction.startNanos = services.loop.nowNanos();
        openTransactions.put(transaction.id, transaction);
    }

    void end(Transaction transaction) {
        unregister(transaction);
        if (transaction.isRegistered()) {
            referenceLocks.release(transaction.id);
            locks.release(transaction.getClaim());
        }
    }

    /** Like {@link #end}, but leaves the locks to the caller. */
    void unregister(Transaction transaction) {
        transaction.runningStep = null;
        if (transaction.isRegistered()) {
            openTransactions.remove(transaction.id);
            setReservedBytes(transaction, 0);
        }
        if (transaction.globalId != null) {
            undecidedTransactions.remove(transaction.globalId);
        }
    }

    void close() {
        openTransactions.values().forEach(transaction -> setReservedBytes(transaction, 0));
    }

    /** Accounts for the write set of a transaction that stays open, or returns false if the node cannot hold it. */
    boolean reserveMemory(Transaction transaction) {
        MemoryPool pool = services.openTransactions;
        long byteCount = TRANSACTION_OVERHEAD_BYTES + transaction.writeSet.estimateHeapBytes();
        long growthBytes = byteCount - transaction.reservedBytes;
        long otherBytes = pool.getReservedBytes() - transaction.reservedBytes;
        // A transaction of the largest size may exceed the pool, and small ones must not prevent that.
        boolean hasCapacity = (isSmall(transaction) && services.hasSmallTransactionAllowance(growthBytes))
                || growthBytes <= 0
                || ((growthBytes <= pool.getAvailableBytes() || otherBytes <= pool.getCapacityBytes() / 8)
                        && pool.fitsReserve(growthBytes));
        if (hasCapacity) {
            setReservedBytes(transaction, byteCount);
        }
        return hasCapacity;
    }

    private static boolean isSmall(Transaction transaction) {
        return transaction.writeSet.sizeBytes() <= SMALL_TRANSACTION_BYTES;
    }

    private void setReservedBytes(Transaction transaction, long byteCount) {
        long smallBytes = isSmall(transaction) ? byteCount : 0;
        services.smallTransactionBytes += smallBytes - transaction.smallReservedBytes;
        transaction.smallReservedBytes = smallBytes;
        if (byteCount > transaction.reservedBytes) {
            services.openTransactions.forceReserve(byteCount - transaction.reservedBytes);
        } else if (byteCount < transaction.reservedBytes) {
            services.openTransactions.release(transaction.reservedBytes - byteCount);
        }
        transaction.reservedBytes = byteCount;
    }
}
