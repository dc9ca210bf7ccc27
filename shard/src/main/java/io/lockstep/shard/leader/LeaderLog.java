package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.shard.execution.Execution;
import io.lockstep.shard.execution.RecentMoves;
import io.lockstep.shard.execution.RowTask;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.RequestRecord;
import io.lockstep.storage.StorageException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One period of leadership over a shard's log: proposes entries, reads the state that they lead to, and holds each
 * answer back until everything that it was derived from has committed. After {@link #close} no callback runs.
 */
final class LeaderLog {
    private static final long MIN_LARGE_PROPOSAL_BYTES = 64 << 10;

    /** Further requests do not wait for the index, but complete it. */
    private static final int MAX_DEFERRED_TASK_COUNT = 4096;

    private static final int TASKS_PER_SLICE = 64;

    private record Waiter(long index, Runnable callback) {}

    /** A proposal whose rows count against {@link LeaderServices#writeSets} until it is applied. */
    private record LargeProposal(long index, long heapBytes) {}

    private record SmallRequestProposal(long index, long byteCount) {}

    private final LeaderServices services;
    private final ReplicatedGroup group;
    private final AppliedState state;
    private final LeaderRows rows;
    private final RecentMoves moves;
    private final CostlyRequests costlyRequests;
    private final Queue<Waiter> commitWaiters = new ArrayDeque<>();
    private final Queue<Waiter> readWaiters = new ArrayDeque<>();
    private final Queue<LargeProposal> largeProposals = new ArrayDeque<>();
    private final Queue<SmallRequestProposal> smallRequestProposals = new ArrayDeque<>();
    private final Map<ActiveRequest, MemoryReservation> resultMemory = new LinkedHashMap<>();
    private final Queue<Runnable> tasksAwaitingIndex = new ArrayDeque<>();
    private boolean isSliceScheduled;
    private long catalogVersion;
    private boolean closed;

    LeaderLog(LeaderServices services, ReplicatedGroup group, AppliedState state) {
        this.services = services;
        this.costlyRequests = new CostlyRequests(services);
        this.group = group;
        this.state = state;
        this.rows = new LeaderRows(services, state);
        this.moves = new RecentMoves(group.lastPosition().index());
        this.catalogVersion = state.catalogVersion();
        scheduleSliceIfNeeded();
    }

    /** Returns whether a new request must wait in {@link #runWhenIndexed}, so that it does not block the loop. */
    boolean isIndexing() {
        return !tasksAwaitingIndex.isEmpty() || !rows.isIndexed();
    }

    /** The tasks run in the order of the calls. */
    void runWhenIndexed(Runnable task) {
        tasksAwaitingIndex.add(task);
        if (tasksAwaitingIndex.size() > MAX_DEFERRED_TASK_COUNT) {
            tasksAwaitingIndex.remove().run();
        }
        scheduleSliceIfNeeded();
    }

    private void scheduleSliceIfNeeded() {
        if (!isSliceScheduled && !closed && isIndexing()) {
            isSliceScheduled = true;
            services.loop.execute(this::runSlice);
        }
    }

    private void runSlice() {
        isSliceScheduled = false;
        if (!closed) {
            rows.indexSlice();
        }
        for (int count = 0;
                count < TASKS_PER_SLICE && !closed && rows.isIndexed() && !tasksAwaitingIndex.isEmpty();
                count++) {
            tasksAwaitingIndex.remove().run();
        }
        scheduleSliceIfNeeded();
    }

    /** Returns the catalog version at the end of the log. */
    long catalogVersion() {
        return catalogVersion;
    }

    RecentMoves moves() {
        return moves;
    }

    /** Appends a catalog version entry, unless the log has reached {@code version}. */
    void advanceCatalog(long version) {
        if (version > catalogVersion) {
            catalogVersion = version;
            rows.onCatalogChanged();
            group.propose(EntryFormat.encodeCatalogVersion(version));
        }
    }

    /** Appends a transaction, and returns its index. {@code results} is null if they are too large to keep. */
    long propose(
            WriteSet writeSet,
            EntryFormat.@Nullable HeaderPrefix prefix,
            RequestRecord request,
            @Nullable List<StatementResult> results) {
        services.requestRecord.resetAndTrim();
        request.write(services.requestRecord, results);
        long heapBytes = writeSet.sizeBytes() >= MIN_LARGE_PROPOSAL_BYTES ? writeSet.estimateHeapBytes() : 0;
        ByteWriter payload = services.entryEncoder.encodeAndClear(writeSet, services.requestRecord, prefix);
        long index = group.propose(payload.array(), 0, payload.size());
        if (heapBytes > 0) {
            services.writeSets.forceReserve(heapBytes);
            largeProposals.add(new LargeProposal(index, heapBytes));
        }
        rows.addProposal(index, payload);
        scheduleSliceIfNeeded();
        return index;
    }

    /** Appends the resolve entry of the entry {@code prepareIndex}, which must have been applied if it has committed. Returns its index. */
    long proposeResolve(long prepareIndex, boolean isCommitted) {
        ByteWriter payload = EntryFormat.encodeResolve(prepareIndex, isCommitted ? readPrepare(prepareIndex) : null);
        long index = group.propose(payload.array(), 0, payload.size());
        if (payload.size() >= MIN_LARGE_PROPOSAL_BYTES) {
            services.writeSets.forceReserve(payload.size());
            largeProposals.add(new LargeProposal(index, payload.size()));
        }
        rows.addProposal(index, payload);
        scheduleSliceIfNeeded();
        return index;
    }

    private byte[] readPrepare(long index) {
        try {
            return state.prepares().readPayload(index, services.store.data(), state.shardId());
        } catch (StorageException e) {
            services.store.haltOnFailure(e);
            throw e;
        }
    }

    /** Makes the last proposal, which has {@code index}, count against the admission of writes until it is applied. */
    void chargeProposal(long index, ActiveRequest request) {
        // The size of a large request already counts, and a larger execution has reserved its memory.
        if (!request.isLarge()) {
            long byteCount = Math.min(group.getEntryBytes(index), LargeExecution.computeUnreservedBytes(request));
            services.smallRequestProposalBytes += byteCount;
            smallRequestProposals.add(new SmallRequestProposal(index, byteCount));
        }
    }

    private void releaseProposalsThrough(long index) {
        while (!smallRequestProposals.isEmpty()
                && smallRequestProposals.element().index() <= index) {
            services.smallRequestProposalBytes -= smallRequestProposals.remove().byteCount();
        }
    }

    /** Runs {@code onCommitted} once the last proposal, which has {@code index}, is applied. */
    void awaitCommit(long index, Runnable onCommitted) {
        commitWaiters.add(new Waiter(index, onCommitted));
    }

    /** Passes the current end of the log once it has committed and a quorum has confirmed the leadership. */
    void confirm(ActiveRequest request, LongConsumer onConfirmed) {
        long index = group.lastPosition().index();
        group.readIndex(request.sender.nodeId(), request.message.voterTerm(), new ReplicatedGroup.ReadIndexCallback() {
            @Override
            public void onConfirmed(LogPosition appliedPosition) {
                readWaiters.add(new Waiter(index, () -> onConfirmed.accept(index)));
                notifyWaiters(readWaiters);
            }

            @Override
            public void onNotLeader() {}
        });
    }

    /** Like {@link #readOffLoop}, for a task without expressions. It has no result for a cancellation, so it always runs to its end. */
    void readKeysOffLoop(RowTask task, Runnable onFinished) {
        RowSnapshot frozen = rows.freeze();
        services.offLoopCounter.increment();
        services.offLoopRequestCount++;
        services.store
                .statementReads()
                .submit(
                        () -> {
                            try (frozen) {
                                return task.run(frozen);
                            }
                        },
                        _ -> {
                            services.offLoopRequestCount--;
                            onFinished.run();
                        });
    }

    /** Runs {@code task} on another thread, and then {@code onFinished} on the loop, even after {@link #close}. */
    void readOffLoop(ActiveRequest request, Execution task, Runnable onFinished) {
        RowSnapshot frozen = rows.freeze();
        services.offLoopCounter.increment();
        services.offLoopRequestCount++;
        services.store.statementReads().submit(() -> tryRunAndClose(task, frozen), isWithinBudget -> {
            services.offLoopRequestCount--;
            if (isWithinBudget) {
                onFinished.run();
                return;
            }
            costlyRequests.run(request, task, frozen, () -> {
                frozen.close();
                onFinished.run();
            });
        });
    }

    /** Takes ownership of {@code memory}, which counts the results of {@code request}. */
    void holdUntilAnswered(ActiveRequest request, MemoryReservation memory) {
        if (closed || !request.admitted) {
            memory.release();
        } else {
            // A request that has waited for a fence runs again.
            onAnswered(request);
            resultMemory.put(request, memory);
        }
    }

    void onAnswered(ActiveRequest request) {
        MemoryReservation memory = resultMemory.isEmpty() ? null : resultMemory.remove(request);
        if (memory != null) {
            memory.release();
        }
    }

    CostlyRequests costlyRequests() {
        return costlyRequests;
    }

    /** Returns false, and leaves {@code frozen} open, if the task exceeds the work budget of a blocking thread. */
    private static boolean tryRunAndClose(RowTask task, RowSnapshot frozen) {
        boolean isWithinBudget =
                WorkMeter.tryWithinBudget(WorkMeter.BLOCKING_BUDGET_UNITS, () -> task.run(frozen)) != null;
        if (isWithinBudget) {
            frozen.close();
        }
        return isWithinBudget;
    }

    /** Runs {@code task}, or returns false if it would block or exceeds the work budget, and needs {@link #readOffLoop}. */
    boolean tryReadOnLoop(RowTask task) {
        services.readBudget.startRequest();
        WorkMeter meter = WorkMeter.getCurrent();
        long previousLimit = meter.startBudget();
        try {
            return task.run(rows);
        } catch (WorkInterruption _) {
            return false;
        } catch (StorageException e) {
            services.store.haltOnFailure(e);
            throw e;
        } finally {
            meter.endBudget(previousLimit);
            services.rowScratch.clear();
        }
    }

    void onTick() {
        rows.onTick();
    }

    void onApplied() {
        while (!largeProposals.isEmpty() && largeProposals.element().index() <= state.appliedIndex()) {
            services.writeSets.release(largeProposals.remove().heapBytes());
        }
        releaseProposalsThrough(state.appliedIndex());
        notifyWaiters(commitWaiters);
        notifyWaiters(readWaiters);
    }

    private void notifyWaiters(Queue<Waiter> waiters) {
        while (!closed && !waiters.isEmpty() && waiters.element().index() <= state.appliedIndex()) {
            waiters.remove().callback().run();
        }
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        costlyRequests.close();
        largeProposals.forEach(proposal -> services.writeSets.release(proposal.heapBytes()));
        largeProposals.clear();
        releaseProposalsThrough(Long.MAX_VALUE);
        resultMemory.values().forEach(MemoryReservation::release);
        resultMemory.clear();
    }
}
