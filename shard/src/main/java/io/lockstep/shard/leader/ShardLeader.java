package io.lockstep.shard.leader;

import io.lockstep.protocol.StuckTaskErrors;
import io.lockstep.protocol.shard.GlobalTransactionId;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.Request;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.TaskOwner;
import io.lockstep.runtime.work.TaskTracker;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.shard.execution.RowTask;
import io.lockstep.shard.execution.WouldBlockException;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.RequestHistory;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.ByteSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Deduplicates, admits, dispatches and answers the requests for one shard during one period of leadership. */
public final class ShardLeader {
    private final LeaderServices services;
    private final ReplicatedGroup group;
    private final AppliedState state;
    private final long term;
    private final ResponseCache responses;
    private final LeaderLog log;
    private final UncoveredInsertions insertions;
    private final TransactionManager transactions;
    private final PrepareManager prepares;
    private final InDoubtReads inDoubtReads;
    private final OutcomeQueries outcomeQueries;
    private final UncommittedParents uncommittedParents;
    private long activeRequestBytes;

    public ShardLeader(
            LeaderServices services, ReplicatedGroup group, AppliedState state, long term, ResponseCache responses) {
        this.services = services;
        this.group = group;
        this.state = state;
        this.term = term;
        this.responses = responses;
        this.log = new LeaderLog(services, group, state);
        this.insertions = new UncoveredInsertions(services, group, state, log);
        LockTable locks = new LockTable();
        ReferenceLocks referenceLocks = new ReferenceLocks(services.references::forgetKeys);
        this.prepares = new PrepareManager(services, state, log, locks, referenceLocks);
        this.transactions =
                new TransactionManager(state.shardId(), services, log, locks, referenceLocks, prepares, this::respond);
        this.inDoubtReads = new InDoubtReads(state.shardId(), prepares);
        this.uncommittedParents = new UncommittedParents(state.shardId(), services, log, transactions);
        this.outcomeQueries = new OutcomeQueries(services.loop, group, state, log, transactions);
        responses.resume(term, group.lastPosition().index());
        services.leaderCount++;
    }

    /** Takes over the open prepare entries. It must precede the first request. */
    public void resumePrepares() {
        prepares.resume();
    }

    public long term() {
        return term;
    }

    public void onRequest(Address sender, Request message) {
        if (log.isIndexing()) {
            log.runWhenIndexed(() -> acceptRequest(sender, message));
        } else {
            acceptRequest(sender, message);
        }
    }

    private void acceptRequest(Address sender, Request message) {
        TaskTracker tracker = services.loop.taskTracker();
        TaskOwner owner = new TaskOwner.ShardRequest(message.clientId(), message.shardId(), message.sequence());
        if (tracker.isBlockingPeer(owner, services.loop::nowNanos)) {
            return; // The client retransmits it.
        }
        ClientRequests client = responses.getClient(
                message.clientId(),
                services.retainedResults,
                () -> group.lastPosition().index());
        client.address = sender;
        ClientRequests.Slot slot = client.startRequest(message);
        if (slot == null) {
            ShardResult result = client.isResultEvicted(message.sequence())
                    ? recoverEvictedResult(message)
                    : client.findResult(message.sequence());
            if (result != null) {
                services.responses.send(sender, term, message.sequence(), result);
            }
            return;
        }
        ActiveRequest request = new ActiveRequest(message, sender, owner, client, slot);
        if (tracker.wasStuck(request.taskOwner)) {
            if (!answerFromHistory(request)) {
                respond(request, ShardResult.ofError(state.shardId(), StuckTaskErrors.REQUEST));
            }
            return;
        }
        tracker.runForOwner(request.taskOwner, () -> resolvePlans(request));
    }

    private void resolvePlans(ActiveRequest request) {
        Request message = request.message;
        if (message.operation() instanceof Operation.Execute execute && PlanCache.hasLargePlans(execute)) {
            compilePlansOffLoop(request, execute);
            return;
        }
        List<CompiledPlan> plans;
        try {
            plans = message.operation() instanceof Operation.Execute execute
                    ? services.plans.resolve(execute)
                    : List.of();
        } catch (SqlException e) {
            respond(request, ShardResult.ofError(state.shardId(), e.error()));
            return;
        }
        startRequest(request, plans);
    }

    public void onCancelRequest(ShardMessage.CancelRequest message) {
        if (log.isIndexing()) {
            log.runWhenIndexed(() -> log.costlyRequests().onCancelRequest(message));
        } else {
            log.costlyRequests().onCancelRequest(message);
        }
    }

    private void compilePlansOffLoop(ActiveRequest request, Operation.Execute execute) {
        var _ = Computation.start(
                services.loop,
                () -> PlanCache.compilePlans(execute),
                compiled -> {
                    if (!log.isClosed()) {
                        startRequest(request, services.plans.resolve(execute, compiled));
                    }
                },
                failure -> {
                    if (!log.isClosed() && !answerFromHistory(request)) {
                        respond(
                                request,
                                ShardResult.ofError(
                                        state.shardId(),
                                        SqlException.convertFailure(failure, "cannot compile a plan")));
                    }
                });
    }

