package io.lockstep.audit.worker;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.Fragment;
import io.lockstep.protocol.shard.ScanMemory;
import io.lockstep.protocol.shard.TableScans;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.executor.ExecutionResources;
import io.lockstep.sql.executor.QueryExecution;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.TieBreaking;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs an {@link AuditJob.RunFragments} with the batch executor on background threads, once there is memory for it. */
final class FragmentJob implements RunningJob {
    /** Off the loop, this makes slices of a few milliseconds, within which the thread yields its core. */
    private static final int SLICE_WORK_UNITS = 8192;

    private static final int MIN_BUFFER_BYTES = 64 << 10;
    private static final int MAX_BUFFER_BYTES = 4 << 20;

    /** A page of a shard has at most 256 KiB of output, to which the offsets of its rows add. */
    private static final int SCAN_PAGE_HEAP_BYTES = 320 << 10;

    private final WorkerContext context;
    private final AuditJob.RunFragments job;
    private final ExchangeStore store;
    private final Consumer<Message> onOutcome;
    private final MemoryPool pool;
    private final long bufferBytes;
    private final AuditMessage[] results;
    private final List<Cancellable> steps = new ArrayList<>();
    private int finishedCount;
    private long rowCount;

    /** The rows that have been read since the last slice started. */
    private long unpacedRowCount;

    private boolean isStopped;

    FragmentJob(WorkerContext context, AuditJob.RunFragments job, ExchangeStore store, Consumer<Message> onOutcome) {
        this.context = context;
        this.job = job;
        this.store = store;
        this.onOutcome = onOutcome;
        pool = context.memory().getWorkerPool(job.isBackground());
        bufferBytes = Math.clamp(
                pool.getCapacityBytes()
                        / 2
                        / context.runtime().loopCount()
                        / job.fragments().size(),
                MIN_BUFFER_BYTES,
                MAX_BUFFER_BYTES);
        results = new AuditMessage[job.fragments().size()];
    }

    void start() {
        long byteCount = job.isExclusive() ? pool.getCapacityBytes() : estimateHeapBytes();
        steps.add(pool.reserveWhenAvailable(byteCount, context.loop(), memory -> {
            steps.clear();
            steps.add(memory::release);
            startFragments();
        }));
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public void cancel() {
        isStopped = true;
        steps.forEach(Cancellable::cancel);
        steps.clear();
    }

    /** Leaves out the operators, which have their own pool. One input is read at a time. */
    private long estimateHeapBytes() {
        long byteCount = job.inputs().isEmpty()
                ? (long) (TableScans.Prefetch.LOCAL.pageCount() + SharedScan.MAX_BUFFERED_PAGES) * SCAN_PAGE_HEAP_BYTES
                : ExchangeReader.HEAP_BYTES;
        for (Fragment fragment : job.fragments()) {
            byteCount += fragment.output() instanceof Fragment.Digest digest
                    ? DigestSink.estimateHeapBytes(digest)
                    : bufferBytes;
        }
        return byteCount;
    }

    /** Starts the unfinished fragments. Each would decode its own copy of a wide row, so an exclusive job starts only one. */
    private void startFragments() {
        TableScans tables = createTableScans();
        Plan scanPlan = job.sharedScan();
        SharedScan scan = scanPlan == null
                ? null
                : new SharedScan(
                        tables.openOutputs(requireNonNull(ScanQuery.match(scanPlan))),
                        scanPlan.types().size());
        List<Execution> executions = IntStream.range(
                        finishedCount, job.isExclusive() ? finishedCount + 1 : results.length)
                .mapToObj(index -> new Execution(
                        index, new FragmentScans(tables, scan == null ? null : scan.addReader(), this::openExchange)))
                .toList();
        steps.addAll(executions);
        executions.forEach(Execution::fetchRows);
    }

    private TableScans createTableScans() {
        return new TableScans(
                context.scanner(),
                job.cut(),
                PortableContext.NONE,
                shardId -> job.partitionByShard().get(shardId) == job.partition(),
                job.isExclusive() ? TableScans.Prefetch.LOCAL : TableScans.Prefetch.LOCAL.withoutWideRows(),
                ScanMemory.createUnshared(context.loop()),
                this::countRows);
    }

    private RowSource openExchange(int inputIndex) {
        return new ExchangeReader(context.workers(), job, job.inputs().get(inputIndex), this::countRows, this::finish);
    }

    private void countRows(int count) {
        rowCount += count;
        unpacedRowCount += count;
        context.rowCounter().increment(count);
    }

    private void finish(Message outcome) {
        if (!isStopped) {
            cancel();
            onOutcome.accept(outcome);
        }
    }

    /** The execution of one fragment. Its failure does not affect the others. */
    private final class Execution implements Cancellable {
        private final int index;
        private final FragmentScans scans;
        private final FragmentSink sink;
        private final QueryExecution query;

        /** A background thread counts the rows of a slice, and the loop takes the count before the next one. */
        private long outputRowCount;

        Execution(int index, FragmentScans scans) {
            this.index = index;
            this.scans = scans;
            Fragment fragment = job.fragments().get(index);
            sink = switch (fragment.output()) {
                case Fragment.Digest digest -> new DigestSink(digest, job.isExclusive());
                case Fragment.Exchange exchange -> new ExchangeWriter(store, exchange, job, bufferBytes);
            };
            var resources = new ExecutionResources(
                    context.loop(),
                    context.runtime().disk(),
                    context.memory().getOperatorPool(job.isBackground()),
                    TuningConfig.DEFAULT,
                    this::scheduleSlice,
                    SLICE_WORK_UNITS);
            query = new QueryExecution(
                    fragment.plan(), EvaluationContext.EMPTY, scans, resources, TieBreaking.ENCODING_ORDER);
            query.setBackgroundSink(row -> {
                outputRowCount++;
                return sink.addRow(row);
            });
        }

        void fetchRows() {
            if (!isStopped) {
                query.fetch(
                        page -> sink.flush(page.isLast(), page.isLast() ? this::succeed : this::fetchRows, this::fail),
                        this::fail);
            }
        }

        @Override
        public void cancel() {
            query.close();
            Optional.ofNullable(scans.sharedScan()).ifPresent(RowSource::close);
        }

        private void scheduleSlice(Runnable slice) {
            context.continueAfter(job.isBackground(), unpacedRowCount + outputRowCount, slice);
            unpacedRowCount = 0;
            outputRowCount = 0;
        }

        private void succeed() {
            if (!isStopped) {
                setResult(sink.finish());
            }
        }

        private void fail(SqlError error) {
            if (!isStopped) {
                setResult(new AuditMessage.Failed(error));
            }
        }

        private void setResult(AuditMessage result) {
            cancel();
            steps.remove(this);
            results[index] = result;
            if (++finishedCount == results.length) {
                context.continueAfter(job.isBackground(), unpacedRowCount + outputRowCount, () -> {});
                finish(new AuditMessage.FragmentsFinished(List.of(results), rowCount));
            } else if (job.isExclusive()) {
                startFragments();
            }
        }
    }
}
