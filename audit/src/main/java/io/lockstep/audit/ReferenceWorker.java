package io.lockstep.audit;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.shard.ScanMemory;
import io.lockstep.protocol.shard.TableScans;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.executor.ExecutionResources;
import io.lockstep.sql.executor.QueryExecution;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.TieBreaking;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one worker's {@link DistributedPlan} with the batch executor, and digests its rows. */
final class ReferenceWorker {
    /** Between two pauses the CPU caches are lost, and a row operation takes about a microsecond on a busy node. */
    private static final int BACKGROUND_SLICE_WORK_UNITS = 256;

    private static final int DETAILED_SLICE_WORK_UNITS = 1024;

    /** About what a shard spends on a row, on other threads. */
    private static final long SCANNED_ROW_NANOS = 1000;

    private final AuditContext context;
    private final long jobId;
    private final AuditJob.DigestReference job;
    private final int workerIndex;
    private final DistributedPlan plan;
    private final List<ExchangeWriter> writers = new ArrayList<>();
    private final BitSet sampledBuckets = new BitSet();
    private final List<AuditMessage.ExpectedRow> sampledRows = new ArrayList<>();
    private final SampledRow.Sampler sampler = new SampledRow.Sampler();
    private boolean isCancelled;

    ReferenceWorker(AuditContext context, long jobId, AuditJob.DigestReference job) {
        this.context = context;
        this.jobId = jobId;
        this.job = job;
        this.workerIndex = job.workers().indexOf(context.address());
        this.plan = new DistributedPlan(createQuery(job), workerIndex);
        job.sampledBuckets().forEach(sampledBuckets::set);
    }

    /** Returns the heap of one worker of a job that is not exclusive, besides that of its operators. */
    static long estimateHeapBytes(AuditJob.DigestReference job) {
        long exchangeCount =
                new DistributedPlan(createQuery(job), 0).exchanges().size();
        TableScans.Prefetch prefetch = choosePrefetch(job);
        return (long) job.bucketCount() * job.definition().viewPartitions() * RowDigests.BYTES_PER_BUCKET
                + Math.max(1, exchangeCount) * prefetch.pageCount() * prefetch.pageBytes()
                + exchangeCount * ExchangeWriter.estimateHeapBytes(job.workers().size());
    }

    /** Starts the work. Other workers can still fetch rows after {@code onDigested}, until it is cancelled. */
    Cancellable start(Consumer<AuditMessage.Digested> onDigested, Consumer<SqlError> onError) {
        plan.exchanges().forEach(exchange -> writers.add(createWriter(exchange)));
        RowSource rows = execute(plan.root());
        RowDigests digests =
                RowDigests.createEmpty(job.bucketCount() * job.definition().viewPartitions());
        Runnable onEnd = () -> onDigested.accept(new AuditMessage.Digested(digests.encode(), sampledRows));
        digestPages(rows, digests, onEnd, onError);
        return () -> {
            isCancelled = true;
            rows.close();
            writers.forEach(ExchangeWriter::close);
        };
    }

    void fetchRows(AuditMessage.FetchRows request, Consumer<Message> responder) {
        writers.get(request.exchangeIndex()).fetchRows(request, responder);
    }

    void sendKeepAlives() {
        writers.forEach(ExchangeWriter::sendKeepAlives);
    }

    /** Only a job that samples rows needs their values. Any other needs the hash, after the value that selects the partition. */
    private static Plan createQuery(AuditJob.DigestReference job) {
        DataflowDefinition definition = job.definition();
        if (!job.sampledBuckets().isEmpty()) {
            return definition.plan();
        }
        BitSet keptColumns = new BitSet();
        keptColumns.set(definition.keys().getFirst().column(), definition.viewPartitions() > 1);
        return HashPushdown.hashRows(definition.plan(), keptColumns);
    }