    private void startRequest(ActiveRequest request, @Nullable List<CompiledPlan> plans) {
        Request message = request.message;
        if (plans == null) {
            request.allowDuplicate();
            services.endpoint.send(request.sender, new ShardMessage.UnknownPlan(state.shardId(), message.sequence()));
        } else if (!answerFromHistory(request) && admit(request)) {
            dispatchBesidePrepares(request, plans);
        }
    }

    /** Answers a request that an earlier leader has, or may have, committed. */
    private boolean answerFromHistory(ActiveRequest request) {
        ShardResult result =
                request.message.knownIndex() >= responses.completeAfterIndex() ? null : findInHistory(request.message);
        if (result != null) {
            respond(request, result);
        }
        return result != null;
    }

    private ShardResult recoverEvictedResult(Request message) {
        ShardResult result = findInHistory(message);
        return result != null ? result : ActiveRequest.createLostResult(state.shardId(), 0, false);
    }

    /** Returns the answer to {@code message}, or null if no applied entry has committed it. */
    private @Nullable ShardResult findInHistory(Request message) {
        if (!(message.operation() instanceof Operation.Execute execute) || execute.mode() != Operation.Mode.COMMIT) {
            return null;
        }
        int shardId = state.shardId();
        RequestHistory.Outcome outcome = state.history().find(message.clientId(), message.sequence());
        if (outcome != null) {
            List<StatementResult> results = outcome.decodeResults();
            return results == null
                    ? ActiveRequest.createLostResult(shardId, outcome.index(), true)
                    : new ShardResult(shardId, outcome.index(), true, results, null);
        }
        if (message.knownIndex() < state.history().forgottenThroughIndex()) {
            return ShardResult.ofError(
                    shardId,
                    new SqlError(
                            SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                            "shard " + shardId + " no longer knows whether the transaction committed"));
        }
        return null;
    }

    private boolean admit(ActiveRequest request) {
        // Refusing the other operations would waste work that was already admitted, or prolong a lock.
        boolean startsWork =
                request.message.operation() instanceof Operation.Execute execute && execute.keptStatementCount() < 0;
        if (startsWork && !services.hasCapacity(request)) {
            services.overloadCounter.increment();
            respond(
                    request,
                    ShardResult.ofError(
                            state.shardId(),
                            new SqlError(
                                    SqlState.INSUFFICIENT_RESOURCES,
                                    "shard " + state.shardId() + " is overloaded or its disk is full")));
            return false;
        }
        request.admitted = true;
        addActiveRequestBytes(request.sizeBytes);
        return true;
    }

    private void addActiveRequestBytes(long byteCount) {
        activeRequestBytes += byteCount;
        services.addActiveRequestBytes(byteCount);
    }

    private void dispatchBesidePrepares(ActiveRequest request, List<CompiledPlan> plans) {
        Operation operation = request.message.operation();
        List<PreparedTransaction> relevant = inDoubtReads.listRelevantPrepares(operation, plans);
        if (!relevant.isEmpty()) {
            // Statements must read one state. The other operations need only the commits from before the request.
            Runnable repetition = operation instanceof Operation.Execute
                    ? () -> dispatchBesidePrepares(request, plans)
                    : () -> dispatch(request, plans);
            request.resultVerifier = result -> inDoubtReads.verifyResult(
                    operation,
                    relevant,
                    result,
                    verified -> runIfLeading(request, () -> respond(request, verified)),
                    () -> runIfLeading(request, repetition));
        }
        dispatch(request, plans);
    }

    private void runIfLeading(ActiveRequest request, Runnable task) {
        if (!log.isClosed()) {
            services.loop.taskTracker().runForOwner(request.taskOwner, task);
        }
    }

    private void dispatch(ActiveRequest request, List<CompiledPlan> plans) {
        switch (request.message.operation()) {
            case Operation.Execute execute -> transactions.execute(request, execute, plans);
            case Operation.Rollback(long transactionId) -> transactions.rollback(request, transactionId);
            case Operation.AdoptSchema adoption -> transactions.adoptSchema(request, adoption);
            case Operation.AttachSchemaChanges attachment -> transactions.attachSchemaChanges(request, attachment);
            case Operation.ResolveSchemaChanges(UUID ownerId) -> resolveSchemaChanges(request, ownerId);
            case Operation.RenewLeases(long[] transactionIds) -> transactions.renewLeases(request, transactionIds);
            case Operation.AssignGlobalId assignment -> transactions.assignGlobalId(request, assignment);
            case Operation.AbortPrepare(GlobalTransactionId globalId) -> {
                prepares.abortPrepare(globalId);
                respond(request, new ShardResult(state.shardId(), 0, false, List.of(), null));
            }
            case Operation.QueryOutcome query ->
                outcomeQueries.answerQuery(request, query, result -> respond(request, result));
            case Operation.FindUncommittedRows find ->
                uncommittedParents.findRows(find, result -> respond(request, result));
            case Operation.ReadPosition _ -> confirmAndRespond(request, List.of());
            case Operation.FindRows find -> findRows(request, find);
            case Operation.ListKeys list -> listKeys(request, list);
        }
    }

