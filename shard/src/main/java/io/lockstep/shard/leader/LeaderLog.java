package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.shard.execution.RowTask;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.RequestRecord;
import io.lockstep.storage.StorageException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongConsumer;

/**
 * One period of leadership over a shard's log: proposes entries, reads the state that they lead to, and holds each
 * answer back until everything that it was derived from has committed. After {@link #close} no callback runs.
 */
final class LeaderLog {
    private static final long MIN_LARGE_PROPOSAL_BYTES = 64 << 10;

    private record Waiter(long index, Runnable callback) {}

    /** A proposal whose rows count against {@link LeaderServices#writeSets} until the store has them. */
    private record LargeProposal(long index, long heapBytes) {}

    private final LeaderServices services;
    private final ReplicatedGroup group;
    private final AppliedState state;
    private final LeaderRows rows;
    private final CostlyRequests costlyRequests;
    private final Queue<Waiter> commitWaiters = new ArrayDeque<>();
    private final Queue<Waiter> readWaiters = new ArrayDeque<>();
    private final Queue<LargeProposal> largeProposals = new ArrayDeque<>();
    private final Map<ActiveRequest, MemoryReservation> resultMemory = new LinkedHashMap<>();
    private long catalogVersion;
    private boolean closed;

    LeaderLog(LeaderServices services, ReplicatedGroup group, AppliedState state) {
        this.services = services;
        this.costlyRequests = new CostlyRequests(services);
        this.group = group;
        this.state = state;
        this.rows = new LeaderRows(services, state);
        this.catalogVersion = state.catalogVersion();
    }

    LeaderRows rows() {
        return rows;
    }

    /** Returns the catalog version at the end of the log. */
    long catalogVersion() {
        return catalogVersion;
    }

    /** Appends a catalog version entry, unless the log has reached {@code version}. */
    void advanceCatalog(long version) {
        if (version > catalogVersion) {
            catalogVersion = version;
            rows.onCatalogChanged();
            group.propose(EntryFormat.encodeCatalogVersion(version));
        }
    }

    void propose(WriteSet writeSet, RequestRecord request, LongConsumer onCommitted) {
        byte[] payload = writeSet.encodeEntry(request);
        long index = group.propose(payload).index();
        rows.addProposal(index, writeSet, payload);
        if (writeSet.sizeBytes() >= MIN_LARGE_PROPOSAL_BYTES) {
            services.writeSets.forceReserve(writeSet.estimateHeapBytes());
            largeProposals.add(new LargeProposal(index, writeSet.estimateHeapBytes()));
            // Otherwise onCommitted would keep the rows reachable beside their copy in the entry.
            writeSet.clear();
        }
        commitWaiters.add(new Waiter(index, () -> onCommitted.accept(index)));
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

    /**
     * Runs {@code task} on the loop, or on another thread if it is {@code large}, would block or exceeds the work budget.
     * Then runs {@code onFinished} on the loop.
     */
    void read(ActiveRequest request, boolean large, RowTask task, Runnable onFinished) {
        services.readBudget.startRequest();
        if (!large && readOnLoop(task)) {
            onFinished.run();
            return;
        }
        readOffLoop(request, task, () -> {
            if (!closed) {
                onFinished.run();
            }
        });
    }

    /** Runs {@code task} on another thread, and then {@code onFinished} on the loop, even after {@link #close}. */
    void readOffLoop(ActiveRequest request, RowTask task, Runnable onFinished) {
        LeaderRows.Frozen frozen = rows.freeze();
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
    private static boolean tryRunAndClose(RowTask task, LeaderRows.Frozen frozen) {
        boolean isWithinBudget =
                WorkMeter.tryWithinBudget(WorkMeter.BLOCKING_BUDGET_UNITS, () -> task.run(frozen)) != null;
        if (isWithinBudget) {
            frozen.close();
        }
        return isWithinBudget;
    }

    private boolean readOnLoop(RowTask task) {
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
        }
    }

    void onWritten() {
        rows.onWritten(state.writtenIndex());
        while (!largeProposals.isEmpty() && largeProposals.element().index() <= state.writtenIndex()) {
            evictWrittenRows(largeProposals.remove());
        }
    }

    private void evictWrittenRows(LargeProposal proposal) {
        if (closed || rows.moveSomeWrittenRowsToCache()) {
            services.writeSets.release(proposal.heapBytes());
        } else {
            services.loop.execute(() -> evictWrittenRows(proposal));
        }
    }

    void onApplied() {
        notifyWaiters(commitWaiters);
        notifyWaiters(readWaiters);
    }

    private void notifyWaiters(Queue<Waiter> waiters) {
        while (!closed
                && !waiters.isEmpty()
                && waiters.element().index() <= state.appliedPosition().index()) {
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
        resultMemory.values().forEach(MemoryReservation::release);
        resultMemory.clear();
    }
}
