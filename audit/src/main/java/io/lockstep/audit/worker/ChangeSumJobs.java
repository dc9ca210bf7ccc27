package io.lockstep.audit.worker;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Ints;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.shard.ChangeStreamClient;
import io.lockstep.protocol.shard.CutAssembler;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.work.Computation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the {@link AuditJob.SumChanges} of one lane. Each reads a few seconds of the logs, and sums them in batches off the loop. */
public final class ChangeSumJobs {
    private static final int BATCH_BYTES = 128 << 10;
    private static final int ENTRY_OVERHEAD_BYTES = 64;
    private static final int MIN_WINDOW_BYTES = 8 << 10;
    private static final int MAX_WINDOW_BYTES = 512 << 10;

    private final EventLoop loop;
    private final ClusterView cluster;
    private final LargeArrays largeArrays;
    private final CutAssembler.Context assemblerContext;
    private final Set<Job> jobs = new LinkedHashSet<>();

    public ChangeSumJobs(NodeRuntime runtime, int lane, ClusterView cluster, AuditMemory memory) {
        this.cluster = cluster;
        loop = runtime.loop(lane);
        largeArrays = runtime.largeArrays();
        assemblerContext = new CutAssembler.Context(
                loop,
                cluster,
                new ChangeStreamClient(runtime, lane, cluster, this::advanceJobs),
                new ControllerClient(runtime, lane, cluster),
                memory.checksumEntries,
                memory.checksumPrepares,
                this::advanceJobs);
    }

    /** {@code onOutcome} runs in a later task. */
    RunningJob startJob(AuditJob.SumChanges request, Consumer<Message> onOutcome) {
        Job job = new Job(request, onOutcome);
        jobs.add(job);
        loop.execute(job::advance);
        return job;
    }

    private void advanceJobs() {
        List.copyOf(jobs).forEach(Job::advance);
    }

    private final class Job implements RunningJob, CutAssembler.Sink {
        private final AuditJob.SumChanges request;
        private final Consumer<Message> onOutcome;
        private final Map<Long, Dataflow> dataflows = cluster.metadata().dataflows();
        private final ChangeSummer.Sums total;

        /** The cuts that some interval includes. A lagging replica does not add those between it and the others. */
        private final Queue<Range<Long>> unreadRanges;

        private final Cancellable cutListener = cluster.addCutListener(loop, this::advance);
        private List<ChangeSummer.CutEntry> batch = new ArrayList<>();
        private long batchBytes;
        private long nextCut;
        private @Nullable CutAssembler assembler;
        private @Nullable Cancellable computation;

        /** Compiling the terms of many views takes too long for the loop, so the first batch does it. */
        private @Nullable ChangeSummer summer;

        Job(AuditJob.SumChanges request, Consumer<Message> onOutcome) {
            this.request = request;
            this.onOutcome = onOutcome;
            total = new ChangeSummer.Sums(request.intervals().size());
            RangeSet<Long> ranges = TreeRangeSet.create();
            request.intervals()
                    .forEach(interval -> ranges.add(Range.openClosed(interval.afterCut(), interval.lastCut())));
            unreadRanges = new ArrayDeque<>(ranges.asRanges());
        }

        @Override
        public boolean acceptsEntry() {
            return batchBytes < BATCH_BYTES;
        }

        @Override
        public void addEntry(byte[] payload) {
            largeArrays.retain(payload);
            batch.add(new ChangeSummer.CutEntry(nextCut, payload));
            batchBytes += payload.length + ENTRY_OVERHEAD_BYTES;
        }

        @Override
        public boolean finish() {
            return true;
        }

        @Override
        public void cancel() {
            jobs.remove(this);
            cutListener.cancel();
            closeAssembler();
            releaseEntries(takeBatch());
            if (computation != null) {
                computation.cancel();
            }
        }

        void advance() {
            if (!jobs.contains(this) || computation != null) {
                return;
            }
            try {
                checkDataflowsExist();
                readCuts();
            } catch (SqlException failure) {
                finishWith(new AuditMessage.Failed(failure.error()));
                return;
            }
            if (!batch.isEmpty() && (unreadRanges.isEmpty() || !acceptsEntry())) {
                sumBatch(takeBatch());
            } else if (unreadRanges.isEmpty()) {
                finishWith(new AuditMessage.ChangesSummed(total.sums(), total.skippedRowCounts()));
            }
        }

        private void checkDataflowsExist() {
            if (nextCut == 0
                    && !request.intervals().stream()
                            .allMatch(interval -> dataflows.containsKey(interval.dataflowId()))) {
                throw new SqlException(
                        new SqlError(SqlState.CANNOT_CONNECT_NOW, "this node does not know the dataflows of the job"));
            }
        }

        private void readCuts() {
            while (!unreadRanges.isEmpty() && acceptsEntry()) {
                if (assembler == null) {
                    nextCut = unreadRanges.element().lowerEndpoint() + 1;
                    assembler = new CutAssembler(
                            assemblerContext, Ints.toArray(request.shardIds()), nextCut, computeWindowBytes());
                }
                if (assembler.assembleNextCut(this) == null) {
                    return;
                }
                if (nextCut++ == unreadRanges.element().upperEndpoint()) {
                    unreadRanges.remove();
                    closeAssembler();
                }
            }
        }

        private int computeWindowBytes() {
            return Math.clamp(
                    assemblerContext.entryMemory().getCapacityBytes()
                            / request.shardIds().size(),
                    MIN_WINDOW_BYTES,
                    MAX_WINDOW_BYTES);
        }

        private void sumBatch(List<ChangeSummer.CutEntry> entries) {
            computation = Computation.startInBackground(
                    loop,
                    () -> {
                        summer = summer != null ? summer : new ChangeSummer(request.intervals(), dataflows);
                        return summer.sumEntries(entries);
                    },
                    sums -> {
                        computation = null;
                        releaseEntries(entries);
                        total.add(sums);
                        advance();
                    },
                    failure -> {
                        releaseEntries(entries);
                        finishWith(new AuditMessage.Failed(SqlException.convertFailure(failure)));
                    });
        }

        private List<ChangeSummer.CutEntry> takeBatch() {
            List<ChangeSummer.CutEntry> entries = batch;
            batch = new ArrayList<>();
            batchBytes = 0;
            return entries;
        }

        private void releaseEntries(List<ChangeSummer.CutEntry> entries) {
            entries.forEach(entry -> largeArrays.release(entry.payload()));
        }

        private void closeAssembler() {
            if (assembler != null) {
                assembler.close();
                assembler = null;
            }
        }

        private void finishWith(Message outcome) {
            if (jobs.contains(this)) {
                computation = null;
                cancel();
                onOutcome.accept(outcome);
            }
        }
    }
}