    /**
     * The changes were attached before the controller could ask, and only to a transaction in the memory of one leader. So
     * once this leader has none, its confirmed log has the final answer.
     */
    private void resolveSchemaChanges(ActiveRequest request, UUID ownerId) {
        transactions.abortSchemaTransaction(ownerId);
        log.confirm(request, index -> {
            boolean isCommitted = ownerId.equals(state.lastSchemaOwnerId());
            respond(request, new ShardResult(state.shardId(), index, isCommitted, List.of(), null));
        });
    }

    private void findRows(ActiveRequest request, Operation.FindRows find) {
        // From that version on, the rows are removed only under a fence.
        log.advanceCatalog(find.catalogVersion());
        boolean[] exists = new boolean[find.storageKeys().size()];
        RowTask task = source -> testExistence(source, find.storageKeys(), exists);
        if (log.tryReadOnLoop(task)) {
            insertions.awaitLoaded(() -> reportFoundRows(request, find, exists));
            return;
        }
        log.readKeysOffLoop(task, () -> {
            if (!log.isClosed()) {
                insertions.awaitLoaded(() -> reportFoundRows(request, find, exists));
            }
        });
    }

    private void listKeys(ActiveRequest request, Operation.ListKeys list) {
        log.advanceCatalog(list.catalogVersion());
        KeyListing listing = new KeyListing(list);
        log.readKeysOffLoop(listing, () -> {
            if (!log.isClosed()) {
                List<Object[]> rows = List.<Object[]>of(new Object[] {listing.encodeKeys()});
                confirmAndRespond(request, List.of(StatementResult.ofRows(rows)));
            }
        });
    }

    private static boolean testExistence(RowReader source, List<byte[]> storageKeys, boolean[] exists) {
        RowKey key = new RowKey();
        try {
            for (int index = 0; index < exists.length; index++) {
                key.setToStorageKey(new ByteSlice().wrap(storageKeys.get(index)));
                exists[index] = source.get(key) != null;
            }
            return true;
        } catch (WouldBlockException e) {
            return false;
        }
    }

    private void reportFoundRows(ActiveRequest request, Operation.FindRows find, boolean[] exists) {
        List<Object[]> rows = new ArrayList<>();
        RowKey key = new RowKey();
        for (int index = 0; index < exists.length; index++) {
            key.setToStorageKey(new ByteSlice().wrap(find.storageKeys().get(index)));
            rows.add(new Object[] {exists[index] ? insertions.getInsertionIndex(key) : null});
        }
        confirmAndRespond(request, List.of(StatementResult.ofRows(rows)));
    }

    private void confirmAndRespond(ActiveRequest request, List<StatementResult> results) {
        log.confirm(request, index -> respond(request, new ShardResult(state.shardId(), index, false, results, null)));
    }

    private void respond(ActiveRequest request, ShardResult result) {
        Consumer<ShardResult> verifier = request.resultVerifier;
        if (verifier != null) {
            request.resultVerifier = null;
            log.onAnswered(request);
            verifier.accept(result);
            return;
        }
        if (request.admitted) {
            request.admitted = false;
            addActiveRequestBytes(-request.sizeBytes);
        }
        log.costlyRequests().cancel(request);
        request.rememberResult(result);
        services.responses.send(request.sender, term, request.message.sequence(), result);
        log.onAnswered(request);
    }

    public void advanceCatalog(long version) {
        log.advanceCatalog(version);
    }

    /** Returns the catalog version at the end of the log. */
    public long getCatalogVersion() {
        return log.catalogVersion();
    }

    /** Returns the catalog version to report: no later change of the rows was made under definitions that it replaces. */
    public long findSettledCatalogVersion() {
        return prepares.findSettledCatalogVersion();
    }

    public void onApplied() {
        log.onApplied();
    }

    public void onTick() {

        log.onTick();
        insertions.discardIfOutdated();
        transactions.onTick();
        prepares.onTick();
    }

    public boolean canDrainTransactions() {
        return transactions.canDrain();
    }

    /** Runs {@code onDrained} once no interactive transaction is open, or after a timeout. New ones wait until then. */
    public void drainTransactions(Runnable onDrained) {
        transactions.drain(onDrained);
    }

    /** Drops the open transactions, and tells the waiting clients to find the next leader. */
    public void close() {
        log.close();
        transactions.close();
        prepares.close();
        services.leaderCount--;
        addActiveRequestBytes(-activeRequestBytes);
        responses
                .listWaitingClients()
                .forEach(sender -> services.endpoint.send(
                        sender, new ShardMessage.LeaderStatus(state.shardId(), ReplicatedGroup.NO_LEADER, term)));
    }
}