    private void digestPages(RowSource rows, RowDigests digests, Runnable onEnd, Consumer<SqlError> onError) {
        Consumer<Object[]> digestRow =
                sampledBuckets.isEmpty() ? row -> addHashedRow(row, digests) : row -> addWholeRow(row, digests);
        Consumer<RowPage> onDigested = page -> {
            if (isCancelled) {
                return;
            }
            if (page.isLast()) {
                onEnd.run();
            } else {
                digestPages(rows, digests, onEnd, onError);
            }
        };
        rows.fetch(
                page -> WideRows.consumePage(context.loop(), page, digestRow, () -> onDigested.accept(page), onError),
                onError);
    }

    private void addHashedRow(Object[] row, RowDigests digests) {
        long rowHash = RowDigests.finishRowHash((Long) row[row.length - 1]);
        digests.addToBucket(getBucket(row[0], rowHash), rowHash, 1);
    }

    private void addWholeRow(Object[] row, RowDigests digests) {
        long rowHash = RowDigests.hashRow(row);
        int bucket = getBucket(row[job.definition().keys().getFirst().column()], rowHash);
        digests.addToBucket(bucket, rowHash, 1);
        if (sampledBuckets.get(bucket)) {
            sampledRows.add(new AuditMessage.ExpectedRow(bucket, sampler.sampleRow(rowHash, () -> row)));
        }
    }

    /** Ignores {@code partitionKey} if the view has one partition. */
    private int getBucket(@Nullable Object partitionKey, long rowHash) {
        int partitionCount = job.definition().viewPartitions();
        int partition = partitionCount == 1 ? 0 : KeyCodec.partitionOfValue(partitionKey, partitionCount);
        return partition * job.bucketCount() + RowDigests.getBucket(rowHash, job.bucketCount());
    }

    private ExchangeWriter createWriter(DistributedPlan.Exchange exchange) {
        Plan input = exchange.input();
        int columnCount = input.types().size();
        Expression key = exchange.key();
        int keyColumn = key instanceof Expression.Column column ? column.index() : columnCount;
        if (key != null && keyColumn == columnCount) {
            // The executor computes the key as an extra column, because it keeps costly expressions off the event loop.
            List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(input));
            columns.add(key);
            input = new Plan.Project(input, columns);
        }
        int[] workerIndexByShard = Ints.toArray(job.workerIndexByShard());
        return new ExchangeWriter(
                context.loop(),
                execute(input),
                columnCount,
                job.workers().size(),
                row -> key == null
                        ? 0
                        : workerIndexByShard[KeyCodec.partitionOfValue(row[keyColumn], workerIndexByShard.length)]);
    }

    private RowSource execute(Plan fragment) {
        var resources = new ExecutionResources(
                context.loop(),
                context.runtime().disk(),
                context.memory().operators,
                TuningConfig.DEFAULT,
                context.getExecutor(job.isBackground()),
                job.isBackground() ? BACKGROUND_SLICE_WORK_UNITS : DETAILED_SLICE_WORK_UNITS);
        RowSource rows = new QueryExecution(
                fragment, EvaluationContext.EMPTY, createScans(), resources, TieBreaking.ENCODING_ORDER);
        return job.isExclusive() ? rows : WideRows.refuseIn(rows);
    }

    private static TableScans.Prefetch choosePrefetch(AuditJob.DigestReference job) {
        TableScans.Prefetch prefetch = job.isBackground() ? TableScans.Prefetch.MINIMAL : TableScans.Prefetch.LOCAL;
        return job.isExclusive() ? prefetch : prefetch.withoutWideRows();
    }

    private WorkerScans createScans() {
        TableScans tables = new TableScans(
                context.scanner(),
                job.cut(),
                PortableContext.NONE,
                shardId -> job.workerIndexByShard().get(shardId) == workerIndex,
                choosePrefetch(job),
                ScanMemory.createUnshared(context.loop()),
                this::chargeScan);
        return new WorkerScans(tables, this::openExchange);
    }

    private void chargeScan(int rowCount) {
        if (job.isBackground()) {
            context.backgroundExecutor().chargeWork(rowCount * SCANNED_ROW_NANOS);
        }
    }

    private RowSource openExchange(int exchangeIndex) {
        return new ExchangeReader(
                context.workers(),
                job.workers(),
                pageIndex -> new AuditMessage.FetchRows(jobId, exchangeIndex, workerIndex, pageIndex));
    }
}
